# A run from another optimizer's export ended every trainer

**Fixed.** CRASH

**Found** by a model running the ready trainer as an organiser would.

**It showed** as `KeyError: 'step'` at every start, after `init --weights` had taken a Muon run's export for AdamW.

**Cause.** Any optimizer's state was loaded, and nothing tried it.

**Fix.** The ready trainer's `init` steps one weight for each kind of state, and refuses what its optimizer cannot go on from. Any trainer does the same before it offers the first state. Both name the way out.

**Test.** `test_an_export_of_another_optimizer_trains_or_is_refused`.

**Cost.** `init` builds the model once more for such weights. Only torch's own optimizers and `ShortVectors` are tried.
