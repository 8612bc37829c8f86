# A rewind across a mixture's row brings that row's given-up samples back

**Open.** WRONG

**Found** by a model testing the intake from outside.

**It shows** in a pipeline that is rewound to before the row at which a source begins. All five given-up samples of that source came again, in order, and five untried ones of the other were passed over. The model has no sample twice, and the count in `history` is right. But a batch that caused a spike may cause it again.

**Cause.** A gap delays the rows, and so is skipped by the weights of the earlier row.

**A fix** needs each source's own count of skipped samples, kept at the rewind. Computing that from the rows would bar the organiser from changing those over the given-up span: [entry 1041](../1041-the-ledger-counts-the-data.md). It was not built.

**Test.** `test_a_rewind_across_a_row_passes_over_what_it_has_given_up` is marked.
