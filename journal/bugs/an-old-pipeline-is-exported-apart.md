# A pipeline's export could mix steps, if its folder did not say that it was one

**Fixed.** WRONG

**Found by** a reviewer of [that fix](last-step-needs-two.md), by reading.

**How it showed.** `export` took a folder without the file `stages.pipelined` for one of independent stages. No folder of an earlier version has that file, nor a copy that has left it out.
A pipeline's stages were then exported at different steps, on request or by default.

**Fix.** The file says the opposite: steps are mixed only if the folder has `stages.independent`. Without it, `--latest` says how to get it.

**Tests.** `TestAnExportMixesNoStepsOfWhatMayBeAPipeline`, `TestAnArchivesFolderSaysIfItsStagesAreNoPipeline`.

**Cost.** Format: that file. An older folder of independent stages is exported at their last common step until its archive has been started again.
