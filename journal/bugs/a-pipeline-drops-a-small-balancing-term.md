# A pipeline dropped a small balancing term

**Fixed.** WRONG ANSWER

**Found by** a model holding the ready trainer against one plain process.

**How it showed.** A Mixtral with one expert for each token and a term of 1e-5 was cut into stages, and trained without the term. After six steps its routers were off by 100% of their way.

**Cause.** The cut compared whole losses, to 1e-5 of their size.

**Fix.** A model whose output has a further loss is also run on a sample with no labels. Whatever its loss is then is that term alone, however small, and the model is refused as one with a large term is.

**Test.** `test_so_is_one_whose_balancing_term_is_lost_in_the_rounding_but_not_one_that_only_reports_it`.

**Cost.** A running pipeline of such a model stops at the upgrade. It must be exported, and begun anew with a coefficient of 0.
