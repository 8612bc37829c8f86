# A restart split the replicas of an optimizer whose moments were in no state

**Fixed.** WRONG

**Found by** a model trying what public reports describe, on real processes.

**How it showed.** A small class joined Muon and AdamW, and its `state_dict` lacked their moments. After one volunteer's restart nothing aborted, and both ended over 10% of their way off one process's weights.

**Cause.** The rehearsal saved a state and never loaded it. Muon's tolerance of 0.1 hid the gap.

**Fix.** [A rehearsal through a save and a load must equal one without](../571-trying-an-optimizer.md).

**Test.** `test_a_state_that_no_load_brings_back_is_declined`.
