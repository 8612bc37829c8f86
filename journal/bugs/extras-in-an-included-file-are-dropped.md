# Extras in a `-r` file were not pinned

**Fixed.** PROMISE

**Found by** a model testing `publish` from outside. Volunteers had no torch.

**Cause.** Only the top file was read for `swarmweave[...]`.

**Fix.** Included files are followed.

**Test.** `TestExtrasAreFoundInIncludedFiles`.
