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

MEASURED

## What still fails

- **A last resort can be wrong, and nothing can show it** (`beginning` 2211235). A step's only member skips it, and then the way to recompute it is lost. The judge wants a stage
  to go on if that one state is right, and to wait if it is wrong, and the two look alike. Only giving up the last resort would mend it. With an archive, none is taken.
- **Two honest replicas tie by rounding** (`ties` 2305699), if one of them was faulty and handed nothing in for 40 steps. Nothing was vouched for meanwhile, so both replay all of them.
- **A snapshot that was recomputed during a tie stays disputed** after the organiser has revoked the other side (`ties` 2405574). If the results are lost too, the stage waits.
- **A mover's replay can be too many bytes for one deadline** (`training` 2312787), and it misses that step.
- **A run ends while a stage has no peers**, and the one that was just moved there leaves before it has that stage's state (`archive` 2308637). The judge wants that state in the archive.
- A killed peer still keeps its seat for 30 s, and a stage's last holder may still leave at once if no archive runs.
