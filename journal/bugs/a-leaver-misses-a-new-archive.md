# A peer that was stopped just as the archive started left with the only newest state

**Fixed.** LOSS

**Found by** a tester of polite stops, on real processes.

**How it showed.** The archive was started, and the volunteer stopped within a second. It left at once, with a warning, and the export was 13 steps behind.

**Cause.** The peer went by the conductor's last word, which was from before the archive had been heard.

**Fix.** A peer with a state that has not been told to stay listens for 2 s more, or up to 6 s while a new conductor cannot say yet.

**Test.** `TestAPeerThatIsStoppedAsTheArchiveStartsHandsItsStateOver`.

**Cost.** In a run without an archive, such a peer takes that much longer to stop.
