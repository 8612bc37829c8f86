# Why volunteers fail

## The problem

Four volunteers crashed 22 times while `status` said that it waited for a trainer. A peer and its trainer come and go together, and an installation fails before any peer runs, so the conductor never heard of them.

## The choice

A field in the peer's `Hello` would miss failed installations, and would put strangers' text through the conductor. So the `volunteer` command itself calls every coordinator, with the peer's key: at each failure, when it counts again, and every five minutes while its peer runs. Coordinators keep the last report of each key in memory. The ledger would outlast a restart, but hundreds of crashing volunteers would then write to Raft, and they repeat themselves within five minutes anyway.

An exit status says nothing, and a script's last line may be anything, such as a secret or a warning at exit. So only a line that begins like an error is sent, with up to three indented ones after it, and only if it is among the last 40. A crash without one is reported by its status alone.

Replacing the home folder is not enough: under WSL the Windows home has the owner's name too, and data may lie under any folder. So every path keeps only its last name, and every URL only its host. A folder with spaces in its name outside a home can still leave some words, and an error can quote whatever the code put into it.

Errors that differ only in figures are one group, as each "out of memory" names other sizes. They do not change the verdict, or any one volunteer could.
