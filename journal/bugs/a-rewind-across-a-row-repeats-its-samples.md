# A rewind across a mixture's row brought that row's given-up samples back

**Fixed.** WRONG

**Found** by a model testing the intake from outside.

**It showed** in a pipeline that is rewound to before the row at which a source begins. All five given-up samples of that source came again, in order, and five untried ones of the other were passed over. The model has no sample twice, and the count in `history` is right. But a batch that caused a spike may cause it again.

**Cause.** A gap delayed the rows, and so was skipped by the weights of the earlier row.

**Fix.** [Each source skips what was tried of it](../1170-each-source-skips-its-own.md), by the rows of the edition that read it.

**Tests.** `test_a_rewind_across_a_row_passes_over_what_it_has_given_up`, `test_each_source_is_read_in_order_through_drawn_rewinds_and_editions`, `test_a_row_may_change_after_a_rewind_across_it`.

**Cost.** A few bytes for each gap, and gaps merge less often.
