# A trainer that checks no `result_sum` can read a damaged result

**Fixed.** WRONG

**Found by** a model reading [the project's records](result-damaged-while-read.md).

**How it shows.** The disk changes a result after the peer's reply, and a trainer of the local API, or one in Go that does not call `Holds`, takes it for the average. The Python client checks.

**Cause.** The reply named a file on disk, which the trainer read after the peer's last check.

**Fix.** [A trainer that does not say that it checks gets a sealed copy in memory](../581-checked-bytes.md), or is refused where it could not open one. States and first weights have a sum too.

**Tests.** `test_no_disk_can_change_the_result_of_a_trainer_that_checks_no_sum`, and the three after it.

**Cost.** For such a trainer, a copy: about 0.3 s for 650 MB.
