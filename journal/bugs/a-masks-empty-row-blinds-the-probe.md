# A mask's empty row blinded the probe

**Fixed.** WRONG

**Found by** a model testing the reworked probe from outside.

**How it showed.** One sample had no image. A trainer with a quarter of the image branch's gradient counted unwarned.

**Cause.** A mask's uniform row was taken for one without padding, and copied to all rows. So the branch had no gradient in the question.

**Fix.** Rows that seem padded on the left are turned round, so each keeps as many marked places as it had.

**Test.** `test_a_masks_empty_row_hides_no_branch`.

**Cost.** Padded places under such a mask [are judged again](derived-padding-outvotes-an-honest-kernel.md).
