# A Go trainer's values counted in the stage that its peer was moved to

**Fixed.** WRONG

**Found by** a tester of the clients, on real processes.

**How it showed.** A trainer without a state asked for its stage before every step. Its peer was moved while it computed, and stage 0's values were committed as stage 1's average.

**Cause.** [That fix](moved-values-count-in-another-stage.md) gave a request a `stage`, but the Go package's `Client` could not send it.

**Fix.** `Client.Stage` goes with each hand-in.

**Tests.** `TestAHandInNamesItsStage`.

**Cost.** None.

**Left.** A trainer must set it, as one in any other language must name its stage. A `Client` keeps nothing between calls.
