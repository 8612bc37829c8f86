# Saves stream

## The problem

A save went through a memory file: 16 GB at 1.35B parameters. Three trainers of each stage also kept 5.4 GB for a copy of the weights after every step, in case it was the last.

## The options

| For the weights of a save that may wait | |
| --- | --- |
| Copy nothing, and drop the save if the seal is broken by then | A script that casts or merges its model after its last step would leave that step without a checkpoint. The manual allows such scripts. |
| Copy nothing, and replay at the end | The module may no longer have the run's shape, and those who have the results may be gone. Not built. |
| torch's copy-on-write | A kernel that asks for a writable pointer makes the copy on the GPU, and moves the weights under a captured graph. Not built. |
| **Copy them into the hand-in's memory** | That is idle from the update until the next hand-in. By then the seal has been checked, and the script is inside `step`, so the save can read the weights themselves. |

So a skipped save still costs one copy's time, which misses the aim, but no memory. With `overlap_until` the hand-in's memory is never idle, and the copy takes a second vector. Frozen weights are copied once for each load, where it was once for each step.

The state now goes over the socket, and the peer hashes it while it writes. The trainer holds the last piece back until the seal holds for all that it has read from, the copies too.
**The cost:** the next update waits for the peer's writing, and no longer for a copy in memory.

## What went wrong

The first version took the file's length from the live weights when it was sent. After `model.half()` the peer would have kept a state that was cut short. Rereading found that, and no test had.

## The disk

A stage of four workers still writes up to 1.5 TB a day on one of them, against an aim of 300 GB. Nothing was changed.
Its results alone are 583 GB a day, and each must be on three disks, which makes 437 GB for each of four, before any checkpoint.
Only members' disks count for a commit, so resting peers would have to become keepers first.
