# A second archive exported what the first had contradicted

**Fixed.** WRONG

**Found by** two models testing from outside.

**How it showed.** The run paused for the objection, and `export` from an archive that only stores wrote the wrong step with no warning.

**Cause.** Objections lay only in the objector's folder.

**Fix.** Every archive is advised of one, and an export or a publication asks the coordinator. It stands while its archive makes it, and in any case until the organiser resumes or rewinds.

**Test.** `TestAnExportIsNotPublishedOnceAnotherArchiveDisputesIt`, `TestAnArchiveThatObjectsAuthorsNothingAndOthersAreToldUntilTheOrganiserAnswers`.

**Cost.** None. Before the objection, an archive that only stores does not wait for another's audit.
