# The archive is a witness, and what no witness can do

**Problem.** After a reboot, [a roll call](420-a-roll-call-for-each-era.md) waited for over half of each stage's voters. Voters change, so those that an old disk knows may all have seen nothing.
On real processes, a lone coordinator on an image of step 1 decided step 2 again within 2.4 s. An archive that was running stopped that. One that was down was not waited for.

**The rule.** It has three parts.

1. [Production](540-a-runs-terms.md) has one coordinator only by the organiser's choice. With several, a receipt is on a majority's disks, and one bad disk is mended from the others.
2. The ledger lists every archive that a conductor has heard. In production, a roll call that needs witnesses waits for each, until it is revoked or the organiser gives the word.
3. The leader sends each archive every stage's last step when that is stored, before any member's order. The archive syncs it.

I had guessed that the third was there already. It was not: an archive testified only to plans, and to the receipts that it had fetched for its copy. The running archive above needed no step's testimony, as the newcomer had changed the plan.

## Options

Only the chosen ones were built.

| Way | Why, or why not |
| --- | --- |
| Wait for the archives that the conductor counts for deposits | That list dropped one that had said goodbye, which is how a reboot stops it. |
| Send the steps with the archive's advice | That goes twice a second. A disk that drops its last writes loses just the step of that half second. |
| Show no receipt until the archive has synced it | It costs a round trip a step, and stops the run whenever the archive is down. It would show a loss, which a second coordinator prevents. |
| Have peers and archives give lost receipts back | It mends only a run whose witness returns, and that run stops already. Plans, deals and checkpoints would have to come back too. |
| **A list in the ledger, and a push at each commit** | One write for each archive, and about 50 bytes a stage at each commit. |

**Cost.** After a reboot that needs a roll call, a production run waits for an archive that was replaced and never revoked. The log and `status` give the command.

**Tests.** `TestOldImagesWaitForTheArchiveAndItShowsThemUp`, with one coordinator and with three, and `TestARollCallWaitsForALostArchiveUntilItIsRevoked`. Both fail if the roll call leaves the archives out.

## What is impossible

**Claim.** If every coordinator's disk that holds a receipt goes back, no protocol always keeps that receipt, or its step from being decided again.

It assumes five things, of which the first four are what users are promised:

1. A run of three coordinators commits while one is down.
2. A run commits while it has no archive that answers, if a stage has two disks of its own.
3. Any volunteer may leave for good without a word, and a stage goes on with newcomers once its members have left.
4. After a loss of power, a run goes on unaided once all its coordinators, its archives and the members of its last step are back.
5. A machine that boots from an image of its whole disk cannot tell that from a boot after the same time without power. It has no counter outside the disk.

Take coordinators A, B and C. At a time T, step 1 has committed with the members V, and newcomers N have fetched its state. Then C, V and any archive go offline.

- **First history.** A and B lose power at T, and N leave for good. An hour later everybody else is back.
- **Second history.** Images of A and B are made at T. N commit step 2, which 1, 2 and 3 allow. N leave for good. An hour after T, A and B boot from the images, and everybody else is back.

From then on, every machine that answers has the same disk, memory and clock in both, by 5. In the first, the run must decide step 2, by 4. So it does in the second, where no machine that is left has the first receipt.
This is [two bad disks](bugs/two-bad-disks.md). Without B and C it is [a lone image](bugs/lone-old-disk-carries-on.md), and a disk that [drops its last writes](bugs/a-lone-log-loses-its-end.md) is such an image.
More copies only raise the number of disks that must go back together. Five coordinators mend two.

**The organiser's word** needs no second bad disk, as [it stands in for one](bugs/a-forced-old-disk-loses-receipts.md). Let B never return, in both histories, and let only A go back in the second.
A and C then wait, rightly. In the first history nothing was lost, and without some word the run would wait for ever. The same word meets the same disks in the second, so it must have the same effect.
`--up-to-date` still listens for 10 s, and any witness stops the run. `--force` says in so many words that it gives up what the witnesses have seen.

So a step is decided again only if all its coordinators' disks go back, or are vouched for wrongly, and no archive saw it, and over half of the old voters return and saw nothing. The run stops when the first witness returns.

[A second reader](603-attacking-the-arguments.md#two-bad-disks) found that both arguments hold, and that the first does not cover receipts which a witness still has. [Those now come back](690-witnesses-give-back.md).
