# An owner that reports no progress stops a stage of three, and nobody is named

**Fixed.** MINOR

**Found by** a tester of security.

**How it showed.** With a deadline of 2 s, one owner of three reported a wrong epoch, or no progress. Most steps aborted at their hard end.
The receipt and `status` blamed links and free space. The threat model concedes that an owner can stop its stage, but says that the receipt names a peer.

**Cause.** The commit needs that member's disk. The round would drop it for that, but often the hard end comes first. The abort did not say whom it had waited for.

**Fix.** If some members had the result on disk at the hard end, but too few, the abort names the others.

**Tests.** `TestAnAbortForLackOfDisksNamesWhoHasNotKeptTheResult`.

**Cost.** None. The steps still abort until that peer is revoked. With no progress reported, they did so at a deadline of 10 s too.

**What failed.** Nothing. To drop it sooner was not tried: a sound owner whose reports are held up looks the same.
