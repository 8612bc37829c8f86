# `Unavailable` escaped when a trainer checked its recipe

**Fixed.** CRASH

**Found by** the review of `394f3b0`.

Each call had its own handling of an outage, and the check of the recipe and the offer of first weights had none.

**The fix.** `client.Patience` is the one place that waits and asks again. `check_recipe` and `deal` use it, and so does all of `Replica.catch_up`.

**Tests.** `test_an_outage_costs_only_time_in_any_call`.

**Cost.** None.

**Attacked** by somebody else: Ctrl-C while the only coordinator is dead, with and without overlap. The script ended within about 2 s.
