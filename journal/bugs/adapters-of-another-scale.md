# Adapters of another scale passed for the run's

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** A volunteer with another `lora_alpha` computed another function from the same weights, and was averaged in.

**Cause.** PEFT's settings were no part of the recipe.

**Fix.** Those that scale an adapter now are. A run whose recipe has none is as before.

**Test.** `TestAdaptersSettingsAreComparedUnlessTheRunIsOlderThanThat`. Python: `test_adapters_of_another_scale_are_another_recipe`.

**Cost.** None.
