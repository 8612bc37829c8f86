# A second reading of changed tests

A model that wrote none of them read the changes to old tests, judges, limits and faults since 73664b74. The verdicts are model-labelled. Tests that were only added were mostly not read.

| Change | Verdict |
| --- | --- |
| With overlap, the lab's `at: pipeline` fires at a step's first microbatch. | Right: that is the moment's definition. But a death then falls while the step is dealing, which is easier than in its drain. Figures of deaths from before and after do not compare. The drain has a test of its own. |
| The lab's trainees get tasks ahead. | Sound. One lock keeps a trainee's passes in turn, and each takes as long as before. Part of the lab's gain is thus its client's. |
| Three limits on an activation's bits rose: 8 to 9.1, 4.9 to 5.4 and 3.3 to 3.6. | **Looser**, and kept. It is the price of [a true bound](201-a-bound-on-an-activations-error.md) on 2 and 51 rows. They measure 9.06, 5.33 and 3.54, and no limit on the error moved. |
| `test_overlap.py` replays each replica's own look-ahead. | The tolerance and the counts are the same. But it took the trainer's word for `guessed_from`. Its helper `train_until` now asserts that those are the replica's first microbatches of the step before. |
| The marked test of an early hand-in allowed aborts, and another test waited up to four deadlines longer. | **Looser**, and so was the third promise. [Taken back](bugs/an-empty-hand-in-aborts-every-step.md), with the change. |
| The limit on an uplink's queue is waived for a dripping sender whose line changes speed. | **Looser**: every real peer may drip. The model's queue was 0.28 s on a wandering line and 22 s on a fallen one, for limits of 0.08 and 0.02. The pacing was then fixed, and the waiver is gone. |
| The simulator's judge takes a save's lineage from the very file that was loaded. | As strict. It admits no other load. |
| The simulator ends a resting trainer that is told that the run is over. Its organiser calls no disputed edition off. | The first is what a real peer does, on the same condition. The second is stricter. |
| `test_every_mode.py` keeps no reference state for an abort. | Right, and as strict: `steps` counts only commits. |
| `drip_test.go` waits for the backlog that it presumes. | As strict. It must still see one, and then none. |
| A joiner listens to its first step only after 3 s, where the test had 1 s. | The rule changed. The test now has both sides of it, and a new leader. |
| `power.py` takes stock of disks, for four new rules. | Stricter. They have no planted lies. A build without syncs tripped the two on results, but nothing shows that the two on checkpoints can fail. |
| The life script replays a run in one process, with a deadline of 20 s in its test. | Sound: its bound was tightened, and that deadline never changed. It shares the trainer's data, loss and optimizer, so it cannot see their faults. Where microbatches were lost, it takes the trainers' word for which. |
| A planted bug of editions is sought in another story. | Sound. Only the pipeline's story is known to catch it. |
| A given-up hand-in is read through its descriptor, and an oversized activation is refused. | Stricter |
| The lab waits 50 ms more for each peer to join. | Looser, but it is no judge's limit, and ends before the first round. |
| The emulator has one path for each pair of places. | The same delays and caps, and still a queue for each pair of hosts |
| The lab's activations are made faster, and the audit hashes files. Tests follow renamed functions. | The same values and assertions |

[The audit's own changes](226-checking-editions.md#what-changed-in-old-trials-and-rules) had another reader.
