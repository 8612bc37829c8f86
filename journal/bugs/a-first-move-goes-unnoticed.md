# Around a run's first step, values that name no stage could count in another

**Fixed.** WRONG

**Found by** a model testing [the check of such trainers](a-trainer-that-names-no-stage-is-believed.md) from outside. It takes several stages, and a trainer of the local API or in Go that has no state and names no `stage`.

**How it showed, and why.**

- Under `volunteer`, a first plan moved a peer whose trainer had asked for its stage, and its values counted in the new one. The peer took any `status` in step 1 as word to the trainer, but `volunteer` asks for it too.
- A peer was moved after its trainer's first step, and was then killed and restarted. The stage that the trainer knew reached the disk only with the next step.

**Fix.** `volunteer`, `status`, `doctor` and the Python client's probes ask as an `onlooker`, which is no word of a move. The known stage has its own field in `seen.bin`, written before the reply that changes it.

**Test.** `TestNeitherAnOnlookersStatusNorARestartIsWordOfAMove`.

**Cost.** One write for each move, and a new optional field in a request and in `seen.bin`. A user's own monitor sends what a trainer does, so it must say `onlooker` too.
