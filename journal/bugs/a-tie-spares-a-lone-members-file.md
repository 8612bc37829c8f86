# A lone member's wrong file was written amid its tie with the archive

**Fixed.** WRONG

**Found by** the simulator: `archive --target` 801015600.

**How it showed.** A lone member slipped, and could not replay amid its microbatches. Its file was agreed as `once`, and waited for its copies. The next step then tied it with the archive, and the file was written all the same.

**Cause.** Only the draw asked whether a key may be believed alone.

**Fix.** That is asked at every tick until the record is written.

**Test.** `TestATieKeepsOutALoneMembersFileThatWasAlreadyAgreed`.

**Cost.** None.
