# A large state at a pause

**Problem.** [A paused trainer saved about 1.2 GB in its two seconds](813-back-from-a-pause.md), and the real job's state has 1.95. Its stream waited for the peer's hash and disk.

Moving 1.95 GB on idle cores:

| Way | Seconds | |
| --- | --- | --- |
| As it was | 3.1 | By the earlier figure for 1 GB |
| The trainer writes a memfd, and sends its descriptor | 1.1 to 1.4 | **My first guess.** Its pages are small, and writers share one lock. |
| The same, mapped, on four threads | 0.75 | It needs seals, and a new reply. |
| A file in the page cache | 0.5 | Only while the kernel lets so much be dirty. |
| A forked child streams at leisure | | Not built. It would inherit the GPU's descriptors. |
| **The same socket, into the peer's memory, in huge pages** | **0.5** | Chosen. No client changes. |

The peer takes half of the available memory at most, and otherwise writes as the bytes come. It answers a private save at once, and writes it afterwards.

That alone kept **no state** in a real swarm. Each step below was found by sampling the trainer's stacks after its interrupt.

| Found | Rule | Kept |
| --- | --- | --- |
| In a small stage the run has asked for that very state, so the save is no private one. | Any save of a leaver goes into memory. | 0 of 2, and then 0 of 2 |
| At a load of 70 the stream takes 1.4 to 3.3 s. | The hand-in gives way: it has 4 s less what the state needs at 600 MB/s. That is 0.75 s for the real job. A thread clears the pages ahead of the copy. | 4 of 5 |
| A pause that comes as a step is decided meets the update. | The first interrupt waits for that. | 5 of 6, and none was fetched |

These are of `scripts/checks/pauses.py --volunteers 6 --state-mb 1950 --pass-s 0.2`, on processors, at a load of 60 to 170 on 32 cores.
In that last run, at a load of 90 to 170, **the trainer had ended only after 5.2 s in the median, and 5.5 s at most**. It is killed at 4 s, and the rest is probably the command's start and the end of a process of several GB.
A second run, as the load fell from 90 to 15, kept 4 states of 4, fetched none, and took 4.8 s at most. No step aborted in either.

**Cost.** A trainer with a large state seldom hands in, so its microbatches of that step are done again.

**Left.** Four seconds carry 2 to 10 GB, as the machine is busy or idle. No GPU was tried. A data-parallel trainer with overlap keeps nothing while its average is under way.

With the tiny model, four of twelve volunteers paused 100 times in 356 steps, at a load of 65 to 170. No step aborted or lacked a microbatch. A trainer had ended after 3.0 s in the median, and 4.9 s at most.
They fetched 62 states. That one is as large as three results, so it is probably the cheaper way back, but I did not trace that.

## The socket in the sandbox

`peer.sock` is now a symbolic link to the gatehouse's socket, and a plain file only on a disk without links. Landlock judges the link's target, and nothing outside the sandbox follows it, so the trainer gains nothing by changing it.
The four outside proofs whose client dials it directly now reach their peer.

## The doctor, on a real swarm

Six PyTorch volunteers with 100 Mbit/s trained a pipeline, beside an archive. A newcomer asked the doctor, and then joined for 100 s.

| Mbit/s | The doctor said | It then |
| --- | --- | --- |
| 1, in the run's first half minute | would work, as nobody is rested yet | **rested** |
| 10 | would rest, and work with about 23 | rested |
| 30 | may work or rest | rested |
| 100 | would work | worked |

The wrong answer came from the survey of step 1, which was still the newest. In two other runs the doctor said of 1 Mbit/s that it would rest, and in the one where it joined, it did.
There a line of 10 Mbit/s that joined together with two others was given work, which the doctor was not asked about.

**A stumble, as in the release before.** The doctor enrols its folder under the machine's name, so a later `volunteer --name` there is refused, with the cure.
