# A Go trainer whose loss was NaN could not hand in

**Fixed.** MINOR

**Found by** a tester of the clients, by reading. A test then showed it.

**How it showed.** `Average` failed with "unsupported value: NaN", and the peer heard of no hand-in.

**Cause.** The loss, which is only shown to the organiser, travels in JSON, which has no such number.

**Fix.** A loss that is not finite is left out, as in Python.

**Tests.** `TestALossThatIsNotFiniteStopsNoHandIn`.

**Cost.** None.

**What failed.** Nothing.
