# A first run on a GPU

`python/tests/test_gpu.py` ran on `36a8419f`, on one NVIDIA H200, with torch 2.11 and CUDA 13.

- **Five cases passed.** Fingerprints, sketches and saved files are those of a CPU. Data-parallel training with a joiner on the GPU and one on a CPU gives the model of one process, with plain, fused and hooked AdamW, and with DiLoCo.
- **The pipeline's test failed in its own code.** It is skipped without a GPU, so nothing had noticed that the helpers it shares take one more argument. That is mended, and its four cases pass with CPUs in place of the GPU. No GPU could be had again, so **they have not run on one**.

Also untried on a GPU: the ready trainer, `Trainer`, Lightning, codecs, autocast, `GradScaler`, 16-bit weights and `torch.compile`.
