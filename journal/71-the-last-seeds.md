# The last failing seeds of the stories with states

## The problem

The simulator's five stories with states (`training`, `archive`, `ties`, `ring`, `beginning`) still failed now and then, and the aim is 100,000 seeds
with none. A seed holds only for its build, so we swept fresh ones, sorted every failure by cause, mended the cause, and swept again.
Nearly all failures had five peers or fewer, and those stories are the cheap ones, so the searching sweeps left the larger swarms out.

## Wrong weights, and a lost copy

| What happened | The false assumption | Now |
| --- | --- | --- |
| A keeper deleted a result that its receipt counted on (`ties` 2201254). | Only one sync is under way. The end of an earlier attempt's sync let a second begin on the committed result. That one failed on a full disk, and took back what the first had confirmed. The daemon had the same bug. | The result itself knows that it is being synced. |
| A stuck peer loaded a wrong state as its last resort (`training` 2000552, 2206992). | A sketch that may not vouch for anything is not worth recording. So while one replica handed in alone, the receipts had nothing by which to check a state. | The receipt has it as `lone_sketch`. A snapshot that it contradicts is no last resort, and neither is a later one of the same peer. |
| The same, though its holder also had the missing result (`training` 2306143). | A peer that the conductor hears can be reached. The 3 s that a last resort was held back passed while the holder's link was down. | Those 3 s begin when the snapshot has arrived. It is not sealed before then, since a copy would count as a second vote. |

A lone sketch neither vouches for a snapshot nor deletes one. If the lone replica is the faulty one, the first would spread its state, and the second would destroy the true one.

## No last resort

Those two mends only made a wrong last resort rarer. In `beginning` 2211235 a step's only member skips it, the way to recompute it is lost, and a stuck peer loads that member's state.
No check can catch this, as a right state and a wrong one look alike. We had assumed that one peer's word is better than a stage that waits, though a fault may cost only time.

| Option | |
| --- | --- |
| Roll back at once | A lost result looks like one whose holder is away, so it would give up steps that were confirmed as saved. Not built. |
| A command by which the organiser accepts a snapshot | They know no more of it than we do. Not built. |
| **Offer nothing that is not vouched for** | Chosen (`53d4206`). A run with an archive did so already. The stage waits, `status` says why, and starting an archive rolls it back. The holder's 3 s of waiting are deleted with it. |

[Journal 54](54-ties-and-joiners.md) feared that stages would then often wait for an organiser. They do not. Of 1,500 seeds each of `ties`, `beginning` and `training`,
33, 21 and 9 ended with a state that the faults had destroyed, both before and after. The judge had demanded progress if the unvouched state happened to be right. It no longer does,
and is as strict about wrong states. Lone sketches stay, since they keep a stage's only peer from vouching for a state that another has contradicted.

## Time that was lost

**A replay spent three round trips on each step.** This was the commonest failure: 3 of 1,400 `archive` seeds on one build. A dead peer's seat keeps a lone replica's
snapshots from being vouched for. When the seat runs out, the same plan moves a peer in, which must then replay 16 steps or more. The conductor prices that by its bytes, waits, and drops it.

| Option | |
| --- | --- |
| Price the round trips too | The step would not wait in vain, but the peer would stay out for longer. Not built. |
| Vouch for a lone replica's snapshots sooner | It would be a second rule for a replica's own word, where [journal 54](54-ties-and-joiners.md) has just got five down to one. It would not help the parties to a tie, who replay too. Not built. |
| **Read 16 receipts at once, and fetch small results side by side** | Chosen. It makes the price true. Large results still come one at a time, so a disk needs no more room. |

It also mended `ties` 2001882. A restarted peer had waited for good beside its own snapshot, as it never had at hand both the aborted steps and the receipt after them that bore it out.

- **After a pipeline's rollback, sound peers were left out** (`archive` 2003427, 711900). A step waits only for a peer that has had a head start, which assumes
  that it alone lost its state. A rollback takes it from all at once, so the next step now waits for any that can make the deadline.
- **A peer counted as stuck before it had asked everybody** (`archive` 2210088), and no step waits for a stuck peer. It now asks the whole stage after half that time.
- **A faulty trainer discredited the true snapshot that it had started from**, for good (`ties` 2210670). That doubt now lasts only while there is another way.
- **A tie refused only its members** (`ties` 2000783, 2212034). A party that was out of the step did not recompute. And a successor that had not heard every vote
  refused a third, sound replica too (2211297). All parties are now refused, and only once in a step.
- **A trainer that only follows the steps drifted until it was refused** (`ties` 3001544). Its snapshots had shown that all along, and it now acts on them.
- A tie's moved party waited up to 30 s for the next survey, while the whole pipeline stood still. A tie now calls for one.

**A state of 3.8 kB took 4 to 20 s to fetch** (`archive` 157 with a target). We suspected the pacer, but the frames showed that the holder was busy with results which the fetcher had given up
seconds before. A holder answers in order. The fetcher took the wait for silence and asked again, and each repeat was answered too, so the queue fed itself.
Now a fetcher takes back what it gives up, and a chunk is queued only once. Of the seeds 1 to 600 of that story, 4 failed before and 1 after.
Letting requests lapse would have needed no message, but no one time suits both a large result and a small state. We did not build that.

**A fetch starved the parts that were owed to the same peer**, at 87 frames a second against 1 (`guests` 96). The rates divide the uplink, and there the one connection was the limit.
Now each fetched byte earns the round's flow to that peer one too. Putting the parts first would make a fetch seem stuck for a whole round.
That seed had been retold by then, so the evidence is a unit test, and that the mend alone makes `training` 5551 pass with a target on `52ccaeb`.

## A stage that ran out of peers

With real processes, and one volunteer after another leaving and joining, one of two stages lost every holder. A peer that had left kept its seat for 30 s, like one that
is only silent, and each new leader began that time anew. The planner counted those seats, and sent the newcomers to the other stage: one run had one live peer against five.

No survey counts a peer that has left any more. Its leaving calls for a plan only once a step has gone without it, so one receipt still says that it left, and a quick restart costs no plan.
The same script then ran twice for 200 s, with 19 such changes and 24 killed leaders, and aborted no step. We never proved that the seats caused the first run's loss.

## Tests that were wrong

- The judge took any archived file with the right bytes for a lost result. Two very short results were equal by chance (`archive` 2403049).
- It wanted a run's last state in the archive even if the faults had destroyed it (`archive` 2303603). It now wants the state that the rollback left.
- A Python test held that a replica which spoils its updates never counts. It rightly does in a step for which it has just loaded the true state. The test now compares the weights.

## What was measured

On `938fc46`, with `swarmweave lab sim --story STORY --seed 6000000`. No wrong state was loaded or counted.

| Story | Seeds | Passed | Of those, ended by a destroyed state |
| --- | --- | --- | --- |
| `training` | 3,000 | 3,000 | 17 |
| `archive` | 3,000 | 3,000 | 0 |
| `ties` | 3,000 | 3,000 | 37 |
| `ring` | 3,000 | 2,999 | 35 |
| `beginning` | 3,000 | 3,000 | 35 |
| `archive`, with a target | 1,000 | 997 | 0 |
| `beginning`, with a target | 1,000 | 999 | 9 |

That is well short of the 100,000 that we aim for.

## One more wrong gradient

A later sweep of 100,000 seeds counted a gradient from a replica that had skipped a step (`training` 95953). Two sound replicas had outvoted it.
But after a takeover the vote of a fourth was still to come, which could have made a tie, so nobody had been refused yet. That one had weight 0,
and the commit waited only for the sketches of members with weight. The false assumption was that a member who adds nothing decides nothing.
Now nothing commits while replicas differ and the vote is open.

## What still fails

These seeds fail on `938fc46`. All cost time, and none the model. [Journal 90](90-the-last-seeds-again.md) takes the ties by rounding up.

- **Two honest replicas tie by rounding** (`ties` 2305699), if one of them handed nothing in for 40 steps. Nothing was vouched for meanwhile, so both replay all of them.
  A mend would have a follower's snapshot bear out a lone sketch. That is a new kind of trust, and we did not build it.
- **A mover's replay can be too many bytes for one deadline** (`training` 2312787), and it misses that step.
- **With a target, joiners can stay out.** In `archive` 363, six of them catch up from one slow member, and none gets in. In `archive` 6000615, 6000871 and 6000917 a peer is dropped
  after the faults have ended, and `beginning` 6000988 never has two full rounds in a row. We have not traced these to their causes.
- **A step aborts 83 ms before its deadline** by the judge's clock, after several takeovers (`ring` 6000095).
- The simulated organiser revokes one of a pipeline's last two peers, and finds no other (`archive` 5000216).

These were never mended, and their seeds now tell other stories or are excused:

- **A lone replica and a joiner tie by rounding** (`ties` 3001544 on `0b3b352`), if a peer that follows the steps but hands nothing in keeps its seat for 40 steps.
  Its snapshots agree with the lone sketches, but nothing takes that for a second witness, so the joiner replays every step. A step aborts, and no average is wrong.
- **A snapshot that was recomputed during a tie stays disputed** after the organiser has revoked the other side (`ties` 2405574). If the results are lost too, the stage waits.
- **A sound party to a tie can get stuck** (`ties` 5441 and 5921). The simulated organiser revokes it: see [journal 09](09-the-audit.md).
- **A run ends while a stage has no peers**, and the one that was just moved there leaves before it has that stage's state (`archive` 2308637). The judge wants that state in the archive.
- **A member that serves three fetches misses the deadline with its own parts** (`training` 10546 with a target, on `52ccaeb`). Sharing the connection does not mend that one.

And these are limits of the design:

- A stage's only peer still vouches for itself, so a faulty one is believed. If the only state that is left is one that nothing vouches for, and the first weights are gone too, the run cannot go on.
- A killed peer still keeps its seat for 30 s, and a stage's last holder may still leave at once if no archive runs.
