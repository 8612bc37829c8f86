# `counted` can be wrong after an interrupted call

**Open.** WRONG

**Found by** a model testing `Peer.average` from outside, on machines with several trainers.

**How it shows.** The call is interrupted, as by Ctrl-C, and made again with the same values. The average is right, but `counted` is not.

**Fixed in part.** Values with a NaN, which the machine had left out, were said to count. Every trainer had been given the `accepted` event as its own. Now only those whose input is in the hand-in are.

**Left.** Values that do count are said not to, if the call ends between the reading of its input and that event: in 5 of 3,484 calls under constant interruptions, all with several trainers. The client never learns that hand-in's name, and the second call does not show it: once the step is over no input is read, and a machine's name is that of all its trainers' mean.
The client cannot take the standing hand-in for its own, as an earlier process may have made it. The peer could hash every input and compare the second with the first, at the cost of one more pass in every step. That was not tried.

**Tests.** `test_a_gpu_that_is_left_out_is_never_told_that_its_values_stand` passes. `test_values_count_though_their_call_was_interrupted_before_it_heard_so` is expected to fail.
