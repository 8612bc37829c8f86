# TF32 reached into updates and sketches

**Fixed.** HANG

**Found by** a reviewer of [an earlier fix](clipping-splits-cpu-from-gpu.md).

Many scripts call `torch.set_float32_matmul_precision("high")` or `"medium"`. Some GPUs and CPUs then multiply with 10 or 7 bits, and others with all 23.
Adafactor's update has a product of matrices, and so has every sketch. Either could then differ between sound replicas by far more than the tolerance.

**The fix.** `arithmetic.whole_products` suspends that leave within an update and a sketch, under torch's older switch and its newer ones.

**Test.** `test_a_scripts_coarse_products_reach_neither_an_update_nor_a_sketch`. It reads the switches at each product. No device that takes them up was to be had, so a refusal was never seen.

**Cost.** An optimizer with large products is slower on a GPU. The switches are the process's, so other threads compute exactly meanwhile.

**Attacked** by somebody else: with two trainers in one process. The first to end its update gave the leave back to the other, and the second then took it from the script for good.
Now the last puts the switches back: `test_updates_that_overlap_in_one_process_have_whole_products_until_the_last_ends`.
