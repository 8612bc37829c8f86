# The README's model to its export, and the old proofs of waits

Since the sandbox and the new step came, nobody had seen the README's model export, and the outside proofs of waits had no result.

## The README's model

It ran once at `9e3d21fb`, from a fresh `pip install`, at a load of 20 to 80. The ports were others, and the second volunteer had `--accept-code` in place of a typed yes.
Its folder was a memory disk, so no figure here times a real one. A `--dir` in `/dev/shm` itself is refused by the sandbox's check, as the code may use that.

All ten steps committed, with no warning in any log. The export was there four minutes after `publish`, and about a minute after the last step. The archive's held-out loss was 3.577.
`from_pretrained` loaded it and its tokenizer with no key missing or left over, and its head still tied. All 272 tensors had moved. On a page of the manual its loss is 3.58, and the base model's 3.81.

| At the end, which was the peak | GB |
| --- | --- |
| The README's own `.venv`, and the hub's model | 6.8 |
| Each of two volunteers: packages 6.4, averages 2.7, state 1.1 | 10.2 |
| The archive: packages 6.4, steps 5.4, checkpoints 2.2, export 0.5 | 14.5 |
| The tokens and the coordinator, with the rest | 0.6 |
| **In all**, without pip's and uv's caches in the home folder | **42** |

The four installations are 26 GB of that, nearly all PyTorch and its CUDA libraries.

| To share them | |
| --- | --- |
| `--own-python .venv/bin/python`, for the volunteers and the archive | It exists, and would save 19 GB. But the example would no longer show what a stranger's machine does. |
| One cache of uv's for all, with hard links | A confined installation could then change the packages of another run, or the archive's, which is not confined. |
| One environment for each user and set of requirements, which scripts only read | All three had the same name, a digest. But a package's build writes there, so only one made wholly of wheels could be shared. That needs a lock, and a rule for deleting. Not built. |

## The fourteen waits

None shows a hang. Seven pass as they are, and the others with these changes to a copy.

| Proof | Why it seemed stuck, or failed | The copy |
| --- | --- | --- |
| A pause aborts a lagging stage's steps | Its hand-ins name no `stage`, and it ignores the refusals. So each of 58 later steps waits 5 s for `wrong_step`. | names it |
| A rewind behind the receipts hangs | It needs 4,130 steps first, and prints nothing meanwhile. It passes in 193 s. | is not needed |
| Own scripts wait after a publish | `publish` keeps them out now. | gives `--own-scripts` |
| A published Go trainer | It writes beside its folder, which the sandbox refuses. | writes in it |
| An upgraded Python | Its pattern also finds the note `env-*.python`. | finds folders only |
| Code that cannot install, a trial's own code, a slow backup | Their one script dials `peer.sock` without seeing whether that is a plain file, and writes beside its folder. Only the first was seen to fail. | reads the file, and writes in the folder |

The released manual has that plain file, but only for folders that cannot hold a socket, so a client that ignored it worked nearly everywhere. In the sandbox it always meets one, and is told "Connection refused".
The manual and the changelog now say so. A symbolic link, on disks that have them, should spare such clients; it was not tried.

## A late answer

[The gatehouse could lose a peer's last reply](bugs/a-late-answer-loses-its-reply-in-the-sandbox.md).
**Wrong guess:** that freezing a trainer would show it. Before the fix, 17 freezes of 3 to 7 s in a real sandboxed pipeline lost no reply. With short tasks the gatehouse has passed it on by then, unless it is starved itself.
