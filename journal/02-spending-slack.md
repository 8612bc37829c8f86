# 02. Spending the slack

## The problem

A 10 Mbit/s peer needs 40 s to upload 50 MB even if it owns nothing. Any shares that the others can serve in 40 s
are then optimal, and a simplex returns a corner: on `volunteers-16` it gave one peer the whole vector, and 2% of
noise in the estimates handed it to another. The conductor slices again several times a second, so the choice
among optima matters more than the optimum.

## How the options were compared

Every figure here is computed by the traffic model on a scenario's true links, path caps included. None is a lab run.

- **Largest** share. A dead owner costs the slowest uplink that share again: 0.4 s for each 1% at 10 Mbit/s.
- **Again**: the longest that an owner needs to serve its slice once more. A dropped member costs everybody this.
- **Half**: the round's time if the worst-placed owner has only half the link that we believe.
- **Moved**: how much of the vector changes owner when every access link is off by up to 2%; the mean of 200 draws.

`volunteers-16`:

| Shares | Time s | Owners | Largest % | Again s | Half s | Moved % |
| --- | --- | --- | --- | --- | --- | --- |
| equal | 75.0 | 16 | 6.2 | 37.5 | 150.0 | 0 |
| a corner of the linear program | 40.0 | 1 | 100 | 6.0 | 40.0 | 77 |
| in proportion to spare room (`Minimax`) | 40.0 | 14 | 9.3 | 3.6 | 43.7 | 0.2 |
| least largest share | 40.0 | 16 | 7.1 | 21.4 | 80.0 | 0.2 |
| in proportion to uplink | 40.0 | 16 | 16.6 | 1.0 | 80.0 | 0.5 |
| bound "again", then least largest share | 40.0 | 16 | 8.1 | 5.0 | 80.0 | 0.1 |
| **the same without slivers (`Solve`)** | 40.0 | 12 | 8.3 | 5.0 | 40.0 | 0.0 |

One stage of `commonweal-640` (every eighth peer, dealt into two groups of 40):

| Shares | Time s | Owners | Largest % | Again s | Half s | Moved % |
| --- | --- | --- | --- | --- | --- | --- |
| equal, which is also the least largest share | 40.0 | 44 | 4.5 | 14.5 | 44.4 | 0 |
| a corner | 40.0 | 2 | 100 | 16.0 | 40.0 | 65 |
| in proportion to spare room | 40.0 | 44 | 9.8 | 3.9 | 40.0 | 0.3 |
| in proportion to uplink | 40.0 | 44 | 16.7 | 2.7 | 40.0 | 0.5 |
| **`Solve`** | 40.0 | 44 | 8.6 | 5.0 | 40.0 | 0.6 |

The rest:

| Links | Equal s | `Solve` s | Owners | Largest % | Again s | Half s | Moved % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `owner-dies` | 40.0 | 40.0 | 8 | 12.5 | 1.6 | 40.0 | 0.0 |
| `mixed-64` | 9.84 | 5.64 | 64 | 21.1 | 5.3 | 11.3 | 0.8 |
| `campus-48`, flat | 42.7 | 32.0 | 32 | 4.5 | 5.0 | 32.0 | 0.6 |
| `campus-48`, dealt into three groups | 46.5 | 32.0 | 32 | 28.0 | 5.0 | 32.0 | 0.5 |
| `campus-48`, a group for each campus and one for the rest | 8.00 | 4.57 | 48 | 22.3 | 3.8 | 9.1 | 0.2 |

In `owner-dies` the eight owners are alike, and every option but the corner agrees. In `mixed-64` there is no
slack: all optima give the same largest share, and even shares of 0.2% are needed. On `campus-48`, slicing gains
a quarter, and grouping by campus a further factor of seven.

## What we chose

`Solve` allows 0.05% over the least time, and then in each group:

1. Bounds "again" by 1.25 times the larger of its best possible value and the slowest member's download of the
   vector. Serving faster than that member can receive would gain nothing. (Real repairs later made this
   [tighter](36-the-last-flow.md): 1.1 and 0.9 times. The tables above are from before.)
2. Lets an owner use half of its spare room, or 1.25 times the least part that would do, if that is more.
3. Leaves out owners that could hold less than a third of an equal share, as long as the rest cover the vector.
4. Makes the largest share as small as these bounds allow.

If a port or a path forbids those shares, it takes the ones that exceed them by the least factor.

"Least largest share" alone, the obvious rule, fills a 20 Mbit/s cable line to its limit: it saves 0.5 s when an
owner dies, and loses 16 s whenever a member is dropped. Sharing by spare room is nearly as good as our choice
and much simpler, but it leaves slivers (0.7%) on slow lines, and behind a full port it falls back to a corner
(67% for one peer on flat `campus-48`).

## How it is computed

At a given time, an access link only bounds its own peer's share, so a bisection on the time settles most stages.
Ports, paths and peers that serve two groups tie shares together. They go to a small dual simplex, which takes in
a limit only once it is broken, and keeps its basis from one step of the bisection to the next.

Who an owner's co-owners are depends on the cut, and "spread in proportion to shares" is not linear. So ports and
paths are charged a bound that holds for any cut: two owners have no more in common than the weaker one owns. It
is exact for a group that lies wholly on one side of a port, and may be well too high for one that straddles it.

`go test ./internal/allreduce/slicing -run '^$' -bench Solve`, in milliseconds, one run on a shared Xeon:

| | Access links only | Borrowing | Two ports | Some paths capped | All paths capped |
| --- | --- | --- | --- | --- | --- |
| 80 peers, 2 groups | 0.06 | 0.34 | 0.52 | 0.76 | 8.8 |
| 1,250 peers, 20 groups | 1.1 | 7.5 | 1.2 (they do not bind) | 16 | not run |

## What went wrong, and what is left

- The 0.05% allowance made slivers of its own. It gave the slowest peers shares too small to print, and so made
  them owners: that is the 80 s under "Half". Behind a full port it did the same to 16 peers whose ideal share was
  healthy, which rule 3 cannot see. `Solve` now tries once more without them.
- A simplex step that moved one share at a time took 73 ms for 1,250 peers with borrowing. Passing over many
  shares in one step made it 10 ms.
- Rounding the running sum of the shares looked safe for `Cut`. After 15,000 random cases, a tie gave a share of
  one half both of two chunks. Each slice now gets its whole chunks, and only the fractions are carried.
- We guessed that greedy borrowing would always come within 5% of the optimum in which anybody may serve any
  group. It does not. On random, very uneven stages the median gap was nil, but with groups of 16 to 24 it was over
  5.2% in 4 of 300 (worst 8%), and with groups of 2 or 3 in 18 of 286 (worst 24%). The tests hold the time to 0.1%
  of the optimum for the owners that were chosen. The greedy choice does not see ports or path caps either.
- A group with no owner borrows as few as the time allows, often one. That one then holds 100%.
- Leaving out a sliver is a step, of up to a third of an equal share. The other rules are continuous, but where
  path caps bind the simplex may still jump between corners.
- "Again" and the headroom count an owner's own link only, not its port.
