# A mixture of experts lost its balancing loss

**Fixed.** WRONG

**How it showed.** With one stage, a Mixtral router's update was off by 128%.

**Found by** a model testing the ready trainer from outside.

**Cause.** The ready trainer made its own loss from the logits.

**Fix.** `Job.whole_loss` gives the model its labels, and a loss function that returns 0. What comes back is what the family adds, whatever it calls that, and joins the job's loss. A pipeline still refuses such a model.

**Test.** `test_the_loss_is_the_models_own`. `scripts/checks/families.py` compares every family's loss.

**Cost.** An older family, which computes its loss by itself, now does so in vain.
