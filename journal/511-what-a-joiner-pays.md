# What a joiner pays

**The problem.** In a run of `everyone-160` a joiner worked after 21 s, where its link needs 167 s for a state. So churn looked cheaper than it is.

**The cause** was the lab's. Its trainers gave no recipe, and without one every trainer must be able to make the state of step 0. The peer rightly takes the way that downloads least:
it had the joiner make that state for nothing, and replay the run's few results. A result of `everyone-160` has about 1 MB and a state 195, so no short run ever fetched one.
Those that restarted or changed stage had the same free ride. A real trainer has a recipe, and in the tenth week no way leads from step 0.

| Option | |
| --- | --- |
| Have the trainer sleep for as long as the fetch would take | Not built. No uplink would pay, the fetch would go untested, and the coordinator would plan moves in the belief that they are free. |
| Early checkpoints, by a new setting | Not built. The released build lacks it, and the product would have a switch for the lab alone. |
| A recipe, and no more | Not built. All starting peers would fetch or save first weights: 156 s on the slowest lines, or 125 GB of files for 640. |
| **A recipe, and the starting trainers are given the first weights** | Chosen. It uses only the local API, so it works with `009f696a` too. |

So the real job begins as an old run goes on from a checkpoint. The three workers of each stage with the best uplinks save its first weights, which is as many copies as step 1 waits for.
All starting trainers then name that state by its history. Anybody else must fetch it or a later checkpoint, and the results since. Runs that are not the real job stay without a recipe.

The joiner of `worst-moments-12` has 20 Mbit/s for a state of 20 MB. One run of each, on a busy machine:

| | Worked after, s | Its link's least, s | MB that it received |
| --- | --- | --- | --- |
| Before | 6.9 | 8.2 | 4.8 |
| Now | 12.3 | 8.2 | 26.1 |
| Now, with `--product` of `009f696a` | 10.3 | 8.2 | 27.7 |

**What it costs.** Figures from before this do not compare.

- Saving took 7 s before round 1, for eight stages of 195 MB.
- The archive and some members fetch the first weights during the first steps, as they would any checkpoint. That is 1,560 MB for the archive of `real-job-160`, or 125 s of its link.
  In four steps of `real-job-32` with such states, a third of all bytes sent were neither activations nor vectors. What that adds to a step was not measured: the machine had a load of 60.

**What is still kind.** A joiner in the tenth week replays half a checkpoint's interval on average. Here it replays the steps since the start, which are fewer in a run that is shorter than that interval.
It was not run at 160 peers.
