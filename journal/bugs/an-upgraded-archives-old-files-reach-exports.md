# An upgraded archive's old `model-files` reach other editions' exports

**Fixed.** WRONG

**How it showed.** After an upgrade from `15125bd6`, and until the archive's script had started once, an older edition's step was exported with the newest `config.json`. Later, a file that only edition 2 had went with editions 1, 3 and 4. Each was seen once.

**Found by** a model testing exports from outside.

**Cause.** That release's script wrote into `model-files`, which is also where a person puts files for every edition. Nothing tells the two apart.

**Fix.** A folder without `edition-files` is an older release's. If a script has run there, its `model-files` go only with the newest edition that its receipts name.
`export` works that out by reading. The archive writes it into `model-files.edition` at its first start, before the run goes on.
At first that refused the exports of a trainer of one's own, whose states name no edition. The label now holds only for the wrappers' states.
To move the files was not built: `export` must not write, and a person's own files among them would be lost once the script had listed its own.

**Tests.** `TestAnUpgradedArchiveGivesNoOlderEditionTheNewestFiles`, `TestOnlyAnOlderScriptsFilesAreKeptToTheirEdition`.

**Cost.** Whoever filled that folder by hand beside a script deletes the label, or another edition's export is refused. The old release kept no record of which script wrote last, so the files are believed for that one edition, as they were then. That includes any file which only an earlier edition's script had left there.
