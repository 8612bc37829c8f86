# A Trainer's second `train` kept the first one's wrapper

**Fixed.** MINOR

**Found by** a tester of the clients, on real processes.

**How it showed.** With `model_init` it crashed. After `max_steps` was raised, the new steps committed at the old schedule's last rate, which was 0.

**Cause.** The wrapper was made once for good.

**Fix.** With `model_init` or another `max_steps`, `train` wraps anew. The run's recipe then refuses a schedule that has changed. An optimizer or a scheduler that the script has given is left to it.

**Tests.** Python: `test_a_second_training_has_its_own_model_and_schedule`.

**Cost.** None.

**What failed.** Nothing.
