# A rewind in two words

A rewind was one word in the ledger, carried out whenever the last reports allowed it. On real processes that lost 204 steps [after the command had failed](bugs/failed-rewind-fires-later.md),
147 for [a file that had just gone](bugs/rewind-to-a-deleted-checkpoint.md), and 100 for [one that had rotted](bugs/rewind-to-a-rotten-checkpoint.md).

## Options

Only the last was built.

- **Withdraw the word on failure.** A command that is killed, or has lost its coordinator, cannot.
- **One word with a time limit.** Reading a large state takes minutes, so the limit would have to outlast the command, and a Ctrl-C would not stop it. Independent stages would go back one by one, though another's file had rotted.
- **Two words.** The first gives nothing up. It has the holders pin a way, which is a checkpoint and the results since, and read it back. Once every stage has an offer, the second names those offers.
  An offer is one conductor's, lasts 15 s, and ends with its proof. The command waits 30 s, so a word cannot outlive its failure.

Since a way may have results, a rewind can go to any step since the older settled checkpoint. So an update that raises costs only its own step.
A step without a checkpoint is refused if it is of an earlier edition, whose trainers may be gone.

## What was wrong at first

The first test flipped bytes in the checkpoint of step 2, and expected a refusal. The holder found the damage, and the rewind went ahead all the same, rightly: the archive still had the first weights and both results, and proved that way.

## Limits

A volunteer's word that it has read a way is believed. A killed command pins files for up to 30 minutes. No command takes a rewind back.
