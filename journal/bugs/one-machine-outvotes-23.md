# One faulty machine outvoted a person's 23 sound ones

**Fixed.** WRONG

**Found by** a model testing the step from outside, in production with personal invites.

**How it showed.** One person had 23 machines in a stage, and another had one, which made a wrong update. All 23 were dropped as `diverged` in every step, and the faulty one trained alone.

**Cause.** A voice was a fixed number, divided among a person's keys and rounded down. For 23, 25 or 32 keys the parts came to less than one voice, so a tie was none.

**Fix.** Each count takes a voice that all of its persons' numbers of keys divide. It costs nothing.

**Test.** `TestTwoPersonsTieHoweverManyKeysEachHas`.
