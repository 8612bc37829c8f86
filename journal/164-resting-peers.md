# Resting peers

## The problem

An idled peer was a member of weight 0. It downloaded every result, so the slowest downlinks set the round and the owners' uplinks carried five times what the workers needed.
At most half could be idled, while four fifths of the real job's volunteers have a fifth of its uplink.

## Options

| | |
| --- | --- |
| Take resting peers out of the plan | Not built. Probes, relays, `status` and the organiser's stop all go by seats, and each waking would wait for a plan: two steps, with overlap. |
| **Keep the seat, and drop it from every round** | Chosen. A stage that falls below three wakes peers by itself. A sleeper still gets a schedule a step and a heartbeat, and schedules still list it. |

In 14 steps of `real-job-160`, the resting lines of 1 to 5 Mbit/s were 2 to 3% busy upwards and at most 1% downwards.

## What went wrong first

- **Fast joiners slept.** A probe got only what the round left of its partners' links, and three workers leave nothing. A link of 40 Mbit/s read 15, and one of 100 read 28.
  With the probe going first, on 35% of the partners' links, the first read 37 within 2 s. A link that has never been full is no longer a reason to idle anybody.
- **The end of a run was guessed.** Most trainers finishing at one step stopped every resting script, though that may be one site closing. Now peers are woken in their place, and their scripts decide.
- **A woken peer was idled again** by the next plan, three times in 6 s, because a mover that had yet to fetch its state counted as a replica.

## Left open

A newcomer is probed only once it has its seat, up to two steps after it came. Stages of three or four workers lose much with one death, and the cost model does not price the time until a replacement works.
