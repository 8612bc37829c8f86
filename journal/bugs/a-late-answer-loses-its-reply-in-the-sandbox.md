# In the sandbox, a trainer that answered late lost its reply

**Fixed.** No release had it.

**Found by** a model that followed the manual, at a load of 250.

**How it showed.** A sandboxed trainer exited amid a step with "the peer ... has stopped", though its peer ran on. Its volunteer started both again, and missed 15 steps.

**Cause.** A peer hangs up after its last reply to a `pipeline` request, even if a task is still unanswered. When the trainer then sent its answer, or only said that it was alive, the gatehouse could not pass that on.
It took this for the trainer's hang-up, and closed the peer's socket with the reply unread in it. It also read no more, so with a long answer and a long task each waited for the other.
The test shows both. That this is the path which that one trainer took is inferred: its log does not say.

**Fix.** The gatehouse discards what the peer no longer takes, and gives a request up only when the trainer has hung up.

**Tests.** `TestALateAnswerStillGetsTheReply`, and `TestATrainerThatHangsUpGivesItsRequestUp` for what must still hold.

**Cost.** None.
