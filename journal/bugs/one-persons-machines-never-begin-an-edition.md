# One person's machines never began an edition

**Fixed.** HANG

**Found by** a model testing the clients from outside, and another testing the core.

**How it showed.** The precedent's peer left as an edition began, and three sound machines with one personal invite waited for ever.

**Cause.** Their one voice tied with the empty precedent, which yielded only to a stage of one seat.

**Fix.** It also yields to two peers that agree, once its own has no seat or is a minute late.

**Test.** `TestOnePersonsMachinesBeginAnEditionOnceThePrecedentsPeerIsGoneOrLate`.

**Cost.** One person's two bent machines can then be an edition's first.
