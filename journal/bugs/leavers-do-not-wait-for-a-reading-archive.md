# Volunteers left while the archive was reading its folder

**Fixed.** LOSS

**Found by** a model testing the model's state from outside.

**How it showed.** Three left within a second, with no warning, and the restarted archive lacked steps 41 to 45.

**Cause.** An archive reports no files until it has read them all, so it was no custodian, and nobody waited for it.

**Fix.** An incomplete view counts as an heir that has nothing.

**Test.** `TestALeaverStaysForAnHeirThatCannotSpeakForItself`, `TestALeaverStaysForAnArchiveThatIsReadingSilentOrRestarting`.

**Cost.** A leaver may wait up to a minute after the last request for its files, and then exits with an error.
