# Two trainers of a machine resumed from one place

**Fixed.** WRONG

**Found by** a model testing the frameworks from outside.

Both saved to the script's `output_dir`, and the last writer's place stood for both. One trained 20 samples twice.

**The fix.** The place is kept in the peer's folder, by the run's committed steps ([the design](../341-a-streams-place.md)). Each trainer has a folder there, and all but the first save their checkpoints in `output_dir/trainer-N`.

**Test.** `test_a_folder_with_no_place_takes_only_its_own_trainers`.

**Cost.** The framework's checkpoints take room on disk once for each trainer.
