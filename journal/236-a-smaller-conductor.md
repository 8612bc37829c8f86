# A smaller conductor

**Problem.** The conductor had 2,774 branches, and 146 conditions of four terms or more. Each job in it could reach every other's fields, and could be tested only through a whole round.
The aim was 1,500 branches, without a rewrite.

**Method.** `scripts/checks/same-traces` runs 28 kinds of story on two builds, and compares the time of each event and each field of every order, plan and verdict. All steps below kept them.
Its first versions differed from themselves: sealing keys are random, and protobuf's text has spaces that vary by build. The stories never reach the coordinators' relay, shared ports
or random placement, so those parts rest on unit tests or on reading.

| Step | The conductor's branches | The new packages' |
| --- | --- | --- |
| Before | 2,774 | |
| `pacer`, and `plans`, `survey`, `churn` | 2,306 | 273, and 168 |
| `keepers`, `inquiry`, `pursuit`, `rest`, `routes` | 2,099 | 198 |
| `probation`, and names for the parts of long conditions | 2,083 | 8 |
| Other changes since | 2,114 | |
| Names for a seat's states, no flags that other fields imply, and each rule once (`62e3131c`) | 2,074 | |

**The aim is missed, and the sum hardly fell**: it is 2,721. Moving a job saves no decisions, and showing it plain values takes a few loops. What is gained is that each has private state,
and tests that take milliseconds. About half of the long conditions are left.

The copying costs nothing that shows. `BenchmarkConductor`'s 640 peers, on 2 cores of a busy machine of 32, took 0.133, 0.132 and 0.132 cores with only `pacer` out (`9a0bcafc`),
and in turn 0.134, 0.131 and 0.134 with all of them. That job has no pipeline, states or idled peers.

## What did not work

- **Deleting.** `deadcode` finds nothing that no program or test calls. What neither the simulator nor the conductor's tests reach is messages, checks of hostile input, and entries for the daemon. None of it looked dead.
  We did not try taking rules out to see whether any seed needs them. No field of the protocol is unused. Outside tests and generated code, the only six lines of Go
  that stand twice are in `levels.go`, of which the lab's reference coder has its own.
- **Keeping stages apart.** A stage now embeds `commons`, and so cannot call the conductor's entries. But `commons` has to list the stages, as a peer's order carries its courses and duties in others.
- **One state and one due time for a seat.** We did not build it. A seat can be dropped, attending and cut off at once. Its two allowances differ, as one can be taken back. Merging them would change who is dropped.

What is left is mostly the round itself: the roll, returns, deadlines, blame, slices and the verdict. Each changes what the next reads within one tick, so a package for one would need the whole seat.
