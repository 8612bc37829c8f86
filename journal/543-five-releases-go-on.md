# What five releases have stored goes on

**Problem.** Protocol 10 dropped stored fields, and moved `--target` to another coding. The suite had the folders of three releases, and started each with `--force`, which pardons all that the peers have kept. A real upgrade gives no such word.

**In the suite.** It now has the folders, archive and backup of `15125bd6` and `009f696a` too, and a seventh case for all five: in place, with no word, and then into production. All 35 pass.
Three of the new ones failed at first, as I had guessed that every release's folders need the same commands:

- A ledger of `009f696a` counts on its archive. So where the test deletes that folder, it revokes the key, as `status` tells the organiser to.
- An archive of `15125bd6` has deleted its first results. A script that is added later cannot audit them, and needs `--trust-step`. `009f696a` says the same of that folder.

**Once, with PyTorch.** Each release's own binary and package trained a small network for 10 steps, with AdamW and a scheduler, on three coordinators, two peers and an archive without the script. All were killed.
The new build then trained to step 14, went into production, trained to step 20, and exported.

| From | Lossless: the export against one plain process | `--target`, and no last checkpoint |
| --- | --- | --- |
| The same folders | 5 of 5 equal to the bit | 5 of 5 resumed with the old trainers' very weights, and exported the new trainers' |
| A backup and the archive, with two newcomers | 5 of 5 equal to the bit | 5 of 5 likewise |

After each restore one step aborted, as it waited for the backup's members, who were gone. No pipeline was upgraded, and no edition.
