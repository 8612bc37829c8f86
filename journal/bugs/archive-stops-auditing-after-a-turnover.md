# The results that were held back for an archive left with their volunteers

**Fixed.** PROMISE

**Found by** a model testing the model's state from outside.

**How it showed.** The archive missed 91 steps while the volunteers were replaced one by one, and then had to trust their checkpoint.

**Cause.** New custodians fetched only from the floor on, and leavers did not wait for older results.

**Fix.** Custodians, the archive among them, fetch what is held back, and a leaver asks [the proof](../300-a-copy-goes-only-once-it-is-replaced.md) for that too.

**Test.** `TestACustodianFetchesTheResultsThatAreHeldBack`, `TestALeaverStaysUntilOthersHaveTheResultsThatAreHeldBackForAnArchive`.

**Cost.** While a computing archive is away, a new custodian downloads up to 2 GiB more.
