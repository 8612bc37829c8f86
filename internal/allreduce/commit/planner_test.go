package commit_test

import (
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
)

// This file is the policy around the core in the search, honest or hostile.

// canPropose lets a hostile planner propose anything. An honest one acts early only against a peer that has stalled.
func (w *world) canPropose(i name) bool {
	return w.hostile || (w.takesPart(i) && w.peers[i].has(stalledUp|stalledDown))
}

func (w *world) propose(i name) {
	w.optional, w.proposals = true, w.proposals+int(bit(w.hostile))
	switch {
	case w.planned.owns(i) && w.toss():
		w.relieve(i)
	case !w.isMember(i):
		w.admit(i)
	case w.hostile || w.peers[i].has(stalledUp):
		w.drop(i)
	}
}

// meddles tosses for a hostile planner's proposal.
func (w *world) meddles() bool {
	if !w.hostile || !w.toss() {
		return false
	}
	w.proposals++
	return true
}

func (w *world) drop(i name) {
	wasClosed := w.round.IsFixed()
	if inTime := w.clock().Add(w.seats[i].due - w.now); w.round.Drop(w.clock(), int(i), inTime) {
		w.breaks("a proposal dropped %v, which was forecast to be in time", i)
	}
	if w.round.Drop(w.clock(), int(i), w.clock().Add(time.Hour)) {
		w.say("the planner drops %v", i)
		w.checkProposedDrop(i, wasClosed)
		w.dropped(i)
	}
}

func (w *world) admit(i name) {
	wasClosed := w.round.IsFixed()
	if w.round.Admit(w.clock(), int(i)) {
		w.say("the planner admits %v", i)
		w.checkAdmission(i, wasClosed)
		w.retried()
	}
}

func (w *world) relieve(i name) {
	w.say("the planner relieves %v of its slices", i)
	w.seats[i].relieved = true
}

func (w *world) proposeTerms(i name) {
	seat := &w.seats[i]
	// Nothing but the core's own knowledge keeps a revoked peer from serving.
	relieved := seat.relieved || (!w.takesPart(i) && !w.peers[i].has(revoked))
	w.round.Propose(int(i), commit.Terms{Allowance: seat.allowance, Relieved: relieved, Lagging: seat.lagging})
}

func (w *world) extend(i name) {
	w.say("the planner gives %v all the time in the world", i)
	w.allow(i, time.Hour)
}

func (w *world) allow(i name, until time.Duration) {
	if w.round.IsStarted() {
		w.seats[i].allowance = max(w.seats[i].allowance, until-searchDeadline)
		w.proposeTerms(i)
		w.expectUntil(i, until)
	}
}

// expectUntil notes that the core must now wait for a member until some time.
func (w *world) expectUntil(i name, until time.Duration) {
	if w.round.IsStarted() {
		w.seats[i].due = min(max(w.seats[i].due, until), lastCall)
	}
}

// reslice passes each slice whose owner cannot keep it to its mirror, or to anybody, and names a new mirror.
func (w *world) reslice() {
	next := w.planned
	for slice := range w.slices() {
		s := &next[slice]
		if w.round.IsSettled() && s.owner != nobody {
			continue
		}
		if !w.mayOwn(s.owner) {
			if s.owner, s.mirror = s.mirror, nobody; !w.mayOwn(s.owner) {
				s.owner = w.pickOwner(nobody)
			}
		}
		if w.begins[slice].mirror != nobody && !w.mayOwn(s.mirror) {
			s.mirror = w.pickOwner(s.owner)
		}
	}
	moved := next[0].owner != w.planned[0].owner || next[1].owner != w.planned[1].owner
	for _, i := range everybody {
		if w.hostile {
			w.seats[i].relieved = false // it may be given a slice again
		} else if moved && w.known(i) != none {
			w.allow(i, w.now+resendTakes)
		}
	}
	w.changed, w.planned = w.changed || next != w.planned, next
}

func (w *world) pickOwner(but name) name {
	picked := nobody
	for _, i := range everybody {
		if i != but && w.mayOwn(i) && (picked == nobody || w.toss()) {
			picked = i
		}
	}
	return picked
}
