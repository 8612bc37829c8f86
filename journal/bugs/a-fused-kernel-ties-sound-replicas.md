# A GPU's fused AdamW and a plain one tied for good, with a beta near 1

**Fixed.** HANG

**Found by** the first run on a GPU, on real processes.

**How it showed.** Two replicas had `betas=(0.9, 0.9999)`, one with `fused=True`. Step 1 committed, and every later one aborted as a tie, though their weights were within 5e-7.

**Cause.** The fused kernel has its betas in float32, where 1 - 0.9999 is off by 1.7e-4. So is `exp_avg_sq` then, and the tolerance is 3e-5. The weights do not show it, as the correction for bias errs alike.

**Fix.** For the length of an update, every replica rounds a beta to float32 if that moves 1 - beta by over half the tolerance (`common_betas`).

**Test.** `test_replicas_agree_though_a_gpus_fused_kernel_has_its_betas_in_float32`, with a stand-in for the kernel. The case that showed it has passed on the GPU since, in one run.

**Cost.** Such a run no longer equals a plain process to the bit. Trainers with such a beta must all be upgraded together. The usual 0.999 is left alone: it is off by 1.3e-5, so unlike replicas reload now and then, and miss no step.
