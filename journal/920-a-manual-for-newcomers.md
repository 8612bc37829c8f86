# A manual for newcomers

## The problem

At `3076dd0d` the README had 992 words and the manual 30,100. [The last shortening](269-waits-repairs-and-moves.md) had kept nearly every fact, and packed the sentences instead. Each fix since had added its own clause.
So the pages listed exceptions, and seldom said what they were exceptions to. Nothing led from an installation to a public run, and nothing showed a step.

## The options

| Option | Verdict |
| --- | --- |
| Pack the sentences further. | That is what made the pages cryptic. |
| Keep every fact, in full sentences. | It would pass 40,000 words, by a guess from the first pages, and bury what a reader needs. |
| Say the idea, the commands and the limits that a user can act on, and move the rest. | Chosen. |

A fact stayed if a program relies on it, or if a user must know it before something goes wrong. It moved to [the fine print](lists/fine-print.md) if it is a threshold that nobody can tune, or a case in which the error message or `status` already says what to do.
Flags that only needed listing are left to `--help`, the steps of the power-cut test went to that script, and the changelog lost its list of single fixes, which [the bugs' index](bugs/README.md) has.

## The guide

[The guide to a public run](../docs/public-run.md) has one set of commands, which rehearse a production run at a loopback address, and says after each what differs in public. Commands for real machines could not be tried by a reader who has one.
Its model is a tiny Llama from scratch, and its volunteers share one Python: the README's example [takes 42 GB](840-the-real-model-and-the-old-waits.md), of which 26 are copies of torch.

Its commands were cut from the page and run as they stand, but for the ports: on `3076dd0d`, and again on `3053e163`. Each time the export loaded. The packages were already installed, so the first section was not run, and neither were the steps for real machines.
A second model followed it too, and stumbled only at the end: `status` calls a finished run's volunteers silent, and the last scheduled export comes a minute later. The page now says both.

Trying the service's user with the ready trainer found that `publish` needs uv, which a bare binary lacks. [Operating a run](../docs/operating.md#install) now has root publish from the Python environment.
In one of my three rehearsals, `status` named an honest volunteer a suspect, for gradients "far larger than the others'", while `peers` gave its size as 1.11. That was on `3076dd0d`, without overlap, and was not traced.

## The last whole audit

This stood in the manual, and is history now.

The whole audit last ran on **15e1788d**, with disks in memory, on one busy machine of 32 cores. **Six of its 100 records failed.**
Among honest peers no average or state was wrong, and no receipt was lost. `scripts/test` runs nine of its short swarms.
Twelve swarms with pipelines have [since run with the new step](670-judging-the-new-step.md#the-audit).

### What failed

| Swarm | What |
| --- | --- |
| `guests-apart` | [One step found no peer that could aggregate](bugs/a-mover-cannot-own-for-its-new-stage.md). |
| `resting` | [A joiner was not in after 60 s](bugs/fast-joiners-trail-three-slow-members.md). |
| `spares` | [A round took 9.1 s](bugs/rounds-end-late-without-a-fault.md), with a deadline of 6. |
| `guests`, `drafts-guests`, `pipeline` | [The audit's own faults](bugs/the-audit-misses-a-move-and-a-blackout.md), which are mended. |

The first and third are open. The second has not been seen with the new step.

### Not checked

- **Real PyTorch.** The trainers were stand-ins with exact arithmetic.
- **Scale.** No swarm had over 20 peers at once, no vector over 2.4 MB, and no state over 0.4 MB.
- **Deadlines on a quiet machine.** These runs cannot tell a late round from a starved one.
- Storms with overlap, `--noise` or editions. The plurality that fixes an edition's settings after 30 minutes.
- Installing published code's packages, several GPUs, containers, scheduled exports, several archives, `rollback --accept` and upgrades.
- The guard's rules on direction and activations, keys that lie together, and attacks on the peers' protocol. Nothing was fuzzed.
- Clocks, the coding's bias, most verdicts of `status`, the guides, and real routers.
