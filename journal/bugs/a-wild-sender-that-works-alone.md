# A sender of wild activations was now and then not suspended

**Fixed.** FLAKY

**Found** by two runs of the whole suite, in `test_real_training_goes_on_without_a_bad_volunteer[activations-6-2]`. K112, W20.

**It showed** only on a busy machine, and no receipts were kept. So the cause was found in the guard's core, and is not proved to be that of those runs.

**Cause.** In short steps one peer often has all the microbatches. Such a step raised no alarm, counted as sound and so faded earlier alarms, and five in a row made the wild size the standard.

**Fix.** A step that could not be judged clears nobody. A lone leap is a complaint, and the next is an alarm if others' sizes were as usual in between. Such a sender's leap becomes the standard only after 32 steps. The trials now use the default sharing.

In 500 random runs of the core, with one sender in half of the steps and no shunning, the sender was still in after 200 steps in 39 before, and in 2 now. After 30 steps it was 276, and is 96. So where senders seldom work together, a suspension still takes long.

**Tests.** `TestStepsAloneDoNotClearAWildSender`, `TestAWildSenderIsFoundWhereSendersTakeTurns`.

**Cost.** If a suspect is its stage's only working peer, a true rise of its activations is refused for longer.
