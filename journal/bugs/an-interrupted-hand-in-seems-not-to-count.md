# `counted` can be wrong after an interrupted call

**Fixed.** WRONG

**Found by** a model testing `Peer.average` from outside, on machines with several trainers.

**How it shows.** The call is interrupted, as by Ctrl-C, and made again with the same values. The average is right, but `counted` is not.

**Fixed in part.** Values with a NaN, which the machine had left out, were said to count. Every trainer had been given the `accepted` event as its own. Now only those whose input is in the hand-in are.

**The rest.** Values that did count were said not to, if the call ended between the reading of its input and that event: in 5 of 3,484 calls under constant interruptions. The client never learnt that hand-in's name.

**Fix.** [The client names each input, and the reply lists those that count](../582-inputs-have-names.md).

**Found after that fix**, by [a storm](../601-the-storms-of-protocol-10.md). A peer that came back on an old disk had no note of the names, and so denied values that counted.
Its reply now says `unnamed`, and `counted` is then `None`.

**Tests.** `test_a_gpu_that_is_left_out_is_never_told_that_its_values_stand`, `test_counted_is_right_though_a_call_ends_before_it_hears_anything`.

**Cost.** One small synced write in each `Peer.average`.
