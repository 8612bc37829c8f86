# Under two bits a value, statistics, marks and figures came back as noise

**Fixed.** WRONG ANSWER

**Found by** a model testing the PyTorch wrappers from outside.

**How it showed.** With `--noise 0.05` and one light volunteer on a slow line, an export's frozen batch norms were off by 97 and 550. At one bit, an export's loss was 100 where its volunteers had 1, an unused layer moved by 5 to 8% a step, and a global batch of 640 became 64 or 2,560.

**Cause.** The wrappers sent these in the gradient, at 2^-60 of their size, and counted on the coder to keep zeros. Under two bits a value it has too few segments for that.

**Fix.** [No coding touches a recipe's extra values](../1030-what-must-be-exact.md). It mends no model that was already trained on wrong ones.

**Tests.** `test_a_run_at_one_bit_keeps_its_extra_values`, `TestExtraValuesTravelExactlyAndCountInNoNorm`, `TestExactValuesKeepTheirBitsAtEveryRateAndAddNoNoise`, and `TestAtLevel10ARoundWithExtraValuesHasFourBitsThoughItBeganWithFewer`.

**Cost.** Protocol 11. Four bytes for each extra value: in a stored run, 512 for each tensor and 32 KB besides. While a new leader conducts a coded run at level 10, nobody sends under 4 bits. The first fix had them send all 32, and a model testing it showed that this stopped a run on slow lines.
