# `init` overwrote the organiser's weights

**Fixed.** LOSS

**Found by** a reviewer of [an earlier fix](foreign-files-deleted.md).

**How it showed.** `init --dir . --weights X` replaced any `first-weights.safetensors` that the folder had. If that was X itself, it lost its metadata. If the copy failed, the message said to delete the folder.

**Cause.** The folder was taken to be new.

**Fix.** A file with the same weights is used as it is. With any other, `init` refuses before it writes anything.

**Test.** `TestInitOverwritesNoWeights`.

**Cost.** None.
