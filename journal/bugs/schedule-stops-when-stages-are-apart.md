# The schedule stopped exporting once stages were apart

**Fixed.** PROMISE

**Found by** a model testing archives from outside.

**How it showed.** With two stages at steps 445 and 201, its newest export was of step 16.

**Cause.** It looked again only when the last step that all stages share had changed.

**Fix.** Unless they are a pipeline, any stage's new checkpoint is news.

**Test.** `TestStagesThatAreApartStillMakeProgressUnlessTheyAreAPipeline`.

**Cost.** None.
