# A restore reopens a poll, in which accepted trainers never vote

**Fixed.** HANG

**Found by** a model testing editions from outside.

**How it shows.** A backup has a published edition, but not yet its settings. After the restore, `status` says `stalled`, with no word from trainers that run that edition.

**Cause.** Their peers have admitted them to it, and so do not ask for the recipe again.

**Fix.** Under each new conductor, a peer sends its trainer's accepted recipe again, which is its vote. If that is refused or must wait, the trainer is of no edition until it has given its recipe itself.

**Test.** `test_a_trainer_gives_its_recipe_again_if_a_restore_has_lost_its_editions_settings`, which hung before. In one rerun with published code, steps followed `resume` within 2 s.

**Cost.** After edition 0, one request from each peer at a change of leader. Volunteers' own scripts must still be started anew. An archive's script is not asked again.
