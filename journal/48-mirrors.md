# Mirrors, or sending again

## The problem

An owner that dies late takes its slice's parts with it. Sending them again costs a 10 Mbit/s peer that slice's share of 40 s.
The parts of a peer that has died in the meantime cannot be sent again at all, so it is dropped, and everybody downloads a second result.

## The options

A *mirror* is a second owner, to which the first copies parts as they arrive. The copies cross the owners' links, which
have room in a round that waits on slow uplinks, and they get only that room. Three ways were built, and are in `6b9b50a`:
no mirrors, mirrors for the parts of slow and dead members, and mirrors for everybody's.

The figures are the median and worst of wait / floor over four rounds, in one run each.

| | Send again | Mirror the slow | Mirror all |
| --- | --- | --- | --- |
| `attrition-80`, seed 15, slices as before | 1.45, 1.70 | 1.53, 1.90 | 1.39, 1.74 |
| the same, with slices for strong owners only | 1.29, 1.82 | 1.12, 1.76 | 1.12, 1.61 |
| seed 2 | | 1.33, 1.86 | 1.17, 1.60 |
| `attrition-56`, seed 19 | 1.62, 1.85 | 1.62, 1.64 | 1.61, 1.69 |

Two others were not built. Parity across owners must be made by the sender, on the very uplink that sets the floor, or from
several owners' parts, which is the same traffic as a copy. A mirror of partial sums is much smaller, but cannot take a
contribution out again, and its bytes would depend on the order of arrival.

## The wrong guess

We expected mirrors to win at once, and in the first row they do not. The slicer gave every peer with some room a slice.
Such an owner's link was full to the end, so its copies never left, and each weak owner was one more death that cost a retry.
In `attrition-56` that made rounds of 43 to 48 attempts, which aborted. Now the vector goes to the owners that can serve it with
a third, a half or 70% of their links, whichever is the first to keep the round's pace (`strongShares`).

## The choice

- The parts of slow and dead members are always mirrored, if there is room. Those are the ones that cannot be sent again in time.
- Everybody's are mirrored once the stage expects 0.6 deaths within a repair. A calm stage would pay with traffic for nothing.
- Where no link has room, nothing is copied until a retry. After one, owners copy their own parts, which otherwise never leave them.
- A slice has up to six mirrors, so that no heir must serve all of it.

## What it costs

Few owners hold much each. With three times the churn, `attrition-56` ran short of strong peers in its fifth round (seed 12).
One owner held most of the vector, had no room for copies, and died at 59 s with the only other. The slow peers had to send
nine tenths of their vectors again, and five missed the last call. We know no cure but a cap on an owner's share, which lengthens every round.
