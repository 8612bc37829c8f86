# The doctor ignored the speed limits and `bind`

**Fixed.** PROMISE

**How it showed.** With a volunteer's file that said 2 Mbit/s and named an address, `doctor` moved 154 MB at 206 Mbit/s, from another address.

**Found by** a model testing the operator's tools from outside.

**Cause.** Those flags were the peer's alone, and a file may have other commands' flags.

**Fix.** The doctor and the peer share them, and one function that reads them. The coordinator pours its filler at the volunteer's limit.

**Test.** `TestTheDoctorKeepsToTheVolunteersLimits`.
