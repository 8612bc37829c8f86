# A needless repair aborted steps beside trainers that hand in once

**Fixed.** It was never released.

**Found by** a model testing [the one clock](../1110-one-clock.md) from outside.

**How it showed.** The model had dropout, and one stage's trainers handed in once. In another stage an uplink dipped. Its sum would have arrived in 15 s of a deadline of 60, but was voided after 5. Up to three steps in a row aborted as `no worker`.

**Cause.** The repair needed whole trips, and the first stage ran no more passes. The clock asked only whether trainers can repeat a pass, and not whether they had closed.

**Fix.** A late sum is awaited while any seat of the step has closed. That costs up to a deadline where the repair would have needed no trip.

**Test.** `TestALateSumIsAwaitedBesideASeatThatRunsNoMorePasses`.
