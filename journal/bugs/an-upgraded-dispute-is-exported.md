# Just after the upgrade of a disputed run, `export` trusts a wrong step

**Fixed.** WRONG

**Found by** three models upgrading `15125bd6` on real processes, while its archive disputed a lone volunteer's weights.

**How it shows.** Until the upgraded archive has replayed and objected again, `export` calls a wrong step "not in doubt". In one run of three it wrote the wrong last step, as `15125bd6` itself did there. That ended within 25 s, with a tiny model.

**Cause.** By reading: that release notes neither what its script has borne out, nor always what it objects to. So its folder does not show how far the doubt goes.

**Tried.** A folder with an objection and no footing was taken to have promised an audit of all before it. That mends the advice. But it failed `TestAStateInDoubtIsExportedOnlyByItsStep`, and the run that wrote the wrong step was made with it. It was undone, and no other way was tried.

**Fix.** A folder in which a script has run and saved is taken to have promised its audits, until the archive is started without one. So it exports nothing that the script has not borne out, whether or not it has noted an objection.
On real processes from `15125bd6`, `009f696a` offered a step that was off by 0.48, and this build offers the last true one.

**Tests.** `TestAnOlderReleasesObjectionReachesBackToItsLastOwnCheckpoint`, `TestAnOlderReleasesScriptIsWaitedForThoughItHasNotedNoObjection`.

**Cost.** If such a folder's last checkpoint was never audited, its export needs `--step`, or one start of the archive.
