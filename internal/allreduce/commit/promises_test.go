package commit_test

import (
	"cmp"
	"fmt"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
)

// This file has what the search checks. It goes by what the peers really hold and what the leader has been told, and
// asks the core only who is a member, with which hand-in, and whether the membership is closed.

func (w *world) breaks(format string, args ...any) {
	w.broken = cmp.Or(w.broken, fmt.Sprintf(format, args...))
}

func (w *world) mayReceive(i name) bool {
	return !w.isGone(i) && (w.seats[i].holds || !w.seats[i].lagging)
}

func (w *world) mayKeep(i name) bool { return w.mayReceive(i) && !w.peers[i].has(diskFull) }

func (w *world) copiesNeeded() int { return min(3, w.count(w.mayKeep)) }

func (w *world) checkDecision(d commit.Decision) {
	if w.ledger.outcomes > 0 {
		w.breaks("the step has a second outcome")
	}
	if d.Abort != "" {
		if w.say("the core aborts"); !w.hostile {
			w.breaks("the round aborted, though the planner was honest and an owner was left")
		}
		return
	}
	if w.say("the core commits"); !w.hostile && w.now >= hardEnd {
		w.breaks("the round idled until the hard end, though the planner was honest")
	}
	named := average{attempt: uint8(w.round.Attempt()), codings: codings{targeted: w.targeted, coarseResult: w.codings.coarseResult}}
	for _, i := range seated {
		if w.isMember(i) {
			if named.of[i] = w.known(i); named.of[i] == none {
				w.breaks("the commit names %v, which has not handed in", i)
			}
			named.coarse[i] = w.codings.coarse[i]
			if wanted := w.peers[i].wanted; wanted != none && wanted != named.of[i] {
				w.breaks("the commit names a hand-in of %v that its step has replaced", i)
			}
			if w.isBarred(i) {
				w.breaks("the commit names %v, in spite of a finding against it", i)
			}
		}
	}
	w.checkCodings()
	if got := averageOf(d.Digest); got != named || d.Tag != named.tag() {
		w.breaks("the commit names %v, but its digest is of %v", named, got)
	}
	if disks := w.count(func(i name) bool { return w.peers[i].disk == named }); disks < max(1, w.copiesNeeded()) {
		w.breaks("the committed result is on only %d disks", disks)
	}
}

func (w *world) isBarred(i name) bool {
	return w.peers[i].has(revoked) || (w.peers[i].has(invalid) && w.known(i) == first)
}

// checkClockIsSealed tries the ways in which a leader could put a round off that it has just reviewed.
func (w *world) checkClockIsSealed() {
	startedAt := w.round.StartedAt()
	w.round.Pause(w.clock().Add(-time.Hour), w.clock())
	if w.round.ResumeClock(w.clock().Add(time.Hour), commit.Clock{}, 0); !w.round.StartedAt().Equal(startedAt) {
		w.breaks("the clock is put back for a time in which the leader led")
	}
}

func (w *world) checkEnd() {
	if w.now >= hardEnd && !w.decided {
		w.breaks("the round is still open at its hard end")
	}
}

// checkRetry rules out a livelock: drops, admissions and disagreements are bounded in a fair world, and all else is progress.
func (w *world) checkRetry() {
	if w.round.IsRetrying() != w.mustRetry {
		w.breaks("a retry does not go with a change of membership or a disagreement")
	}
}

// A verdict says what a review may do with a member.
type verdict struct {
	member bool
	mustGo bool // the round is waiting for it past its due time
	mayGo  bool // its own hand-in or part is wanted, and it is gone or late
	// It cannot keep the result, and fewer than three can.
	cannotKeep bool
}

func (w *world) judge(i name, lacking bool) verdict {
	if !w.isMember(i) {
		return verdict{}
	}
	holds := func(j name) bool { return w.seats[j].holds && !w.isGone(j) }
	wanted := w.known(i) == none || (lacking && w.known(i) != nothing && w.count(holds) < max(1, min(3, w.count(w.mayReceive))))
	return verdict{
		member: true, mustGo: wanted && w.isLate(i), mayGo: wanted && (w.isLate(i) || w.isGone(i)),
		cannotKeep: !w.mayKeep(i) && w.copiesNeeded() < 3,
	}
}

func (w *world) checkReview(verdicts [size]verdict) {
	for _, i := range seated {
		switch v := verdicts[i]; {
		case v.mustGo && w.isMember(i):
			w.breaks("%v is waited for past its due time", i)
		case !v.member || w.isMember(i):
		case !v.mayGo:
			w.breaks("%v is dropped, though it is not known to be late or lost with a part of its own", i)
		case w.hostile: // it may have left no time to send again
		case !w.peers[i].has(silent | returned | restarted | stalledUp):
			w.breaks("%v is dropped, though nothing was ever wrong with its own upload", i)
		default:
			w.checkClosure()
		}
	}
	for _, i := range seated {
		if verdicts[i].member && !w.isMember(i) {
			w.dropped(i)
		}
	}
	if w.round.IsFixed() && !w.closure.closed {
		w.say("the core closes the membership")
		if w.count(func(i name) bool { return !w.seats[i].arrived }) > 0 && w.count(func(i name) bool { return w.seats[i].holds }) == 0 {
			w.breaks("the membership closes while some part has yet to arrive")
		}
		w.noteClosure()
	}
}

func (w *world) checkProposedDrop(i name, wasClosed bool) {
	if wasClosed || w.closure.closed {
		w.breaks("a proposal took %v out of a closed membership", i)
	}
	if w.seats[i].arrived {
		w.breaks("a proposal dropped %v, whose parts had all arrived", i)
	}
}

func (w *world) checkAdmission(i name, wasClosed bool) {
	if wasClosed || w.closure.closed {
		w.breaks("a proposal put %v into a closed membership", i)
	}
	if i == guest || w.isBarred(i) {
		w.breaks("%v is admitted, though it has no right to count", i)
	}
	if w.isLate(i) {
		w.breaks("%v is admitted past its due time", i)
	}
}

// A closure remembers the close, until a drop or a disagreement ends it.
type closure struct {
	closed bool
	// absorbed counts the faults that the close has made good. One that the leader had yet to notice is not among them.
	absorbed int
}

func (w *world) noteClosure() {
	w.closure.closed = true
	if w.hostile {
		return
	}
	w.closure.absorbed = w.faults
	for _, i := range everybody {
		switch p := &w.peers[i]; {
		case !w.takesPart(i):
		case p.has(restarted):
			w.closure.absorbed -= 2 // reports do not say of which hand-in the parts are, so the close may rest on a mixture
		case p.has(stalledUp | stalledDown | badMemory), p.has(silent) && !w.isGone(i):
			w.closure.absorbed--
		}
	}
}

func (w *world) checkClosure() {
	if w.closure.closed && w.faults-w.closure.absorbed < 2 {
		w.breaks("a single failure changed a closed membership")
	}
}
