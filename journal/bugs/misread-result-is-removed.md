# A result that read wrong at the start was removed

**Fixed.** LOSS

**Found by** a reviewer of [an earlier fix](read-error-deletes-states.md).

**How it showed.** A keeper's result was damaged while its peer was off, or was misread once. It was deleted as soon as the peer had that step's receipt, though no state contained the step.

**Cause.** Other bytes than the receipt's were taken for those of an attempt that did not commit. Of a file from an earlier life that is not known.

**Fix.** Such a file is never served, but stays for as long as a sound result of its step would: in a run with states, until a safe state contains the step.

**Test.** `TestAResultThatReadsWrongAtTheStartStaysWhileNoStateContainsIt`.

**Cost.** The half-made result that a kill leaves also stays that long.

**Attacked** by somebody else, by reading: a result whose length fits no vector, as when it is cut short, was still removed at the start. Unless it is empty,
it now goes to `set-aside/damaged`, where it counts towards `--disk-mb` until a person deletes it (`TestAResultThatIsCutShortIsSetAside`).
