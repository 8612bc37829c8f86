# `--hours` went by UTC if `TZ` had a rule

**Fixed.** PROMISE

**Found by** a model testing `volunteer` from outside. With `TZ=JST-9` it worked nine hours off.

**Cause.** Go reads such a rule only at the end of a zone file.

**Fix.** It is given one. With `--hours`, a `TZ` that is neither a zone nor a rule is refused.

**Test.** `TestARuleInTZIsHeeded`, `TestARestingVolunteerSaysSo`.
