# A layer was refused for its spelling

**Fixed.** MINOR

**Found by** a model reading [the check of layers](other-code-trains-along.md).

**How it showed.** A trainer with `TransformerEncoderLayer(activation=nn.GELU())` was refused in a run that had `"gelu"`. So were a lambda for `F.relu`, `padding=1` for `"same"`, and `MaxPool2d((2, 2))` for `MaxPool2d(2)`.

**Cause.** The recipe had each constant as the script had written it.

**Fix.** A function is [compared by its values](unequal-activations-pass-for-equal.md). A padding is given in numbers, and equal numbers as one.

**Test.** `test_a_layer_is_the_same_however_it_is_spelt`.

**Cost.** `Softmax(1)` is still refused for `Softmax(-1)`, as they are equal only on some inputs.
