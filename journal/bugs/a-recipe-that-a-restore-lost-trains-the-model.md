# A recipe that a restore has lost trains the model

**Fixed.** WRONG

**Found by** a model testing the operator's tools from outside.

**How it shows.** Volunteers run their own scripts. The run is paused and backed up, changed with `set --recipe-from`, and restored with no step lost. The organiser then changes to a third recipe. The second one's scripts go on, and make the checkpoints and the export.

**Cause.** The restored ledger gives the edition's number out again, and a replica compares only numbers.

**Fix.** Each edition has a random ID, by which a replica compares it, and which goes into its steps' history. A script that names the number of an edition without settings was of a lost one, and so cannot give them.

Numbers that leap after a restore were weighed: one backup can be restored twice, so no leap is safe. Counting editions in each report would miss a trainer that outlives its peer.

**Tests.** `TestATrainerOfALostEditionIsNotOfTheNextWithItsNumber`, and `test_a_recipe_that_a_restore_has_lost_trains_nothing` on real processes.

**Cost.** Ten bytes in each schedule and receipt.
