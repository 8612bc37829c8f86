# A server could replace the shards along with their index

**Fixed.** WRONG

**How it showed.** By reading (W62): `data_sha256` was unset by default. The first trainer of each edition took whatever index the server gave.

**Found by** a model reading the documents.

**Cause.** Nothing noted which data `init` had seen.

**Fix.** For data at a URL, `init` adds `pinned_data` to the settings file, which is what gets published.

**Test.** `test_init_pins_data_that_a_server_could_replace`.

**Cost.** Other data at that URL needs `data_sha256`. [A later URL is pinned only by that setting](new-data-as-the-release-says-stops-the-run.md).
