# One forecast

## The problem

At `b454166` about a dozen rules each did their own arithmetic on how long something would take. They disagreed, and none
asked what would follow from it. One gave all the work to one of two equally slow owners. Another overloaded a fast peer as
an owner, and a third then dropped it as too slow. The false assumption was that each kind of trouble can be priced alone.

## The design

Package `forecast` is a pure function of a round (peers, links, the layout that is followed, and how far each flow has come)
and a layout that might be followed instead. Bytes are a fluid. On every link parts go before replies, as the pacers send them.

| It says | For |
| --- | --- |
| When each member's parts arrive and are safe, and when its result is whole | due times, early drops, admissions |
| Each link's load, for what is left and for a second result | dealing out chunks, and pacing |
| The round's end | the planner, and `forecast_s` in the receipt |
| The risk: the delay to expect from deaths | mirrors, and how many owners there are |

Sending, receiving and owning are separate roles, so a guest, a weightless member and a dead contributor need no case of their
own. A range may have other bits than the run's. Only a unit test uses that so far.

`Route` lists the flows of any layout with the share of each that would be left. The conductor keeps its books with the same
function, so what the planner priced is what the pacer sends.

## Options

| For the times | |
| --- | --- |
| Simulate max-min shares from one flow's end to the next | Not built. A planner prices up to a dozen layouts twice a second for each stage, and this is quadratic in the flows. |
| Each link's load over its rate, with parts first | Kept. It is linear in the flows. The pacer gives each flow the rate that ends it with its busiest link, so the bound is met by construction. |

| For the risk | |
| --- | --- |
| The sum over peers of chance times repair | Repairs overlap: with five deaths in a round there is one last second result, not five. |
| The expected *worst* delay, with deaths as a Poisson process | Kept. It is an integral of 32 steps. |

A peer's chance of dying is the stage's own rate over the last five minutes, and no less than 1% a minute. The forecast takes
one for each peer, but the conductor gives all the same.

## What it does not know

- Processors and disks. Where they set the pace, as in `mixed-64` on eight cores, it is too hopeful.
- The time that a connection needs to reach its rate.
- Placement had its own model of averaging [until later](78-placing-by-the-forecast.md).

[Journal 62](62-one-planner.md#results) has its error in the lab.
