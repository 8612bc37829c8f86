# A few keys can choose or lose a stage's weights

**Open.** LEAK

**Found by** a model reading [the project's records](../../docs/threat-model.md) (K54 to K56, K58).

**How it shows.** Without a computing archive, a lone member or two drawn keys write any checkpoint. Any author can shift one a little, and the first key sets the recipe. Three that lie about their disks lose a result.

**Not tried yet.** Demand an archive that runs the script, which would stop documented runs without one.

**Test.** `TestTwoKeysInLeagueWriteNoCheckpointAgainstFourSoundOnes` is expected to fail.
