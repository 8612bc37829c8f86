# An optimizer that stops reading its rate misses the organiser's factor

**Fixed.** WRONG

**Found by** a model reading [the project's records](an-unread-rate-misses-the-factor.md) (K39).

**How it shows.** The rehearsal sees it read `lr` in its first steps, or cannot copy it. So the factor scales a rate that is not used.

**Fix.** While there is a factor, each step of a class that is not torch's is rehearsed on a small copy: at a rate, at a quarter of it, and at NaN. If all three come out the same, the change itself is scaled.

**Tried.** Without the NaN, 5 of 225 pairs of a class of pytorch-optimizer and a type were misjudged in some of 8 steps, which would have changed their replays. With it, none was.

**Test.** `test_the_factor_reaches_an_optimizer_that_stops_reading_its_rate`.

**Cost.** Three small steps more. Stored steps that missed the factor replay with it, so upgrade such a run at a checkpoint. A class that cannot be copied [is refused when a factor comes](../573-what-a-wrapper-cannot-see.md): `test_a_factor_is_refused_if_no_copy_can_show_that_it_counts`.
