# Frozen layers had autocast outvoted

**Fixed.** PROMISE

**Found by** a model testing the clients from outside.

**How it showed.** A joiner in bfloat16 was benched in a stage whose ResNet trunk was frozen.

**Cause.** The margins came from a jolt to the trained weights alone.

**Fix.** [Frozen weights are jolted too](../1061-calm-weights.md#honest-trainers-that-differed).

**Test.** `test_the_margins_allow_for_rounding_in_frozen_layers`.

**Cost.** Wider margins in such a model, and a copy of up to 16M values.
