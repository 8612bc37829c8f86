# `export` wrote bytes that it had not checked

**Fixed.** WRONG

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A bit of a state flipped while `export` waited for a coordinator. It gave a wrong model, and no warning.

**Cause.** It checked each file, and later read it again to copy it. With real states minutes pass between the two, and the second read comes from the disk too.

**Fix.** Each chunk that it copies must have the hash that it had in the check. Otherwise it fails, and leaves no file.

**Test.** `TestAStateThatIsDamagedAfterItsCheckIsNotExported`.

**Cost.** It hashes each state twice.
