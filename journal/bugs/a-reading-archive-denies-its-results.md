# A restarted archive said that it lacked results which it was still reading

**Fixed.** WRONG

**Found by** a tester of the states' fixes, by reading. The test below then showed it.

**How it showed.** An archive reads and traces all its files when it starts. Meanwhile it answered each request that it lacked that result. A returner that hears so from all stops recomputing, and copies a lone replica's state.

**Cause.** A peer keeps silent while it reads its results. An archive took that to be over once it had read a volunteer's folder, which it does not use.

**Fix.** It keeps silent until it has read its own.

**Test.** `TestAnArchiveThatIsStillReadingItsFolderSaysOfNothingThatItLacksIt`.

**Cost.** Whoever asks it meanwhile waits for its time to run out.
