# Any peer may own

## The problem

A stage could use only its own owners. In `last-owner-48` one death stopped a stage for good, while two gigabit peers of the
other stage had room. In `few-owners-120` the round of the death took 45 s at `b454166`, and 103 s with the new planner, which
had nobody better to choose either. The false assumption was that an owner needs the stage's weights. It needs only a link.

## The design

A *guest* is a peer of another stage with a place in this stage's schedule, after the seats. It owns and mirrors like any owner.

- **In the peer** a guest is a second `Member` with no hand-in. So it is bound by that stage's plan, step and attempt through
  the code that binds everybody, and shares no buffer with the peer's own round. Its results are in scratch files, which no
  later life can take for its own stage's.
- **In the commit core** it is a peer beyond the seats. It can hold parts, but is never a member and never one of the three
  disks. Revoking it voids what it reduced.
- **In the conductor** a stage asks for guests when its plan would gain from boundless owners, or an owner has fallen quiet.
  The planner is shown the twelve strongest peers of the run, and those that it uses are invited, if that beats the hysteresis.
- **A link that serves two rounds** is divided between them in proportion to the bytes that each has left, so both end together.
  Each planner sees the other's load as time for which the link is busy.
- **The receipt** names the guests that owned anything.
- **A member with nobody to dial** asks an owner that it has a connection to, and that one passes the request on to a holder
  that has dialled it too. Results and states are checked against their digests, so the relay is not trusted.

Within a stage nothing new was needed: the planner's second candidate is one butterfly over the strongest owners of all groups.

## Options

| | |
| --- | --- |
| Move a strong peer into the stage by a new plan | That is what happened before. It takes effect a step later at best, and the peer must fetch a state. |
| Plan all stages' slices in one problem | Not built. Stages begin and end at different times, and are paced in parallel. |
| Guests in every stage, always | Not built. Each is one more connection for every member, and one more peer whose death costs time. |
| Guests when the forecast asks for them | Kept. |

## Wrong guesses

- The pool was at first the seats of the other stages' open steps. A stage that ran a step ahead or behind then hid its peers.
  It is now every volunteer that can own.
- Two stages each counted on the whole of one peer's link, until a round that has not begun was taken to need what its last one did.

## Left

- A stage borrows only for its links' sake. If its only owner is stuck on its disk or processor, the members wait for the deadline.
- Placement did not know about guests [until later](78-placing-by-the-forecast.md).

[Journal 62](62-one-planner.md#results) has the figures.
