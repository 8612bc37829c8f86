# An inner optimizer's master weights undid DiLoCo's outer step

**Fixed.** WRONG

**Found by** a review of the Python client. A test then showed it.

**How it showed.** The inner optimizer stepped its own copies of the weights. Its next step overwrote what the outer step or a load had put into the model, and that difference was handed in as a change.

**Cause.** The inner optimizer was taken to read the weights from the model.

**Fix.** Where every weight's state has a copy of it under one key, those copies are set whenever local steps begin. torch's own classes have none.

**Tests.** Python: `test_an_inner_optimizers_master_weights_follow_the_runs`.

**Cost.** Such copies lose what they had beyond the weights' precision at each outer step. A class that is built with them is declined if all the weights are constants, as a copy cannot then be told from a constant.

**Left.** Copies that are kept outside the optimizer's `state` are not seen.
