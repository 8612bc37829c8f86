# Unequal activations and constants passed for equal

**Fixed.** WRONG

**Found by** a model reading [the fix for spellings](an-equal-layer-is-refused.md).

**How it showed.** A trainer with `TransformerEncoderLayer(activation=F.relu6)` was let into a run with `F.hardswish`, and one with any lambda into any run. So were another `Hardtanh` bound, `ELU` alpha or loss `reduction`.

**Cause.** Only twelve functions had a name, and a layer with none is not compared. The list of constants lacked many.

**Fix.** The table of names is gone. The recipe has the function's values at nine points, to four decimals, as it has a scheduler's. It has 20 more constants.

**Test.** `test_a_layer_is_the_same_however_it_is_spelt`.

**Cost.** The function is called once as the optimizer is wrapped. One that has weights, draws random numbers or needs a GPU is [other code](other-code-trains-along.md), and is not compared.
