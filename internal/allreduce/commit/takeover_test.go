package commit_test

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
)

// The ledger takes a receipt only from the leader that claimed it last.
type ledger struct{ epoch, outcomes int }

func (l *ledger) store(epoch int) bool {
	if epoch == l.epoch {
		l.outcomes++
	}
	return epoch == l.epoch
}

// A takeover is what the second leader will find in the ledger, and hear from the peers. The first may go on with other peers in the meantime.
type takeover struct {
	pending         bool
	schedule        schedule
	started, closed bool
	elapsed         time.Duration
	closure         closure
}

func (w *world) canTakeOver(i name) bool {
	return i == 0 && (w.takeover.pending || (w.ledger.epoch == 1 && w.faults < w.mostFaults))
}

func (w *world) takeOver(name) {
	if w.takeover.pending {
		w.succeed()
		return
	}
	w.say("FAULT: a second leader claims the ledger")
	w.takeover = takeover{pending: true, schedule: w.schedule, started: w.round.IsStarted(), elapsed: w.now}
	// Only a successor can tell whether the record was stored, so that is settled now.
	if w.round.IsFixed() && w.toss() {
		w.say("the first had recorded its membership")
		w.round.Recorded(w.round.Attempt())
		for _, i := range seated {
			w.takeover.schedule.named[i] = w.known(i)
		}
	}
	if w.round.IsClosed() {
		w.takeover.closed, w.takeover.closure = true, w.closure
	}
	w.ledger.epoch, w.faults, w.optional = 2, w.faults+1, true
	if w.hostile {
		w.succeed() // whatever else the first could do to the peers, a hostile world allows anyway
	}
}

func (w *world) succeed() {
	was := w.takeover
	w.say("the second leader resumes attempt %d at %v", was.schedule.attempt, was.elapsed)
	w.elect(was.schedule.layout)
	w.takeover, w.schedule, w.now, w.closure = takeover{}, was.schedule, was.elapsed, was.closure
	handover := commit.Handover{Attempt: uint32(was.schedule.attempt), Closed: was.closed, ResultBits: was.schedule.resultBits()}
	w.codings = was.schedule.codings
	for i, named := range was.schedule.named {
		dropped := was.schedule.dropped[i]
		handover.Seats = append(handover.Seats, commit.Inherited{Contribution: named.contribution(), Dropped: dropped})
		if w.targeted {
			handover.Codings = append(handover.Codings, w.codings.coding(i))
		}
		w.seats[i].arrived = named != none && !dropped
	}
	if w.round.Resume(handover); was.started {
		w.round.ResumeClock(w.clock(), commit.Clock{Elapsed: was.elapsed}, 0)
	}
	w.round.OutOfTouch(w.clock())
	for _, i := range seated {
		w.expectUntil(i, w.now+commit.RoundTrips)
	}
	w.announce()
	w.screen()
	w.followStep()
}
