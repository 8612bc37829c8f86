# After an update, a script's general switch for TF32 no longer reached its products

**Fixed.** PROMISE

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**Cause.** An update [turns coarse products off](coarse-products-reach-an-update.md), and then put back what each backend's switch had shown. One that had only inherited
`torch.backends.fp32_precision` was then set for good. Updates and sketches were not affected.

**Fix.** A switch that shows what it would inherit goes back to inheriting. torch cannot tell that from one that was set to the same, which now inherits too.

**Test.** Python: `test_a_scripts_general_switch_still_reaches_its_products_after_an_update`.
