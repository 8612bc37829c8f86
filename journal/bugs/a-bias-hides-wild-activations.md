# An attention bias hid wild activations

**Fixed**, but for tensors whose names say nothing. SECURITY

**Found by** reading.

An input's size was the mean magnitude of all its tensors, but those whose greatest value is 0. A T5 bias under a mask of -1e9 has positive values too, so the usual size was vast, and nothing was wild beside it.
And beside any second tensor, wild hidden states passed for a mask if their greatest value was 0.

**The fix.** Tensors that are named as a mask or an attention bias are left out, and then those with a mask's values, unless none would be left or their name has `hidden` in it.
A module takes its inputs by name, so a sender cannot choose those. A NaN is wild in any tensor.

The greatest of the tensors' sizes was considered. But the gradient of a scalar, such as an auxiliary loss, would then hide all others.

**What is left.** Beside two more tensors of floats, one with a neutral name can still be made to look like a mask. Only a usual size for each name would mend that.

**Tests.** `test_guard.py`.

**Cost.** An attention bias is no longer judged at all. The softmax bounds what it can do.
