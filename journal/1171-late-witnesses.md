# A witness that comes after the run has gone on

[Entry 1000](1000-a-ledger-in-doubt-only-listens.md) made the order of witnesses free within one recovery. Four losses were left for one that comes later.

## Two branches under one lineage

An old disk that passes its roll call uses revisions again, so stamps do not say which branch is newer.

| Option | |
| --- | --- |
| A new lineage at each roll call | Every reboot would hide a late witness that has only a checkpoint more, and make the newest folder look old. Not built. |
| Keep the checkpoints of both | That revives refuted ones. |
| **An inventory says how far the steps had gone** | On one branch, stamps and steps rise together. So a lower stamp with more steps has trained on since the two parted, and it ranks first. The other's commands still come back by their dates. |

## Receipts before the last

| Option | |
| --- | --- |
| A missing receipt puts the ledger in doubt | Any volunteer that returned would stop the run, for credit. |
| `recover` may be run again on a sound ledger | It would stop the run and end the invites, and the organiser cannot know when to. |
| **The accounts and the history note their holes** | A witness hears of them when it copies, and gives what it has of them, once. The checks are those of a recovery, and nothing stops. |

An excerpt fills no hole, as it lacks most members. The newest 256 holes of a stage are kept.

## A rewind

It is a receipt that needs no quorum, so most of the trainers prove nothing about it. `recover` now waits for every archive, in a trial too. To do a lost rewind again by its date would give up steps that the organiser has never seen, so that was not built.

## A force from before the image

| Option | |
| --- | --- |
| A code that names the outage | It breaks the documented variable, and an image from the outage has the code too. |
| **A forced start listens first** | A witness's stamp names the last pardon. If the disk lacks that one, the word is ignored, once. |

It costs a forced start 6 s. To end after 1 s if all of the last plan had called [lost steps](bugs/a-force-stops-listening-after-a-second.md).

## The oracle

It now has witnesses bring their receipts to a run that goes on, with the accounts settled or not. A second story parts two branches at a roll call, and recovers in both orders.
Without the holes it fails at seed 5, and without the ranking at seed 1.
