# A run ended without its archive, which was paused for 8 s

**Fixed.** LOSS

**Found by** a model testing the model's state from outside.

**How it showed.** After `stop` at step 20, the archive was at step 9 and was paused. All volunteers exited with 0, and it never got the rest.

**Cause.** After 5 s of silence an archive was no heir.

**Fix.** It stays one until it is revoked, or for 15 s after its goodbye.

**Test.** `TestALeaverStaysForAnHeirThatCannotSpeakForItself`, `TestALeaverStaysForAnArchiveThatIsReadingSilentOrRestarting`.

**Cost.** A leaver may wait up to a minute after the last request for its files, and then exits with an error. That is also so beside an archive that is dead for good, until it is revoked.
