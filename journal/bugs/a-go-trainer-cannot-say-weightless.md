# A trainer in Go could not say that a microbatch has no weight

**Fixed.** MINOR

**Found by** a model reading the code.

**How it showed.** The guide asks for `"weightless": true` with a held-out microbatch. A `Pass` had no way to send that.

**Fix.** `Task.Weightless` sets it, as `Task.Lose` sets `lost`. No message has changed.

**Test.** `TestAPassCanSayThatItsMicrobatchHasNoWeight`.

**Cost.** None.
