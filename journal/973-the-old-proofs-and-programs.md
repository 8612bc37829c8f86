# The old proofs, and the old programs

The 133 outside proofs were written for `009f696a` or before. Each ran once with its trigger and once without, on the code of `427f980a` but for a few commits of others, at a load of 100 to 300.

**104 pass as they are, 2 more once they are given the older binary or the newer Python that they ask for, 25 with another set-up, and 2 do not pass.** The older sets' controls ran on the adapted copies.

| What outdated the set-up | The changelog's step | Proofs |
| --- | --- | --- |
| The guard needs each gradient's loss | `step(loss=loss)` | `guard-keeps-cutting`, `guard-suspends`, `guard-changes`, `the-wildest-gradient`, `failed-rewind`, `a-blow-up`, `global-batch-after-an-abort`, `nan-batch`, `scaler-never-leaves` |
| Published code writes beside its folder, which the sandbox refuses | `--allow-write`. The copies write in it. | `a-published-go-trainer`, `code-that-cannot-install`, `a-trial-refuses-its-own-code`, `a-slow-backup`, `old-code-fills-the-disks` |
| It reads a folder of the organiser's | `--allow` | `changed-model`, `other-tokenizers-data`, `new-data-begins` |
| A restore gives steps up | `--yes` | `damaged-record`, and also `backup-before-an-upgrade` and the control of `a-trial-refuses-its-own-code` |
| Only published code may train | `--own-scripts` | `own-scripts-wait` |
| A hand-in names its stage | `stage` | `a-pause-aborts-a-lagging-stages-steps` |
| A run at another address than loopback is in production | `--trial` | `a-black-hole` |
| Its pattern also finds a note beside the folder | | `an-upgraded-python` |
| It waits for an early release, which the new step does not have. The copy pauses the peer without that. | | `a-pause-commits-a-split-step` |
| It froze a stage's only peer 23 times within its own 280 s. Each now aborts the step, and the copy has 470 s. | | `a-rings-split` |

`noise-drops-a-safe-member` shows [what no design can end](585-a-safe-member-and-the-noise.md). `socks-proxy` waits for an error that no longer comes, in its control too, and did so on `009f696a`.
Two controls ran out of time in their set-up, at a load of 160 and of 300, and passed when they were run again: `leavers-do-not-wait-for-a-reading-archive` and `model-that-sees-ahead`.

**The black hole cannot pass unchanged.** Its `init` names no number of coordinators, and its first volunteer then trains alone. Those are the two things that [production](550-two-machines.md) refuses, and neither is what the proof is about.

## The programs of the released manual

All 443 flags of its 37 commands are still there, and every parameter of the Python package's public calls. In Go, `Client.Onlooker` had gone with no word in the changelog.

| Run as it was written | |
| --- | --- |
| The first run, the PyTorch loop, `plan`, the doctor, and the commands that watch, steer, invite, revoke and back up | Work |
| `lab draw`, `lab sim`, and `lab run` on the old `smoke.yaml` | Work |
| The examples `pipeline`, `data_parallel`, `narrow_boundary` and `ways_in`, with fewer steps | Work |
| The examples `drift` and `optimizers`, and `frameworks` once it comes to accelerate | Need `loss=` |
| `restore`, and `invite` in production | Need `--yes`, and `--person` or `--shared` |

The README's real model, the examples of real size, the Lightning example, and the commands for systemd were not run in their old form.

The README's real model was then run on `cd2740c6`, with its commands unchanged but for the installation, and on a disk in memory. It trained its ten steps in the sandbox, and exported step 10 within a minute. `from_pretrained` loaded that. The folder had 33 GB at the end.
