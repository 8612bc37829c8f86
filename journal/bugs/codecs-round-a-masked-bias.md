# Every codec rounded a bias under an attention mask

**Fixed.** WRONG

**Found by** a model that compared a pipeline on real processes with one PyTorch process.

**How it showed.** An ALiBi bias arrived off by up to 0.43, and a mask of float32's least value as -inf.

**Cause.** The peer's coder judges by rows, and a causal mask's last row hides nothing. What the coder did not take was cast to bfloat16.

**Fix.** `masks.py` decides by whole tensors, for the codecs and for the guard's sizes. Such a tensor travels in its own type. One with only zeros and one other value still goes through the coder, which keeps it.

**Test.** `test_no_codec_rounds_a_masked_bias`, in `test_odd_microbatches.py`.

**Cost.** A tensor that is named like a bias now takes 32 bits a value though it hides nothing. With a codec, a second float output whose name says nothing costs one wait for the GPU.
