# The fine print

These are the rarer cases and exact thresholds that [the manual](../../README.md#read-on) leaves out, [so that it can be read](../920-a-manual-for-newcomers.md).
They are in the words of the manual at `3076dd0d`, and held there. Where a later page of the manual differs, it is right.

## Architecture

- A trainer's request goes through a row of phases in `peer/core`. Whatever takes time, such as reading a vector or asking the ledger,
  is an *action* that the core hands to the daemon, which does it without the peer's lock.

## Operating, the archive and exports

- Each person then has one voice, one credit and one ban. A list comes back as CSV for a mail merge, with a `'` before any cell that looks like a formula. **Names are public** on the leaderboard.
- A lone coordinator pauses for a few seconds, and gives no vote until two others have caught up. Only a restore leads back to one. Erase the folders of those that go, but for `first-weights.safetensors`.
- Each coordinator relays up to 200 Mbit/s between peers that cannot reach each other. `coordinator --relay-mbit` changes that, and 0 also ends its help with direct connections. Give all the same, and mind what your provider charges.
- The code can change too. If a volunteer's link is too slow for it to get in, `status` names a deadline that would do.
- A stage with fewer than three working peers commits only what the archive has. If that crashes or fills up, the open step aborts, and the stage then waits with `status` at `stalled`.
  Start it again, bring the stage to three volunteers, or `revoke` the ID that `status` gives, which bars its key for good. Once it is revoked or stopped politely, a stage of two goes on. A stage of one does so only in a trial.
- A script that ends is started again. So is one that makes or answers no call for ten steps and 30 minutes, or 2 if it has stopped saying `alive`. That time then doubles.
- **To move it**, start the new one beside it. Keep the old one and its folder until `status` has no concern about the new, which also copies what your last two backups need. Steps that were given up since, and backups of a release before 0.2.0, stay with the old folder: `status` then asks for a new backup.
- **If it has missed over 1,000 steps or 2 GiB (for a large model, up to 96 steps), or starts late, it goes on from the volunteers' checkpoint**, and so must trust it. `status` and `export` say so, and it keeps its last own checkpoint. Nothing newer is exported until you give `export` a `--step`, or start the archive with the `--trust-step` that they name. To give that word in advance, name a step beyond the run's end. One that has so far run without a script needs none.
- It moves a damaged file to `set-aside/damaged`, and fetches it again. `status` warns until you delete that folder.
- Without `--step` it takes the archive's newest, and writes nothing if:
- a newer file is damaged, or a restore has lost that step;
- the run is paused, stopped or without trainers, and has trained further;
- only one machine has computed it, and the run is in production or another has since differed;
- no coordinator can be asked. `--offline` goes by the archive's folder alone.
- A script's files are kept with their digests, in a folder under `edition-files`, and go only with the steps of that edition. Once one edition has such a folder, no other's steps can be exported without their own: the error names the folder to fill. `model-files` adds what those lack, unchecked. If an older release's script may have filled it, it goes only with the edition that `model-files.edition` names.
- It also takes `--step` to get a checkpoint that any archive disputes, or that this one's script has yet to audit. An archive without a script waits for no audit.
  A step that a restore has lost is refused even with `--step`, once the run has decided its own of that number.
- **At a run's end, keep the archive and the coordinators up** until `sw status` says that an export would be of the last step. If the trainers were killed first, start the archive with the script, and in production one trainer for each stage.
  Stages that pass no microbatches may end at different steps: `--latest` takes each one's newest.
- The last three exports stay in the archive's folder `exports`, without the optimizer (`--keep-exports`, `--export-to`). Of archives that share that folder, one exports at a time. Both commands are optional, and run in the shell with the export's folder in `SWARMWEAVE_EXPORT`.
  The first must leave an `evaluation.json` there, such as `{"loss": 2.5}`, which the page plots. One that fails is tried again, so it must bear repeating.
  They may add files. An export whose own files have changed, even during its upload, is written and published again. The schedule refuses what `export` would, but goes on while no coordinator answers.
  One is ended if its step is given up, or if a newer export waits and it has taken three periods, and 30 minutes at least. That limit then doubles.
  Nothing is published until a coordinator says that it is still the run's, and an older model follows a newer only after the run has gone back.
- Nothing is given up until a holder has read that step's files back. Volunteers then follow by themselves. What is given up moves to `set-aside` in their folders and the archive's, and only a person deletes it.
- If a running trainer has already applied those steps, `rollback --accept` takes its weights instead, which nobody can check. If `status` names files that cannot be read, have that disk checked first.
- Rounds go on meanwhile. Each restart copies the ledger, up to 540 MB. Upgrade the archive next. Volunteers restart in the same `--dir` when they like.

## Publishing

- **Left out** are hidden files, credentials by their usual names, Python environments, runs' folders, and all that git ignores. Git itself is asked, so a folder with a repository or a `.gitignore` needs it installed. A rule such as `/out/` or `out/**` does not hide the folder that you name.
- **Files that are no text**, such as archives, stay behind unless the command, the requirements or `--include` name them. If your code mentions one, you are asked to choose.
- **`--exclude`** leaves out more, by a name, a path, or a pattern with `*` and `**`. One that matches nothing is refused.
- **Refused** are links, and files with a run's secrets, a private key, or a token of Hugging Face, GitHub or AWS, also inside a zip or gzip file. Other secrets are not recognised, so read what `--dry-run` lists.
- **A line that may have a URL's password**, with `://NAME:` and a later `@`, is refused too. If it is only a template, such as `postgres://{user}:{word}@db`, send it with `--include db.py:12`.
- **Flags go before the command.** If your script has a `--dry-run` of its own, put `--` before the command.
- **Requirements** are releases on an index, or wheels in the folder, as `./NAME.whl`. They are pinned from your main index, which stands for PyPI, and from those that published files name. Any other URL is refused. `swarmweave` itself comes from the volunteer's binary.
- `rekey` lists the earlier code, which stays good unless you give `--disown DIGEST`. Afterwards make a backup, and hand out a new invite: until a machine has heard of the change, it trusts the key that its invite names.
- The run halts at the step that the command prints, until the one before has a settled checkpoint. Each trainer then restarts from its own save. If replicas disagree, or a stage has no member of that step left and no other can spare one, `status` says `stalled`, and what ends it.
- A stage resumes once most of the members that it still has start with equal settings. After 30 minutes, a plurality suffices. If none runs the published copy, all must agree, or most after 30 minutes, and one must have started its script anew. They must be over half of the last commit's members. `status` says who has given which settings, and `--recipe-from` ends a tie.
- The tensors, the optimizer's class and groups, a pipeline's `overlap`, and your own `settings` whose names begin with `fixed.` cannot change. A run that 0.2.0 or `init --values` began cannot gain a `global_batch`.
- An archive keeps that step for the last three changes. Without one, the volunteers keep it for the last two, if its checkpoint is settled.

## Watching

- `stalled`: There is no leader, a stage's last round aborted, a stage has no working peer or no reachable state, or a round is at twice its deadline.
- In a pipeline, `status` names each peer that gets no microbatches or has lately had its own taken over, and the cause of each abort. Such peers strain a run only if they are over 5% of it. `receipts` lists every repair.
- `status` and the page group volunteers by GPU, release and last error, even those that fail before they have a place. A coordinator that restarts hears them again within five minutes.
- Speeds and contributions are in the trainers' weights. `init --unit tokens` or `samples` names them, as the ready trainer does.
- The loss is the mean of what trainers gave with `step(loss=...)`. It is bad if its median over 5 steps has jumped by a quarter, and `status` then names the last good step.
  It is also bad if it has not fallen for a quarter of the run. Each edition is judged by itself.
- The loss's curve is the whole run's. Of rounds it remembers 400, and after a restart 24 steps.
- That is one file for any web host, with the loss, the progress and the leaderboard. It has no script, and no addresses, errors or suspects. It names persons, and machines that joined with a shared invite. A mail address loses its domain.
  Credit is kept for each stage's top 20,000, and includes steps that were rolled back. `revoke --and-its-credit` strikes a cheat's.
- The ledger keeps each step's time, loss, weight, learning rate, gradient norm and workers, in 40 bytes, and each held-out loss. Steps that aborted or were given up are left out.
  The rate is that of the optimizer's first group, and the norm is from before clipping. Outside a pipeline the figures are the first stage's, and it is the guard that measures the norm, from step 2 on.
  A restore keeps what its backup had, and `recover` may leave a gap.
- A coordinator is ready once it has caught up and sees a leader, and a peer once it is placed and measured. Each metric, such as `swarmweave_loss`, comes with its description.
- Logs go to standard error, with `--log-format json` as JSON. Unread lines beyond 1 MB are dropped. `--log-level debug` shows every repeat of a line.
- The flags with which `set`, `rewind`, `rollback`, `revoke --person` and `--and-its-credit` change a run must be typed: those commands refuse their variables and keys.
  An unknown or repeated key is an error. In a path, `~/` is your home folder.

## The guard

- It stops slips, but not a subtle attacker. A plain `Peer.average` is not judged, nor is a stage's only member, nor one that has all of a step's microbatches, until it has two alarms.
- A name that is also a person's, or that resembles another machine's, is refused: give an ID from `peers`.
- A gradient of over 5 times its peer's usual size, and twice its usual norm: It counts.: 3 to 10 in a row
- Such a one whose weight times squared norm is over 625 times the stage's median: 25 times the size, at equal weights. Or one that points against the rest, after an alarm or far beyond chance. Or one whose peer has understated its norm.: It is left out as **wild**.: 3 to 10 in a row
- An absurd norm or weight, unless most of the stage has one: It is left out.: 3 to 10 in a row
- Over 20 times the peer's usual weight, with a norm too large for that: It counts.: 3 in a row
- In a pipeline, a weight that makes the stages' totals differ, by over three times the mean for each microbatch whose loss was computed again: The step aborts.: 3 in a row
- Activations of over 5 times the usual size, by the word of two neighbours on one side: Those of over 25 times are refused, or of over 5 once the stage has such an alarm.: 3 in a row
- False averages of the slices that it aggregates: Other peers compute them again.: 3 in a row
- The limits are wider in a run's first steps, and where honest sizes are far apart. A light member's norm may be larger by the root of the weights' ratio.
  A peer's usual size follows it while it makes no leap, up to 5 times the largest that the stage has had. Outside a pipeline, a peer that may have new data starts from that most: a newcomer, or one whose loss is not within a factor of 1.5 of most others'.
- An honest spike beyond these limits is left out too, and the receipt lists it under `dropped`. In a pipeline that aborts the step. Suspensions outlast restarts.
- Nobody is suspended while one other key could have caused most of its alarms, which is often so in a small pipeline. Its alarming gradients are then left out, and `status` names both.
  A peer that is alone in its stage, or has one neighbour, only has its wild activations refused.
- One that most others of its stage contradict stops. Between equal numbers, the older answer's trainers work, and the others wait for a third. The leading coordinator's log names both.
- **The run pauses if the loss keeps rising** beside a suspect of more than zeros or weight, or while one peer outweighs all others of a pipeline's stage. That takes three rises of 5% or more, four steps apart, which no member's gain makes up for. If a client of your own tells no loss, the norms stand in, and must grow 5 times.

## Recovery

- Forcing an out-of-date ledger loses steps. To **vouch** for it is to start it once with `SWARMWEAVE_UP_TO_DATE=true`: it then waits for nobody who is gone, but a peer that has seen more still stops it, and a damaged or empty disk does not count.
- Under a new address, `d` for `a`: start `d` with a fresh token, and `sw resize 3 --without a:7300`. For one that is stopped, `sw retire a:7300` does too, but lets it join again.
- Two of three that are damaged wait. Forcing goes on from the sound one.
- A full disk costs only time. A leader that logs `makes no progress` passes the lead on: unless its machine hung, report that as a bug. For `passing the lead on`, check its firewall.
  A coordinator is two processes, so SIGSTOP must go to both.
- A lone coordinator also waits when it may be old. On copied files it waits for all peers of its last plan, and after a reboot or a minute off for over half of each stage's trainers, or of all a pipeline's. Without `/dev/shm`, every restart counts as a reboot.
  Several wait for as many trainers if most were down together, and any has rebooted, been off for a minute or stays away. In production, each also waits for every archive that is not revoked. If those are gone and the folders are the newest, vouch for each. Of several coordinators, move one at a time, and delete what a move leaves behind.
- Replace invites that had a lower `--uses` than the default: they end, as they may be spent. If nobody has enrolled since the backup, `restore --keep-invites` keeps them.
- The run keeps its coordinators' number and its terms, unless you give `--coordinators` or `--production`.
- The archive has a checkpoint for the last backup. Without one, two trainers must bring their own weights of the ledger's last step. Or start a new run from what was set aside.
  A trainer that sends no state must be put on the right weights by hand, and name their history.
- One that cannot recompute, as a result is lost, trains no more. Run `sw rollback`, or keep one side's weights: revoke the other, and run `sw rollback --accept`.
- In production the run pauses if two machines replay the steps that a lone member made in a trial, and find that it computed them on wrong weights. `status` names the step to go back to. `sw resume` alone keeps them.
- If the archive's script still contradicts the volunteers after a replay, the run pauses. `status` names the last step that both sides bore out, and no archive exports a later one unless you give its `--step`.

## Volunteering

- A limit such as `--hours` among its words is refused, unless `--` comes before the command.
- `--name ada`: Is what the organiser sees, and with a shared invite the public. By default it is the host name. A folder keeps its first name, and its first invite's person.
- `--help` has the rest. `swarmweave status`, in the same folder, says what your machine is doing, and gives your tokens and rank over the whole run, up to a minute late. With a personal invite those are of all your machines.
- The limits hold for packages and the script too. Outside the hours nothing is installed, though you are asked at once.
  The speed limits, the cap and `--bind` reach other programs through `HTTP_PROXY` and `HTTPS_PROXY`, and then through any proxy of yours. A program that ignores those variables escapes them. A download may run about a second ahead of its limit.
- None of this is sent before you have accepted the run's code. Your own script's errors are sent too.
- The trainer saves its state in that time, if it can: about 1 GB does. It then comes back by fetching only the steps that it has missed, until those weigh more than a state.
- It overlooks the desktop itself, and from a container sees no other program. This has been tried on the output of `nvidia-smi` alone, with no real game.
- Keep that window open, and Windows awake. WSL has half of the machine's memory, unless `.wslconfig` says more, and others cannot dial it without `networkingMode=mirrored` there and a rule in the firewall.
- On Linux and WSL, the script starts once for each NVIDIA GPU. Their gradients are averaged on the machine, and uploaded once. That takes memory for one more gradient, and if one trainer fails, all restart.
  Each has its number in `SWARMWEAVE_TRAINER_INDEX` and their count in `SWARMWEAVE_TRAINER_COUNT`, and must draw its own samples. Outside a pipeline, a NaN costs only its own trainer's gradient. Several real GPUs have not been tried.
- Choose GPUs with `CUDA_VISIBLE_DEVICES`. Otherwise one with under a quarter of the largest's memory is left out.
- `--monthly-gb` counts both directions, across restarts, from the 1st or from `--billing-day`. The machine leaves with about 5% left, or less than one plain vector, and is back next month.
  At 98% all traffic is cut. Measuring the link before the first step ends within about a second of using 5% of what is left.
- Each `--dir` has its own count. The doctor times the link only if that takes under 5% of what is left.
- A proxy in `HTTPS_PROXY` is used where needed. This was tried against Linux's NAT and emulated ones, but no home router.
- If a provider publishes that port elsewhere, give `--announce HOST:PORT`. `--bind IP` keeps to one of the machine's addresses.
- Beside the trainer, the peer takes up to 1 GB (`--memory-mb`, a target and not a wall) and one core (`--cores`). It borrows up to eight more while it reads or codes a large vector.
- Its folder holds four to seven copies of its stage's weights and optimizer state, and up to 48 averages, or 144 if it is alone in its stage. While an archive's script is away, it keeps more averages: up to 2 GiB, or the size of four more copies. If no volunteer of a stage allows enough, each exits and names the figure.
  `--disk-mb` bounds that, but not about 20 MB of the run's ledger, nor `code`, which has the run's present and coming code, their packages, and the script's cache. Older code is deleted, but not the files that its script wrote. A spinning disk may be too slow.
  In a pipeline it also keeps up to 4 GiB of what it has sent in the open steps, which makes repairs quick. That takes only spare room. With memory to spare and steps of under 15 s, it is deleted before Linux would write it to the disk.
- Damaged files go to `set-aside/damaged`, which you may delete once the run has gone on.
- A script that fails starts again after 1 s. The wait doubles, up to 5 minutes. So does one that makes no call for 30 minutes, or six hours at first, unless it has the only copy of its weights. The peer then stays, and that time doubles too.

## The promises

- **Every round commits or aborts within 1.5 deadlines + 5 s**, not counting time without a leader. That is its *hard end*. In a pipeline, a result then waits for the other stages, off the clock. A repair has a deadline of its own to arrive in. If that no longer fits, [the round is called off](../1130-calling-a-round-off.md), up to three times, and the next has a new hard end.
- A member is late only with its own hand-in or upload. One that others have held up gets that time back, but only 2 s past the deadline if it has yet to deliver one vector, and owes a sound owner. A slow download or a full disk drops nobody.
- A key whose early hand-in has had a step aborted [may not begin the next rounds](../240-who-may-begin-a-round.md). Its peer takes its hand-in only after another's, or after two deadlines, which double with each such abort. Until then it answers `unavailable` once a deadline.
- A joiner gets in, or is told which deadline would do. Finding that out has cost up to four deadlines. If a pipeline's stage has one or two members, the run pauses for its joiner between two steps, for ten deadlines at most.
- Past the deadline, a round waits for parts that must go again, and for copies of the result: 1.5 s for a download, and half a deadline from when it was made, 4 s at least, for the archive. A third disk that only one member can give has until the hard end. The protocol lists each wait.
- A stage that lags skips steps only if others wait to take it over, and all its peers have left or been silent or idle for a deadline. One that waits for more machines skips to the first step in which it has them.
- A link that is too slow for over about 4 s may cost its peer the round. Rough lines or many deaths can do so to a sound peer.
- A peer that missed a commit gets the same bytes, or a later checkpoint, if a holder is reachable. In a run of plain averages, every peer keeps the last 2 results, and three peers keep the last 96, within 2 GiB and a quarter of `--disk-mb`. For `unconfirmed` members they keep up to 1,000, and the newest eight that are owed at any age, within a further eighth of `--disk-mb`, while they have room, and across a restart while they have that receipt.
- A damaged file or a full disk gives no wrong answer. A trainer gets a checked copy in memory, unless it says that it checks the sums itself.
- An archive counts until it says goodbye or is revoked. While it is silent, full or behind, such a stage waits, and `status` says so. Without an archive, no peer with a state rests.
- **A gradient is computed once, so a machine that repeats an error can hand in a wrong one.** The guard catches large ones, but [cannot tell every fault from other data](../562-what-no-guard-can-tell.md). A `Stage` finds that its gradient is reversed [within about 170 microbatches](../660-a-stage-checks-its-gradient.md#what-remains). It and the ready trainer find that it is [bent by more than a margin](../741-a-known-answer.md#what-holds) before they first work, or within 400, if an older or a larger group of trainers differs. Weights that are off by less than the sketches' tolerance pass for another machine's rounding. [Neither can be ruled out](../551-what-no-rule-can-end.md). The PyTorch wrappers make each update twice, and a trainer of your own must too.
- **A stage's only member is believed until a second machine replays its steps**. In a trial it is believed for good, and without an archive its steps are on one disk.
- **`coordinator --force`, and `restore` without `--recover`, give the promises up** for the steps that they lose. A trainer goes on from a step that was decided since only if it names that step's history.

## The ready trainer

- `model`, `revision`: required, `"main"`: A folder, or a name on Hugging Face. For a hub model, `init` adds its commit as a missing `revision`, and saves a `config-*.json` beside the file. With that, volunteers need no hub, even for a gated model. An archive still fetches the tokenizer.
- `optimizer`: `"adamw"`: `"muon"` gives Muon the hidden matrices, and AdamW the rest, stacked experts too. One rate suits both. It needs torch 2.9.
- `embedding_rate`, `head_rate`: `learning_rate`: Rates of their own. From scratch, try 0.03 and 0.006. A tied head goes by `head_rate`. A run cannot gain or lose one.
- `growth`: With `[[1e9, 8], [5e9, 16]]`, a step has 8 microbatches until 1e9 tokens, 16 until 5e9, and then `microbatches`. Steps that aborted or were rewound do not count.
- `tokens`, `warmup_tokens`, `decay_tokens`: Each stands for its setting in steps, at this file's sizes of steps, and the rate then follows the tokens. After a change of those sizes, give steps.
- `stretch`: 1: So many neighbouring samples stay together, and take one request. For a URL, `init` sets up to 16, which leaves a step 32 stretches at least. To change it is to change the seed.
- The loss has what the model adds to its own, such as its routers' balancing term. A pipeline refuses such a model. Its volunteers build only their own stages.
- An export is in float32, whatever the first model's type or quantisation. It is of the class that `AutoModelForCausalLM` gives, which may lack a vision tower.
- `--column` names another key or column. Any other file is refused, and so is a text file that begins like a table, JSON or XML, unless you give its `--format`.
  Bad records are skipped and counted. A file is refused if half of its records, or of its first thousand, are bad.
- Each comes with up to 416 bytes that prove it against `index.json`. One that stays damaged for 30 s ends the trainer, with its shard's name.
  A server's other errors are outlasted for 15 minutes, or 30 s if it has yet to give a sample, and its rate limit for ever. A SOCKS proxy works only under `swarmweave volunteer`.
- A run of one stage takes 128 sources.
- To change a mixture, add a row, and any new source at the end. Each source goes on where it was: a pipeline refuses a row that is in the past, and a data-parallel trainer skips only what it had been dealt, as at any restart. The held-out loss is over all sources' samples.
  Other data in place of one source begins with a whole pass. A pipeline then keeps one order for all that data's epochs.

## PyTorch

- Either way the model is then current: a peer that joins late or restarts catches up by itself. Without a weight, `step` uses the `weight=` that you wrapped with. The guard needs the `loss`.
- `Peer.start` takes any flag of `swarmweave peer`, as in `Peer.start(dir="ben", port=0)` for a second volunteer on one machine. It does not read `SWARMWEAVE_DIR`.
- **Hooks may run more than once for a step.** Keep whatever they carry from step to step in the optimizer's groups or state. An update that depends on anything else that they change is refused. Give `requires_grad=True` to any tensor of over one dimension that they change.
- A hook finds the rate without the organiser's factor. The factor still applies in `weight.mul_(1 - lr * decay)`, if `lr` goes through `+ - * / **` alone.
- A parameter that no member used gets no update. To stop training one in mid-run, have everybody set its `grad` to `None`.
- Sparse embeddings and complex parameters are declined. A gradient with a NaN is left out. A closure is called once, and may return the loss.
- Its `step` needs no argument, and its `state_dict` is in torch's form with only numbers, strings and plain tensors. That excludes torchao's 8-bit classes.
- A save and a load change no later step. The same holds for a scheduler.
- It does not amplify rounding, as SOAP's and Shampoo's eigenvectors and unseeded noise do.
- With `init --weights`, any state that it makes as it is built is constants and copies of the weights.
- To take the organiser's factor, its attributes must allow `copy.deepcopy`.
- So `load_state_dict` cannot change a run's model. The third change in a row is an error.
- With 16-bit weights, `Adam`, `AdamW` and `SGD` are fused or not as the run's first trainer's was, since those kernels round too differently to share a run.
- The wrapper saves whenever a checkpoint needs it, on another thread. `step` waits only for a copy of the weights, so after your last step the model is yours.
  A stage's only trainer also computes the steps since the last checkpoint again, and needs room for one state in `TMPDIR` as it ends.
- A recipe cannot see your own code, such as the loss, so give your own model a `config` for numbers such as `rope_theta`. It may have 50,000 tensors, and the organiser can change it.
- Save a mixture of experts with `save_original_format=False`.
- For DoRA, prompts and trainable tokens, load the real base model first. For PiSSA or a trained prompt encoder, the file must have the whole adapted model.
- `counted` is false if these values were left out, and `None` if the peer's disk has lost that after an interrupted call. `out=tensors` averages in place. `average_async` copies its input, and returns a `Future`.
- Ctrl-C interrupts any call. One of the last trainers waits at its exit until the archive has the last step.
- `Timeout`: nothing came for `timeout_s`, by default an hour. Pauses do not count.

## Pipelines

- For `--activation-bytes`, give `swarmweave.torch.activation_bytes(build(0).module(inputs), codec)` of the largest inputs. An activation of over twice that is refused. If later code may have a finer codec, also give `--uncoded-bytes`, which is the same with no codec. For mixed precision, call `step` under autocast.
  The run's first trainer builds every stage once, one after another, to give the whole recipe.
- If a worker is lost at any moment, others of its stage compute its microbatches again. A step may go without up to half of its microbatches, the same in every stage: receipts count those as `lost_microbatches`.
  A repair takes fewer passes if stages draw no random numbers. With `repeatable=True`, it uses a lost worker's gradient only if its own output is the same to 0.1%, to 2% in 16 bits, or to 10% with overlap. Otherwise the later stages run again.
- `check_gradients=False`, if your model means to reverse, zero or scale a whole stage's gradient, or to compute another one on each trainer. Otherwise that stops the trainer, unless a `torch.autograd.Function` of yours reverses it.
- `cut` divides the layers by cost. It needs the whole model first, which `from_pretrained` only maps. Move or cast the module afterwards.
  A tied head stays tied, in the first stage. Llama, GPT-2, Gemma 2, Bloom and Mixtral are tested. Layers that share weights, change them as RWKV's do, are skipped by LayerDrop, or pass on more than hidden states, are refused.
- `loss(output, labels)` returns a mean, or a mean and its weight. A microbatch with a weight of 0 adds nothing, and one whose loss is not finite, or that has a NaN between stages, is left out after two tries, with a warning.
  **Pass the whole model as `Part(..., model=model)`**, which names the tensors for an export. Without it, a cut through a copied model's tied weights can go unseen. A loss may use no weight outside its stage but a frozen teacher's, and that only if `model` is given and lacks it.
- A float bias with an attention mask added travels exactly, in its own type, so give it to `activation_bytes` too. So does a tensor whose name has `mask`, `alibi`, `position_bias` or `attention_bias` in it.
- Every trained weight must be the module's, and be read from there.
- An abort costs the next step's work too. Repairing an eighth of all microbatches cost [1 to 2% of the loss](../661-a-stage-that-repairs.md#with-overlap).
- To repeat a run in one process you need its averages, or each replica's `Work.base` and `guessed_from`.

## Frameworks

- With your own collator, a dataset of whole batches, or a hook for a batch's transfer, say how to count: `Callback(peer, samples=lambda batch: len(batch["labels"]))`.
- With `persistent_workers`, or a loader's own `generator`, a restart reads the earlier epochs too. For long data, a dealt dataset restarts faster.
- A loader's `state_dict` is not loaded. Several loaders have one place if any is a stream.
- To keep no place, give `TrainingArguments` `ignore_data_skip=True`, or `Callback` `dataset_name=None`. Do so for a stream that never repeats itself, one that Lightning should restore from its `state_dict`, or a `training_step` that takes `dataloader_iter`.
- Lightning's `current_epoch` and batch index follow the place, so `max_epochs` counts this trainer's passes over all its restarts.
- A machine's only trainer has the place of its trainer 0.
- `local_steps`, of which `max_steps` must be a multiple. It excludes `global_batch`. `outer` makes the outer optimizer of a list of parameters. The default is SGD at 0.7, with Nesterov's momentum of 0.9.
- With accelerate, give the options to `Optimizer`, or prepare a `DiLoCo`. Under a global batch, callbacks and Lightning's intervals still count this peer's batches.
- With float16, a batch that overflows is not handed in.
- A resume takes the weights, optimizer and schedule from the run, not from the framework's checkpoint. `Trainer` passes over a half-written one, and `resume_from_checkpoint=True` needs none.
- Of a machine's several `Trainer`s, all but the first save their checkpoints in `output_dir/trainer-N`.
- Lightning's short accumulation, as at an epoch's end, is the mean of the batches that it had.

## Slow lines

- Keep each peer's own batch much shorter than a step. The sum takes one more copy of the gradients. The timing comes from the last step, so the batch is off for one step when peers come or go.
  A batch whose gradient is not finite is left out, with a warning. For a batch that grows, `early_batch(steps)` gives the next step's size.
- `step` starts the round and returns, up to the last step that you name. Meanwhile the model holds a guess: the weights that its own gradient would have given. The optimizer's hooks may be called for that too.
- It takes one more copy of the weights, and briefly of the optimizer's state. Each peer may choose for itself.
- It takes about four more copies of the matrices, and a pause in every 40th step. `shorter` is fixed for the run. `DiLoCo` declines it. With tiny batches, the guard may name honest peers as suspects.
- `optimizer.steps` counts outer steps. The scheduler, `max_grad_norm` and the organiser's `--learning-rate-factor` apply to local ones. A new factor throws away those under way.
- An inner optimizer that overwrites the weights from values of its own is declined, unless those are master weights in its `state`.
- The run's state is the weights and the outer optimizer. A peer that joins or restarts has a new inner one.
- Between outer steps the model has this peer's own weights, and only the inner optimizer may change them. `run_weights()` shows the run's. The outer one must have all that it trains.
- It takes one more copy of the weights. With `overlap_until` it takes two, and a lower outer momentum may do better.

## Checkpoints

- What only one machine has computed is not *settled*: never in production, and not at first in a trial. Until it is, it permits no deletion, and others of that stage replay from the last settled checkpoint. A pipeline's record is settled only with all its files, but those of two machines may be loaded before.
- If two disagree, nobody wins, not even the archive. Nothing is written, both replay, and others are tried: at that step if they have saved it, or else at half the distance from the last checkpoint. A replica hands nothing in while it owes such a replay.
- Only bytes that a checkpoint names are loaded or exported, but for a volunteer's own saves at its own restart. Each chunk is checked as it arrives, so any peer may serve what it has.
- The last two settled checkpoints, and every result since the older, are kept by three *custodians*, which are replaced after a death. A copy goes only once its replacement is proved. A replica gives its state up only once it has read all that replaces it.
- After 384 steps or 8 GiB of results with none settled, a trial settles the next, and a production run waits for a second machine.
- One key writes none for a step on which another has differed, until that one is revoked. A new leader holds the same for every other member of a step that it did not decide.
- Every replica saves that step as it comes by, so no step waits. Of a state of 128 MiB or more, only two and the custodians do.
- Custodians' duties pass on once they have cost a disk 64 GB.
- A volunteer that deletes: Its own disk, two others that stay, or all custodians. In a pipeline, every stage must still have a way.
- An archive that deletes: Only its own disk, even if that is full.
- A volunteer that leaves: Two others that stay, or all its heirs. It asks for its last step, the newest checkpoint, those on which the last editions began, and the results that an archive's script has yet to use. With a save of the last step, it stays until two have agreed on that.
- The heirs are the custodians, an archive that is silent or reading its folder, and whoever a plan could move to an empty stage.
  A leaver without heirs, or without a coordinator, exits and says to keep its folder. If no heir has taken anything new in a minute, it exits with an error.
- **The two with the lowest loss stay too**, of the run and of its present edition, in an archive or on custodians with room. Without losses, they are the last two before the gradients grew.
  The checkpoint of a pause or a stall pushes no regular one out. Results are held back for an archive's script only on disks with room for them.
  If nobody has the newest checkpoints, the last that is left is kept, and `rollback` offers it.
- A stage's only member replays each interval, which doubles its updates' time. A joiner beside it replays up to 400 steps, or 112 in a trial, unless the archive runs the script. A pipeline pauses between steps for a joiner that cannot gain beside one or two members, and `status` names it.
- A replica that hands nothing in votes only beside a stage's only member, whose steps wait for that until their deadline. Once it has differed, they abort without it.
- An archive that only stores downloads two to three times the results' bytes, or skips checkpoints.
- Running statistics are the members' weighted mean, up to the coding's noise. A lone member saves its own.

## The threat model

- A port, with no key: A share of 256 handshakes, or 2,048 at a coordinator
- A peer's memory: 18 frames of 2 MB, 17 activations, and a share of 40% of `--memory-mb`. A third of that keeps its own parcels for repairs
- A peer's disk: About a vector in each step, stage and group, and up to 4 GiB of its own parcels, within `--disk-mb`
- A peer's link: Its `--up-limit-mbit` and `--down-limit-mbit`, plus bursts of 50 ms, and TCP's own bytes
- **Bias the model, or choose a step's whole gradient.** It can hand in any direction, the opposite one included, at 25 times the largest size that has ever been usual: at any step, or in a pipeline by growing slowly.
  At an ordinary size it can claim up to 100,000 times the usual weight and credit. `status` names it for either, unless it fits its work to the checks, but only you can put it out. **Give a public run an `init --max-weight` and `--max-norm`.**
  It can send false activations and gradients of 5 times the usual size, and now and then 25. Beside one neighbour it raises no alarm.
- **Falsify the slices that it aggregates**, in any stage, while they keep a quarter of the true direction and the whole stays within twice the members' norms.
  Only the latter holds if it has two thirds of the weight, one witness at most, or all the slices. The checks are samples, of every slice only while no member lags, so even a crude lie in a few chunks [can commit](../bugs/a-liar-can-bias-or-stop-a-stage.md). It can forge the copies that it gives its mirrors, and fall silent.
- **Choose a step's whole gradient**, if it is half of the voters while the rest are late, or published code's settings, before a stage's first commit.
- **Have a step's average be zeros**, by naming a result that is not finite, if it is half of the voters and no honest peer sees that first.
- **Stop or slow its stage**: as its only owner, as one of two members, or as a lone member that withholds its result. It can have every round retried, abort late ones, and make each last until its hard end,
  or with `--noise` as long as a lossless one. False results for chunks that changed hands cost attempts, and nobody is suspended for them.
- **Waste microbatches.** It can swallow as many as are under way, have the step wait ten deadlines, and withhold what it relays. It can abort a step by withholding or misnaming its microbatches, and then sits out ever more steps. It can name some that its gradient lacks.
- **Cost an honest peer a step**, but not have it suspended. False reports of links can sway the placement.
- **Lie about its disk.** Three such members can lose a result or a checkpoint.
- **Shape a checkpoint that it is drawn to write**, by half of one step's move in each tensor, and with any finite running statistics. Any member can mislead the mean of those.
- **Oppose the archive's file**, which takes a second key in a trial. Others then bear it out, or volunteers write that checkpoint, and the archive's audit may pause the run.
- **Read** the model, the averages, other peers' addresses, and their gradients in its slices.
- **Have a coordinator dial** 32 addresses a minute, public ones unless it calls from inside that network. Peers behind its own public address may dial two local ones.
- **Become many members**, up to its invite's uses, and so return after a suspension. They have one voice if the invite is personal, but each has its own weight, seat and disk. A third of a stage's voices can vouch for each other's false averages, short of reversing them. Half of them, or of a peer's owners, can set the standard or an edition's settings, and have honest peers suspended. So can two neighbours of a peer that has few others. With half of a stage's voices, false answers keep its honest trainers from working, and its oldest trainer chooses an input that all compute.
- Choose its stage's weights, if it is alone there in a trial.
- Write any checkpoint with a second person, when both are drawn: one in 3,160 in a stage of 80, or more if few have fast links.
- With half of a stage's voices, abort steps by false sketches, and with more have the rest refused.
- Come first with the recipe, the first weights, or [tensors that `--weights` lacks](../bugs/first-trainer-picks-other-new-tensors.md). Revoking it undoes that, unless a step has committed or three keys rely on them. The recipe is the archive's only if its script comes first.

## The protocol

- An absurd contribution is left out of any run: a norm over 1,000 times the stage's median, or a weight over 100,000 times. A voter that brings nothing, or zeros, counts as a usual one. What is usual may be set anew until three members have borne it out.
  A step needs half of its stage's **voters**, or of a pipeline's microbatches, and otherwise aborts at its deadline, or once most voters have lost their seats, or have had their inputs refused for 3 s. Voters are the members with a weight of the last eight steps, aborted ones too, or before any commit the peers with a trainer. One that has never had a weight abstains by handing in none.
  A late hand-in renews a vote. A goodbye, `last`, a move, rest, suspension or revocation ends it, and so does silence at an abort. A commit that gains a voter strikes a silent one off. So if most of a stage dies, one step aborts, and if most of its trainers fall idle, eight do.
- In a training run, members also check the owners. They hold secretly drawn chunks of the result against their own values, and the conductor adds up their sketches of 16 more, and of one in each slice.
  If either check fails, other owners compute those slices again.
- Parts that must go again: Until *D*/8 before the hard end, while their member is not behind the pace that *D* asks. It can be up to 4.5 s ahead
- A download, once three have the result on disk: *D* + 1.5 s, unless slices moved or the round was retried late.
- A slow disk, beside one that is done: *D*, and 2 s or *D*/8 from when it had the result
- A download, while fewer have: *D*. If most members lack the result and no archive has it, as below.
- An archive's copy, with fewer than three disks: *D*, or *D*/2 from when the result was made, or a step's time if the next plan can do without. Then the step aborts.
- Microbatches have their own bound, and a round's clock starts when all of its stage's are handed in. A fetch fails as `unavailable` after 20 s without a chunk.
  A step waits without end only while the run is paused, no trainer has begun it or a pipeline's stage has none, the coordinators have no majority, nobody has a way to its state, or it needs an archive or a second machine. It is aborted if the volunteers who would end that have seats only from a later step.
- A download is too slow: The step commits, and the member fetches the rest. It aborts if most members lack the result, under three disks have it, and no archive does.
- A pipeline's parcels have an equal share of it beside a round. Each neighbour is assured the rate that the deal asks of the pair, and otherwise the oldest microbatch goes first. Each receiver divides what is left of its downlink among their senders.
  Before the first step, a stage measures its links with made-up traffic.
- With **`--target`**, each member gets the bits that its uplink carries in 90% of that time, from 1 to 7 in sixteenths, or 32. The result has at least 4.
  If no precision meets the target, `status` names one that would do. A lone member's parts cross no link, and lose nothing.
- With **`--noise`**, the conductor finds the shortest round within the bound. A light member may send under a bit a value, while a heavy one sends five.
  No step commits until the errors of all its parts and means are told. The bound comes first: a dead member is dropped if its error is too large, or untold.
  Before the commit it holds the measured errors against the real average, and has the round made more finely if they are too large.
  The bound is for the whole vector. Each member is believed about its own part, and the error of an absent one's is estimated.
- A retry changes few of a coded result's bits, so only those travel again.
- A worker hands in a **contribution**: the sum of some cells. Its peer folds a further one into the first, and sends the two as one in a new attempt. A peer with none is a member of weight 0.
- A worker that restarts, is refused, or is so silent, still or slow [that a repair is quicker](../1110-one-clock.md), is **fenced** in the ledger, which voids whatever of its sum has not arrived. Others of its stage then compute its cells,
  from their neighbours' kept copies, or by a whole trip if the model draws at random. A worker that would end 50% later than its stage could, by its word or by the rate that it shows with a backlog, gives cells up. One that says goodbye, or is 2 s and a quarter of a step later than most, gives its remaining cells up.
  Where over 60% of silences have been deaths, 1.1 s of one is enough for a fence, for up to a twelfth of a stage at once. A second fault benches it for 2 steps, and further ones for up to 16. One with 40% of its stage's rate is benched from its fourth. A benched one still works if that halves the step and gains it 15 s. A new leader reads all this from the ledger.
- `no worker`: A stage has no trainer for *D*, or only hung ones, or nobody left for a cell who has not failed thrice. After two in a row, the next waits 1 s, and twice as long each time, up to *D*/2.
- `mismatch`, `tainted`: The stages' weights differ, or a worker has computed on another state, as no other could check it in time. It sits out two steps, or twice as many each time.
- With **overlap**, step *n* is computed on the state after *n* - 2, at each trainer's guess of the update between. An edition's first step and the step after an abort are not. A trainer that has only the state after *n* - 1, as a joiner does, computes on that.
  From protocol 11 on, a third step opens if half of each stage has asked for it, and a quarter of the first stage has under a second of forward passes left. It takes the state after *n* - 3 too.
  The oldest step's microbatches go first. An abort voids all open steps, and a new plan or a pause begins after them.
- One cost model prices a step from the GPUs, links, paths between neighbours, relays and joiners, and `swarmweave plan` uses it too. A plan begins at one step in all stages, or sooner in one that lags.
  Peers move only to mend an unsafe stage, or to gain 3% of a step beyond what their downloads cost, before churn has changed the stages anyway. Newcomers are seated in batches.
  The plan is rebuilt as soon as 5% of its peers have gone, and after fewer if that gains. A pipeline of 100 or more [looks for moves](../781-placing-by-the-slowest-stage.md#the-leaders-cores) mainly once its step has grown by 5%.
- A peer whose link costs a pipeline more than its GPU brings **rests**: it gets no microbatches or results, but may relay and aggregate. It wakes if fewer than three work in its stage.
  With `--noise`, a slow peer may instead be a **spare**, which follows the results and computes only when needed. One that works [gets few microbatches](../780-every-volunteer-works.md), so that it can send few bits.
- A silent peer keeps its seat for 30 s, after a restore for 10, and for 120 if it works in a pipeline's stage with three others. A pipeline is planned without it after 8. A trainer that stops asking for steps is passed over after half a deadline.
  One that names no state may have the only weights, so its stage waits for it: if it is gone for good, stop or revoke its peer.
- In a stage of over 256, a peer is told only of its own groups, and works out its own rates. So what it hears does not grow with the swarm.

## The local API

- Steps count from 1. An `input` is an absolute path, and a weight of 0 needs none. Add the `loss` to a gradient: the guard judges by it. The step's `learning_rate`, and the `weight_left` for all later steps, go into the history and give the finishing date.
- The first hand-in for a step stands. Give your input a name, as in `"names":["a1"]`: it is in the average if a reply for that step lists it as `counted`. A reply says `unnamed` if an earlier input counts whose names the peer lacks. In a coded run, a restarted peer cannot take its earlier one up.
- A `deal` may give a `description` of how numbers become samples, which must be the run's first for its `dataset`. Each may have 200 bytes. A run may have 256 datasets, and each is numbered by itself.
- In a volunteer's sandbox, name only files in `/dev/shm` or your own folders. An `output` that is not the `input` is ignored there.
- A stage takes the first recipe that it is given. Any other must be equal, but for settings that it lists as `implied`. After a refusal the peer leaves the run, until a recipe is accepted.
- The first `average` or `pipeline` fixes them, once three members have them or a deadline has passed. Until then a request may be `stale`.
- `contribute` takes the fields of `average`, and the event's `serial`. Its input is the mean of what you have added since the last, and its weight may be 0. It replies once that is accepted, and the step has no task before.
- Send the line `{"alive":true}` at once and then each second, between answers, from a thread that no pass holds up. After 3 s without one, others take your microbatches over if that is quicker.
  A trainer that never sends it has ten times as long as usual for a task, and at least 5 s.
- Without a `state`, the peer may be moved until the first task, which names its stage.
- To get only the average, add `"idle": true`. A resting peer's `catch_up` waits until it is woken.
- Send `"repeats": true` if you heed `repeat`, or your peer must give its sum up when a neighbour needs a pass again.
  Such a trainer cannot stand in for one that is lost after the tally. If its stage has no other kind, or a stage that must repeat a pass, that step aborts.
- The later request ends only after the earlier step is decided.
  An empty tally means a weight of 0. After `aborted`, give both up, and catch up. After `stale`, the other request may go on if catching up leaves its weights right. A replay with `again` keeps both, also through an aborted step. If the later one ends with `stopped`, still finish the earlier.
- The first row's distance is its size, and none counts as under 1/256 of its row's size. Exact rows are in no mean. Normal values take 5.3 bits for 0.001, and a bit less for each factor of 4.
- A row arrives exactly if it is not finite, has only zeros and one other value, or is like a mask: its least value is -8,192 or less, and its greatest under 1/64 of that size.
- `save` in a reply asks for the state after its result, or beside `current` as it is. With `save_may_wait`, it is needed only if no other result follows soon.
- A trainer that is beyond it from a checkpoint or from most others is dropped as `diverged`, and replays. So is one that differs at all after 16 equal steps. Beyond an eighth of it, one replays without missing a step.
  With no majority, the step aborts as a `tie`, and all replay. An archive that runs the script outweighs the rest, if any is like it. If none is, steps abort until it has replayed too.
  An `average` on a state that has come into doubt meanwhile is refused as `stale`. Send a sketch with each `catch_up` too, or a replay can miss steps that a stage's only member made on wrong weights.
- To revoke a worker of a pipeline's open step aborts that step. In a trial, a step on which no two replicas agree waits until its deadline for a member that is still applying the last result.
- In a pipeline a trainer gets no task until another replica bears its sketch out, if its stage has three. If a diverged one did microbatches all the same, the step aborts in every stage. A trainer that finds its own state changed amid them sends `pipeline` again, with `"idle": true` and a sketch that differs, before it closes the first request.
- A trainer with no state sends the last receipt's with `average`, or `"none"` if its values rest on no earlier average. In a stage that has rolled back, it is dropped as `bad_input`.

## The lab

- `swarmweave lab run scenarios/faults.yaml --out out/faults`
- `swarmweave lab soak --minutes 30 --peers 64 --seed 1`
- `swarmweave lab draw --seed 1001 > random.yaml`
- `swarmweave lab timetable out/job`
- `--product FILE` runs another build's peers and coordinators under this one's judge.
- A peer may have `nat: cone`, `symmetric` or `double`, `joins_at_round`, and in a pipeline `trainer: once` or `dropout`. Its `line` may jitter, wander, stall, lose bursts or be policed.
- `work` may have `state_mb`, `microbatches`, `target_s`, `noise`, `overlap`, `depth`, `update_s` and `graphs`. Give a coded run `values: gradients`.
- Faults kill, pause, cut, throttle, poison, reroute or renumber a peer, `freeze` its trainer, have a household compete with it, or have it `yield` or `misbehave`.
  They can hit a `worker` or the `busiest`, `at: upload`.
- All trainers hand in together, unless `work.no_barrier` lets each go on as soon as it has its result.
- `wait_s` runs from the hand-in, or in a pipeline from when a stage's contributions first have every microbatch, until the last eligible peer has the average. It is set against the floor, which stays that of float32 in a coded run.
- `error` is a coded average's squared distance from the exact one, over that one's squared norm. `run_error` is its mean over runs of values of like size.
- A scenario with `work.microbatch_tokens` is scored by whole steps, from the fourth on. Its trainers sleep in place of computing, but send real activations through the real coders.
  A step ends when all who work in the next hold its result. It counts as infinite if a result is wrong, an error is over its limit, or a stage counted under 80% of the microbatches.
  Resting peers need no result. Joiners fetch a whole state. [These scores](../510-the-scores-of-goodput.md) say what faults cost:
- `slow_share` is that of the microbatches done on true uplinks of at most 20 Mbit/s. A shrunken scenario gives its `scale`.
- Start that on each, with its own index. The first leads, and writes the report, unless `--unjudged` leaves that to `lab check`. They use ports 7600 and up **without authentication**, so use a network that you trust.
- A story goes on after it has only lost time, and reports anything worse instead. `--help` lists the stories, and `scripts/sweep` runs them all.
  In `churn`, a pipeline's volunteers fail at the worst moments, and no step may abort or lack a microbatch.
- It loads real coordinators with volunteers that report as peers do, but move no vectors. A round opens every 12 s, 1% die each minute, and halfway the leader is killed.
