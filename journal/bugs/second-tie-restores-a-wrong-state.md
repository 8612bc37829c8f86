# A second tie made a state good again that the first had taken back

**Fixed.** WRONG

**Found by** a developer, while fixing or reviewing other bugs. Which one was not recorded.

**How it showed.** A faulty replica trained alone, and the archive took its state. A tie took that back. When the same machine caused another tie, the state counted again: it could be offered, and `export` gave it with no warning.

**Cause.** A receipt had only the last dispute's steps.

**Fix.** It keeps those of the eight before too, which outlasts the time between two of an archive's states.

**Test.** `TestASecondTieGivesNoWordBackThatTheFirstHasTaken`.

**Cost.** A few bytes in each receipt after ties. An archive that is off for more than eight ties can still have such a state, until it takes a new one.
