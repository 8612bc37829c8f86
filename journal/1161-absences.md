# Workers that leave and return

**The problem.** Swarms whose fastest machines leave and return took two to four times their limit. I drew such swarms of 17 to 30 peers, and read what became of each absent worker. All figures are of single runs on a busy machine, with under 0.1% late packets.

| What kept a worker out, or made others move | Seen | Now |
| --- | --- | --- |
| [One absence benched it](bugs/one-absence-benches-a-worker.md) for two steps, and a second for eight | Back 36 s after a cut, and one never | 6 to 8 s |
| It lost its seat after 30 s, and a new one holds only beyond the open steps | Back 10 to 15 s after a restart | 6 to 7 s, as it keeps it for two minutes if three others work |
| Its plan waited for a batch of newcomers, so two of three missed another step | 15, 34 and 34 s after a break | 16 s each |
| [It was put in another stage](bugs/a-returner-goes-to-the-wrong-stage.md) | Five of nine | None of nine |
| Others were moved for it, and arrived after it was back | For pauses of 13 and 32 s | Less often: see below |
| The lab's trainer left no state with its peer at a break | With 640, four in five were out for the last 150 s | It does, as the Python client has done all along |

The last row changes the measurement, and not the product. The lab's trainer may also still work for 5 s while it saves, where a real one has 2 s at most.

## Moves for an absence

A move had to pay within up to 40 steps, as if the absent were dead. But it holds only beyond the open steps, needs a fetch, and takes as long again to undo. And a newcomer replaces most of the dead by then.

- The survey remembers each worker for ten minutes. Moves are priced twice, without the absent and with them back. The chance of the second falls from 1 to 0 over twice the time that a move takes.
  Moves that do no harm if they return, or that mend a flaw, are made at once.
- When a worker is back, the search starts without the moves that no step has begun with. In two runs, that took back six moves and one.

It is a bet. In one run a stage lost 70% of its strength for 40 s, and four peers were moved to it in the step that opened 2 s before the return. They stayed, and made the next fault dearer.

Not tried: holding all moves while anybody is absent, as with 640 somebody always is. A leaver's seat is not kept either, since its heirs go by the plan.

## What is left

A stage whose one fast machine does 70% of its work is three times as slow without it, until a move lands. The limit pools all stages at once, so no plan can be near it during such an absence.
