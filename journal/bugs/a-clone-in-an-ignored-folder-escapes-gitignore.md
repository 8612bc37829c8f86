# A clone in an ignored folder escaped the project's rules

**Fixed.** LEAK

**How it showed.** With `/out/` and `local.yaml` ignored, `publish out/job` sent `lib/local.yaml` if `lib` was a clone.

**Found by** a model testing `publish` and `volunteer` from outside.

**Cause.** `git check-ignore` names all below an ignored folder, so its answer for such a clone was dropped. The property test excused that case.

**Fix.** The listing that judges all other files judges a clone's too. Entries in a scratch index make git look inside.

**Test.** `TestOtherRulesHoldInAFolderThatIsIgnoredWhole`, and `TestWhatIsSentIsWhatGitDoesNotIgnore` without the excuse.
