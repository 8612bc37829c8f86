# `status` said that an archive had replaced damaged files which it still lacked

**Fixed.** WRONG

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** A result in the archive was damaged, and no peer had it. `status` said "It has replaced what it needs", and to delete `set-aside/damaged`. So it did when the file was on the way to the last backup, which could then not be restored in full.

**Cause.** Only a damaged state that was newer than the export's counted as a lack.

**Fix.** The archive also reports a damaged result that its copy cannot pass, and that it has no way to the last backup's step. `status` then says to keep that folder, and to start the peers or to make a new backup.
The wrong answer was the whole bug: the archive already fetches such a file if any peer has it.

**Test.** `TestAnArchiveSaysWhatDamageHasCostIt`.

**Cost.** Protocol: two fields of the archive's report.
