# A wrapped model lost an export's optimizer state

**Fixed.** WRONG

**Found by** a tester of the clients, by reading, and another on real processes.

**How it showed.** A new run from an export found the weights of a compiled or adapted model, but began with a new optimizer, and said nothing.

**Cause.** A weight was looked for under all its names, but its optimizer's state only under the recipe's.

**Fix.** The state comes from wherever its weight does, and is checked there.

**Test.** Python: `test_a_wrapped_model_takes_an_exports_optimizer_state`.

**Cost.** None.
