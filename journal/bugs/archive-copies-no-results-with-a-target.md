# With a target, the archive copied no result

**Fixed.** LOSS

**Found by** the review of `394f3b0`.

**How it showed.** In a run with a target the archive had only whole states, so it was up to 15 steps behind, and a stage that lost its volunteers gave those up.

**Cause.** A quantized result has other chunks than a plain one. The archive laid every file out plainly, and threw each chunk away for its length.

**Fix.** The archive's name for a result carries its bits, in memory and on disk. `vector.LayoutOfBytes` is the one place that cuts a file into chunks by its size and bits.

**Test.** `TestAnArchiveCopiesQuantizedResultsAndServesThemAfterARestart`.

**Cost.** Format: such a file's name has `Nbit-` before its last number. Older names are read as before.

**Attacked** by somebody else: the fix was read for kills, full disks and older folders, and its first proof passes.
