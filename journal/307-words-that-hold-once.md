# Words that hold once

`--force` was the only way out of two ordinary waits, pardoned whatever peers had seen, and [stayed in a service's variables](bugs/force-holds-at-every-start.md).
A lone coordinator [went on after a reboot](bugs/lone-old-disk-carries-on.md) if its disk looked under a minute old.

## Options

Only those that were chosen were built.

- **Take `--force` from no variable.** That breaks the guide's way to force a service, and a unit's command line is as lasting. So a file notes its use, until a start without it.
- **Let `--force` pardon only what the ledger already knows that it lacks.** Forcing an old disk would then take three starts. So it keeps its meaning, and the waits advise `--up-to-date`, which listens for 10 s and pardons no witness.
- **Have `restore` always need `--yes`.** That breaks the documented command, in the very case in which it is right. So it is refused only while the run answers.
- **Ask for the organiser's word after every reboot.** Nobody can know, so the word would be a habit. A lone coordinator whose memory does not prove its disk waits for over half of each stage's voters.
  A ledger that was just restored needs none, as the restore is such a word.

Only a memo with a plan counts as proof. One that is written while the coordinator waits, as when it answers an export, would let a second start pass.

## Cost

After a reboot, a stage of one or two needs all its trainers back, or `--up-to-date`. Where there is no `/dev/shm`, as on macOS and Windows, that holds for every restart.
Seven end-to-end tests restarted a coordinator that had no memory while half of its peers were away. They now have that memory, or give the word.
