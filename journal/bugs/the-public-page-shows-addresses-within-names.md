# The public page showed addresses within names

**Fixed.** LEAK

**Found by** a model testing the operator's tools from outside.

**How it showed.** `Ada ada@example.org`, and two addresses in one name, were shown whole.

**Cause.** A domain was hidden only if the whole name was a mail header's address.

**Fix.** Every dotted domain that follows a name's @ is hidden.

**Test.** `TestThePublicPageShowsNoAddressWithinAName`.

**Cost.** None.
