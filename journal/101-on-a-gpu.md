# On a GPU

Until these runs the Python package had never seen a GPU. They had one H200, with torch 2.11 and CUDA 13, which all trainers shared.

Each of 92 cases trains a small model on a real local swarm, most of them through a late join and a restart, and compares it with one plain process.
They cover torch's optimizers and their kernels, mixed precision, CPUs beside GPUs, overlap, local steps, pipelines, and the three frameworks. The script is not in this repository.

| Build | Cases | Outcome |
| --- | --- | --- |
| `2f43f4e8` | 92 | 85 passed. Five of `Trainer` failed with transformers 5.17, which is older than the package allows. Two were bugs. |
| `5c0b6cdb` | the seven that failed, and three like them | All passed, with transformers 5.23. |

The bugs: [a fused kernel tied sound replicas](bugs/a-fused-kernel-ties-sound-replicas.md), and [a save broke a graph's capture](bugs/a-save-breaks-a-graphs-capture.md).

Later changes to the package have not run on a GPU. Not tried: GPUs of different kinds in one stage, any other maker's, and a model of real size.
