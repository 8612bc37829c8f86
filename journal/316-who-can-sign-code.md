# Who can sign code

The run's key signs code for every volunteer's machine (K64). It was in each coordinator's folder, in every backup, and in the archive's token.
The archive is the worst place: it listens to all volunteers, and runs the published code with its packages.

## The archive

It used the key only to sign its own certificate.

| Way | Why, or why not |
| --- | --- |
| A token with a finished key and certificate | Two archives, or one with a new disk, would have one ID. |
| A second authority, for archives | Every party would have to check a chain. |
| **A ticket that enrols only archives** | Chosen: `invite --archive`. A new archive needs a coordinator for its first start. |

Only the last was built. The run's token still works there, as the released README gives it. The ticket has no limits, and cannot be withdrawn.

## Backups

A restore makes a coordinator, which signs certificates, so a backup needs the run's key. A second key for code would have to be pinned by invites, as the first could otherwise name a new one.
That cannot reach the volunteers of an existing run, and a restored run could not correct its code unless that key had a backup too. It was not built: backups stay as secret as the token.
