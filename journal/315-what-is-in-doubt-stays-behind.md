# What is in doubt stays behind

## The problem

`publish` leaked in ten ways, each shown in a volunteer's folder. Four were our reading of git's rules, and two were secrets that a search missed.
It sent everything but what a list named, and the list had already grown once.

## Asking git

| Way | Result |
| --- | --- |
| Mend go-git's matcher, and read more files | Not built. It leaves `includeIf`, worktrees and whatever git adds next. |
| `git check-ignore` for each file | In an ignored folder, such as the README's, it names every file by the folder's rule, and hides the others. |
| A copy of the ignore files in a scratch tree | Not built. A relative `core.excludesFile` would be missed. |
| **`git ls-files --others`, with an empty index** | Chosen. Patterns on the command line beat all files, so `!/out/` lets just the named folder back in. |

That does not enter an inner clone, so git is asked again there, and `check-ignore` adds the outer rules. A folder in no repository gets an empty one.
The answer is a list of what may go, so a failure sends nothing. In 120 drawn trees it agrees with `check-ignore` on every file, but for what an inner clone leaves out besides.

A rule such as `out/**` or `*` names each file and not only the folder. It now holds, and `publish` says how to let files back in. The two cannot be told from an allow-list.

## Files that cannot be searched

Knowing archives by their ending or first bytes is one more list. Judging by entropy takes float32 tables for archives. So only text goes unnamed.
Leaving a tokenizer out in silence would fail on every volunteer, so a file whose name the code mentions is refused until the organiser chooses.
A mention does not count as naming it, as a Makefile may mention `run.tar.gz`. Text can still hide anything in base64.
