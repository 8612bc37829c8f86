# An honest member whose gradients leap, and whose loss does not, can be suspended

**Assumed.** WRONG: [no guard that keeps a wrong scale out can spare it](../562-what-no-guard-can-tell.md)

**Found by** a model, while fixing [the joiner's case](an-honest-joiner-can-be-suspended.md).

**How it showed.** A member turns to other data, as from prose to digits, and its gradients leap to over 5 times their usual size. It was suspended in 22 of 28 runs, and the model never learnt that data.

**Cause.** That was the rule against noise and a wrong scale, which have the same size and agreement.

**What is fixed.** [Outside a pipeline, a leap is an alarm only beside a loss like the others'](../460-a-leap-and-its-loss.md). Any other member may have what a newcomer may, and is only named. All 28 now count in every step.
The tests are `TestAMemberWhoseDataChangesAtOnceCountsInFullAndIsOnlyNamed` and `test_a_peer_that_turns_to_other_data_counts_in_every_step`.

**Cost.** [A slip of up to 25 times the largest usual size counts until it is revoked](attacks-that-look-like-honest-work.md), if its member tells no loss, or has always had another.

**What stays.** The new data has the usual loss, within a factor of 1.5, and still over 5 times the size. That took one repeated line, in batches of 4,096. Its member is told that it is suspended, and `status` says so.
All that a peer reports is then as for noise or a wrong scale, and to spare it would spare those in every run. To tell them apart takes a second computation of the same samples, and so new messages.
