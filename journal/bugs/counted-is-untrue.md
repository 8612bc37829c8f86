# `Average.counted` was true for values that are not in the average

**Fixed.** WRONG

**Found by** the review of `394f3b0`.

The first hand-in of a step stands. The client called any reply without an error counted, also that to a second hand-in.

**The fix.** The peer's reply names the request's own input as `given`, and the client compares that with `hand_in`. With a target those names are random, so after a
failed call the client keeps a hash of its values, and knows them when they are handed in again.

**Tests.** `test_counted_says_whether_these_values_are_in_the_average`.

**Cost.** One more field in the local API. A new process that repeats its predecessor's very values may be told `False`.

**Attacked** by somebody else: a hand-in of weight 0 beside another, and the next step's. Both are `counted`.
