# With several trainers, a coded result did not reach `output`

**Fixed.** WRONG

**Found by** a model reading the code.

**How it showed.** A trainer of the local API named its input as `output`, and read the average there. Beside a second GPU's trainer, it read its own gradient. One that opens the reply's `result`, as the Python client does, was right.

**Cause.** The result was decoded into the machine's one vector, and the reply named that.

**Fix.** It is copied into each trainer's `output`, and the reply names that, as a peer's does.

**Test.** `test_each_gpu_finds_a_coded_result_in_its_own_output`.

**Cost.** In a coded run, one more copy in memory for each trainer and step, all side by side. Its time was not measured.
