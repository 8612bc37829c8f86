# A padded message cut joiners and the archive off, and eight ended every term

**Fixed.** HANG, SECURITY

**Found by** the review of `394f3b0`.

**How it showed.** A key reported the stage's true snapshot with 1 MB in an unknown field. Joiners and the archive repeated it, and their own reports were then refused for good. Padded sketches made receipts too large to store.

**Cause.** Protobuf keeps the fields that it does not know, and members' messages were passed on as they came.

**Fix.** `transport/door` rebuilds every message from its descriptor. Unknown fields are left out. Lists and texts are cut to a length, floats must be finite and (but for a few) not negative,
a snapshot needs a digest of 32 bytes, and a sketch must pass `drift.Check`. A field that is added later passes within wide defaults. A report is heard without its excess; any other request is refused.
Two things pass unchanged: a schedule, whose seal is checked next, and the weights and norms for which the conductor drops a member.

**Tests.** outside: `TestPaddingReachesNobodyElse`; door: `TestWhatBreaksARuleEndsAtTheDoor`, `TestEveryFieldOfEveryRequestGetsThrough`, `FuzzRebuild`.

**Cost.** A coordinator no longer relays fields that only a newer release knows.

**Attacked** by somebody else: [a NaN or negative norm](nan-norm-in-schedules.md) was still passed on.
