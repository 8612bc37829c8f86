# Around a run's first step, values that name no stage can count in another

**Open.** WRONG

**Found by** a model testing [the check of such trainers](a-trainer-that-names-no-stage-is-believed.md) from outside. It takes several stages, and a trainer of the local API or in Go that has no state and names no `stage`.

**How it shows, and why.**

- Under `volunteer`, a first plan moves a peer whose trainer has asked for its stage, and its values count in the new one. `conclude`, in `peer/call.go`, takes any `status` in step 1 as word to the trainer, but `volunteer` asks for it too.
- A peer is moved after its trainer's first step, and is then killed and restarted. The stage that the trainer knows reaches the disk only with the next step, by a reading of `noteTaught`.

**Left to try.** Let only a trainer's own requests change that stage, and write it as it changes.

**Test.** None yet.
