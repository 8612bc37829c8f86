# 312. A commit needs half of the voters

**Problem.** [One quick key committed alone](bugs/a-quick-key-shuts-the-others-out.md). With the rule in the judge, and a quick key with a weight in the `haste` story, seed 23 failed, of the first 24.

| Option | Outcome |
| --- | --- |
| Half of the last receipt's members or weight | The bug: an abort forgets everybody. |
| Abort a lone member beside two trainers (`65d4df40`) | Two idle trainers stopped a sound one for good. |
| Half of the members of the last eight steps, renewed by late hand-ins | Chosen. The dead cost one abort, and the idle eight. |

**Details.** A receipt lists only the voters that are not its members, so a healthy stage's receipts do not grow. A weight of 0 earns no vote, or aggregators could outvote the trainers.
A refused input renews none, or a broken majority would stop the run for good. If no voter is left, those who have handed in vote.
A pipeline's stage also passes with half of its microbatches, as the survivors may have done all the work.

**What went wrong.** At first newcomers never counted, so a run restored with new volunteers waited a whole deadline for its dead voters: tests of that took 138 to 182 s. To let a newcomer offset a silent voter mended that, but let silence cause commits. So such a run pays one abort, and [a newcomer replaces a silent voter only by a commit](bugs/the-long-dead-still-vote.md).

**Not built.** A vote for newcomers that hand in late would stop a quick key from keeping them out, but slow newcomers could then stop a sound run.
