# A stream resumes provably, or is refused

## The problem

[341](341-a-streams-place.md) and [355](355-one-reader-of-streams.md) tried to give any stream its old order after a restart. That took eleven commits which imitated Lightning's loop: restored states, their prefetch, loaders that wind themselves on, earlier epochs without their hooks.
Nothing checked the result. So each case that the imitation missed repeated and skipped samples without a word: [a stream's own generator](bugs/a-streams-own-generator-is-rewound.md), [a checkpoint from an epoch's end](bugs/an-epochs-checkpoint-reshuffles-a-stream.md), [another batch size](bugs/padding-free-stream-repeats.md), and a loader's state that was ahead of a rewound run.

## The rule

A stream's batches depend only on its seed and epoch. Each mark has the count and the running SHA-256 of its epoch's batches. A restart reads that epoch from its start, and stops unless the batches that it skips have that digest.
`Bookmark.read` is the whole rule, for both frameworks. The seed is the global generators' state as the epoch first began, which the folder already had.

| Question | Options | Chosen |
| --- | --- | --- |
| Where does an epoch's last batch end? | At the next epoch's start, as before. A restart there has nothing to check, and a stream that reads on across epochs begins anew unseen. | In its own epoch. A restart reads that whole epoch again. Lightning calls only its start's hooks, as those of its end expect batches. |
| Loaders with a `state_dict`, and reloading | Refuse them at the start. Most depend only on the seed and epoch, and would be refused for nothing. | Load no state, and let the digest judge. |
| Persistent workers, whose seed is the first epoch's | Start them anew in each epoch. A stream that counts its epochs in them would then silently keep one order. | Read from the first epoch, and check. Likewise with a loader's own generator. |
| What is hashed | Each row, so that the batch size may change. Padding and joining collators change the rows, and a place within a batch cannot be kept, so volunteers would be refused by chance. | Whole batches, by value. Of several loaders only the streams', as dealt samples are new at each start. |
| Lightning reads as it builds its loaders | Read twice. A stream that can be read once loses a batch. | Empty stand-ins during the building. |

341 had rejected a fingerprint, as it "would fail with any random collator". It does not: a collator draws from the generators that the stream is lent.

## What it shows

Of the 100 cases in `test_restarts.py`, 82 passed unchanged without the imitation, those with restored loaders among them. One marked case passed too.
Nine were streams outside the rule, and one changed its batch size: all were refused. The other seven used the old interface, or the exact numbers after a hook's seed.

## Older marks

They count samples and have no digest. Until their epoch is over, a restart reads from the first epoch, as 0.2.0 did, and the new marks in it are checked.
0.2.0 trained six streams in both frameworks, to places within and between epochs. This release went on twice in each, and every sample was in the model equally often.

## What it costs

- A hash of each batch, and for `Trainer` on a GPU its copy to the host.
- A stream whose own generator goes on from epoch to epoch used to resume, and is now refused after its first epoch. So is another batch size. The refusal comes only at a restart.
- A loader that could jump to its state now reads its epoch up to there.
- A folder with no marks takes its place from the framework's checkpoint, which has the digest but not the seed. If the run was rewound behind that checkpoint, the samples between are left out, as they are by any trainer that runs on through a rewind.
