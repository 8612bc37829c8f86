# A published Go trainer never made a step

**Fixed.** HANG

**Found by** a model testing the connectors from outside.

`Client.CheckRecipe` did not send `SWARMWEAVE_CODE`, so it was taken for a volunteer's own script, which cannot win an edition's poll.

**The fix.** It sends that. `Client` also has `Since`, `Folder` and `Deal`, which the manual had promised.

**Test.** `TestARecipeNamesThePublishedCodeAndADealItsDataset`.

**Cost.** None.
