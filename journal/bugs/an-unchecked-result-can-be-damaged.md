# A trainer that checks no `result_sum` can read a damaged result

**Open.** WRONG

**Found by** a model reading [the project's records](result-damaged-while-read.md).

**How it shows.** The disk changes a result after the peer's reply, and a trainer of the local API, or one in Go that does not call `Holds`, takes it for the average. The Python client checks.

**Why no fix exists.** The documented reply names a file, which the trainer reads after the connection has ended, and which may be its own `output`. Every check of the peer's comes before that reading, so damage can follow the last. Only the reader sees the bytes that it got.
To refuse a trainer that does not show its own sum would end every documented program, and come after it had used the values.

**Tried.** A sealed file in the peer's memory is safe from the disk. Its only name is under `/proc`, which a reader in another container could not open, and which ends with the peer. To write plain results to `output` too would give that field another meaning, and a documented trainer need not name one.

**Test.** `test_a_trainer_that_checks_no_sum_reads_no_damaged_result` is expected to fail.
