# A `run.tar.gz` gave every volunteer the run's key

**Fixed.** LEAK

**Found by** a model testing `publish` from outside. The volunteer's copy printed the run's token.

**Cause.** Every file was sent unless a search found a secret, and no search sees into a compressed one.

**Fix.** A file that is no text goes only if it is named. A named zip or gzip file is searched inside too.

**Test.** `TestWhatIsNoTextGoesOnlyIfItIsNamed`.

**Cost.** Binary files that the code needs want `--include`.
