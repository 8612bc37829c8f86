# An organiser's trial of production

Rules 1 to 3 were tried on real processes by the manual and the messages alone, with the ready trainer and a Llama of 0.1M parameters. Each figure is of one run, on a machine that was overloaded.
No committed step was lost, and no export was wrong.

## A peer that steers its stage

**Problem.** A pipeline's quickest peer may be dealt nearly all of its stage's microbatches. The others then have too little to hold against it, so [a flipped sign went unnamed](560-the-guard-gets-its-evidence.md), and only a name could pause the run.

| Option | |
| --- | --- |
| Deal each member some microbatches | No, on paper. A step may have fewer than the stage has members, and two members name nobody. Every step would wait for its slowest peer. |
| Pause any pipeline whose loss keeps rising | No, on paper. A stage's only member is not judged, and nobody could be named. |
| Go by the part of the weight | No, on paper. A peer that hands in zeros can have most of it, and steers nothing. |
| **A peer with over half of its stage's weight times norm counts as a suspect does** | Chosen. It is a majority, and so no new threshold. The part is a running mean, as the dealer's favourite changes. |

The loss must rise as before. Such a peer is not called a suspect, as that is how honest small pipelines run: only the pause names it, and each other stage's like it.

Two stages of three and two, `--noise 0.05`, no archive. The flipped peer's two mates were slowed, and a step had two microbatches.

| | Steps from the turn to the pause | Loss at the turn, and at the pause |
| --- | --- | --- |
| Before | 72, by a name after 67 | 3.15, 4.41 |
| Now | 32, with no name | 3.17, 4.27 |
| Now, all honest, and one with 73% of the stage's work | none in 200 steps | |

An honest pipeline of two stages of three, with two steps at 30 times the rate, was not paused in 150 steps.

After the pause, `status` named the step to rewind to, which the volunteers still had. The loss was then 3.17 again.
With even shares, the flipped peer was named in 18 steps, and in 12 beside zeros. Neither run's loss rose in 150 steps, so neither was paused.

**Wrong guess:** that a flipped majority always raises the loss. In the later stage of two, with 43% of the work, the loss went on falling.

**Cost.** An honest pipeline whose loss keeps rising by itself now pauses too, if one peer does most of a stage's work. The message names the learning rate.

## What else was found

| Found | Cause | Now |
| --- | --- | --- |
| After an upgrade, a run with published code never trained again | `swarmweave` comes from the volunteer's binary, and all else from the code's pins. Those of 0.2.0 lack two packages that only `shard` needs. | They are imported where they are used. `test_old_pins.py` |
| One wild gradient stopped a production stage of two for a whole deadline, and aborted the step | A peer whose input was refused could not be a witness, so the result had one disk. | It is one, where nothing else gives the second disk. Ten steps took 5 s for 41 s, with no abort. |
| A round that lost its second disk after it began stood still as `strained` | Only a round that had not begun gave its reason. | It is `stalled` after 5 s, with the cure. |
| In every such wait, `status` told the organiser to restart the sound trainers | It took the silence for theirs. | It gives only the wait's reason. |
| A revoked archive was "to be started again", for good | It was hidden only once another counted. | `status` says that the run has none. |
| A finished run was `stalled` while any peer ran on | The verdict waited for all peers to leave. | It waits only for their trainers to end. |
| One abort read "stage 1 lacks 0 of stage 0's 0" | | It gives both counts, and how many they share. |

## What held

- A stage of one waited when its archive stopped, died or filled its disk. Its disk was then deleted, and a newcomer went on from the last step.
- One coordinator on an old image, and three, waited for a dead archive, though another had replaced it, and stopped when that returned. On the right disk, revoking it ended the wait.
- Exports by hand, offline and on a schedule refused one machine's checkpoint. The archive's script ended that.
- A production backup was restored on three coordinators, for a newcomer.
- Pipelines with overlap and `--noise` went on from `009f696a` and `15125bd6`, into production, and exported. The one or two steps that were open at the upgrade aborted.
- So did runs with two published editions, once the imports were mended. They took a third, went back to the second, and exported. `15125bd6`'s refused other data in its first new edition, as it had noted no tokenizer, and the cure in `status` worked.

## Left

- With too few peers for two a stage, the planner may move one stage's second to another, which skips a step and ends no wait.
- A round that has lost its second disk waits out its deadline, even if a newcomer is there.
- The dealer's test of a peer's memory leaves overlap's two copies out, which the planner's counts.
- A stage of two waits while one's trainer is down, though its peer has a disk.
