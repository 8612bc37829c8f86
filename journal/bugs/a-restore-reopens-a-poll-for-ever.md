# A restore reopens a poll, in which accepted trainers never vote

**Open.** HANG

**Found by** a model testing editions from outside.

**How it shows.** A backup has a published edition, but not yet its settings. After the restore, `status` says `stalled`, with no word from trainers that run that edition.

**Cause.** Their peers have admitted them to it, and so do not ask for the recipe again.

**Not tried yet.** Have the schedule say that the settings are awaited. It has no test yet.
