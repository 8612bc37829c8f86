# One member's claim of a size set what the others kept

**Fixed.** SECURITY

**Found by** a developer, by reading. A test of the core then showed it.

**How it showed.** A member that claimed 256 MiB for the stage's newest state had all peers keep as few as one result and one state, so that returners had to copy. One that claimed a small size had them keep more large files than their disks are sized for.

**Cause.** Whether a stage's state is large was read from the newest on offer, whose size is one key's word.

**Fix.** Each peer is advised by its own newest state that is vouched for. Only one that has none after step 0 goes by the offer.

**Test.** `TestTheSizeThatAnotherKeyClaimsChangesNothingThatAPeerKeeps`.

**Cost.** None.
