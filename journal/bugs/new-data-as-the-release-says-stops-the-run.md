# A new URL for the data stopped every trainer

**Fixed.** HANG

**How it showed.** After `data` was edited and published, as the released page says, each trainer failed at its start.

**Found by** a model testing `publish` and `volunteer` from outside.

**Cause.** `init` had added `data_sha256`, which went on naming the old data.

**Fix.** `init` writes `pinned_data`, which holds only for the URL that it saw. A `data_sha256` is always the organiser's own, and always holds.

**Test.** `test_the_pin_of_init_gives_way_to_a_new_url_or_a_given_digest`.

**Cost.** As in the release (W62), a later URL without `data_sha256` is taken as the edition's first trainer finds it. Data replaced at the first URL needs `data_sha256`, and `publish` does not check that.
