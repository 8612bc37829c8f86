# Invites that last, and that stay spent

**Problem.** The default invite expired after a week, and a run takes months. In a trial with a week of 30 s, all six newcomers were refused and the swarm shrank from eight to two. Neither `status` nor the log said why.
And a restored ledger did not know who had enrolled since its backup, so a spent invite enrolled again.

## The end of an invite

| Option | Why, or why not |
| --- | --- |
| A longer default | It only moves the day. |
| One that each use renews | A quiet week still ends it, and a thief renews it too. |
| **No expiry by default** | A week never stopped a thief, who needs a minute. `revoke --and-its-invite` does. |

An invite is printed without the ledger, so the ledger learns its limits when somebody shows it. That is one more write in the enrolment's transaction.
A refusal is written at most once a minute for each invite, as a stranger can cause it. So `status` says when newcomers were last turned away, and not how many.
"Runs out within a day" goes by the mean pace since the invite was made, or by a tenth of its uses. An earlier release's invite is unknown until its first use under this one.

## After a restore

A key that enrolled after the backup and has yet to call leaves no trace. So an invite that it spent looks like one that nobody has used, and one of the two must be misjudged.

| Option | Why, or why not |
| --- | --- |
| Withdraw those that the backup knows | It misses one that was first used later. |
| Peers pass spent invites round, as they do bans | It helps only once the last use is spent, and 10,000 cost 213 Mbit/s. |
| End every earlier invite | The run would stop recruiting at each restore. |
| **End the earlier ones for fewer than 50,000** | Nobody relies on the count of a public invite, and earlier releases' default stays good. |

A restore is also how a run gains coordinators. The run is then stopped before the backup, which only the organiser knows, so `--keep-invites` is their word for it.

**Limits.** The date is by the clock of the machine that printed the invite: one that is ahead spares invites from that long before the restore. A forced start from an old disk ends no invite.

Only the chosen options were built.
