# A result that was damaged after the reply was applied

**Fixed.** WRONG

**Found by** earlier tests and readings: the review of `394f3b0` listed it as known.

**How it showed.** Bytes of a result's file were changed between the peer's reply and the trainer's reading. `average` returned them as the step's.

**Cause.** Only the peer checked the file, and before it named it.

**Fix.** A reply has `result_sum`, which the peer takes from the very bytes that pass its check. The Python client adds the file up after it has copied it, and asks again
if the sum differs, so the peer mends the file. Go trainers have `Reply.Holds`. It is a weighted sum, and no hash, so that numpy takes it at the speed of memory.

**Tests.** `test_a_result_that_is_damaged_after_the_reply_is_asked_for_again`. The end-to-end tests check the sum of each result.

**Cost.** One more pass over the result in the trainer (6.7 GB/s here), and a sum in the peer's own. It misses values that change places within 4 KB, and damage that has come and gone again
between the copy and the sum. A state's file has no such sum: there only the sketch would notice.
