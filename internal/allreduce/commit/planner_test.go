package commit_test

// This file is the policy around the core in the search, honest or hostile.

// canPropose lets a hostile planner propose anything. An honest one acts early only against a peer that has stalled.
func (w *world) canPropose(i name) bool {
	return w.hostile || (w.isMember(i) && w.peers[i].has(stalledUp|stalledDown))
}

func (w *world) propose(i name) {
	w.optional, w.proposals = true, w.proposals+int(bit(w.hostile))
	switch {
	case !w.isMember(i):
		w.admit(i)
	case i == w.owner && w.toss():
		w.relieve()
	case w.hostile || w.peers[i].has(stalledUp):
		wasClosed := w.round.IsFixed()
		if w.round.Drop(int(i)) {
			w.say("the planner drops %v", i)
			w.checkProposedDrop(i, wasClosed)
			w.dropped(i)
		}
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

func (w *world) admit(i name) {
	wasClosed := w.round.IsFixed()
	if w.round.Admit(w.clock(), int(i)) {
		w.say("the planner admits %v", i)
		w.checkAdmission(i, wasClosed)
		w.retried()
	}
}

func (w *world) relieve() {
	w.say("the planner relieves %v of its slice", w.owner)
	w.seats[w.owner].relieved = true
}

func (w *world) extend(i name) {
	w.say("the planner gives %v another deadline's time", i)
	w.round.Extend(int(i), deadline)
	w.seats[i].due = lastCall
}

func (w *world) excuse(i name) {
	if w.round.Excuse(int(i), w.clock().Add(resendTakes)); w.round.IsStarted() {
		w.seats[i].due = min(max(w.seats[i].due, w.now+resendTakes), lastCall)
	}
}

// reslice passes the slice to its mirror, or to anybody, and names a new mirror.
func (w *world) reslice() {
	owner, mirror := w.owner, w.mirror
	if !w.round.IsSettled() || owner == nobody {
		if !w.mayOwn(owner) {
			if owner, mirror = mirror, nobody; !w.mayOwn(owner) {
				owner = w.pickOwner(nobody)
			}
		}
		if w.mirrors && !w.mayOwn(mirror) {
			mirror = w.pickOwner(owner)
		}
	}
	for _, i := range everybody {
		if w.hostile {
			w.seats[i].relieved = false // it may be given the slice again
		} else if owner != w.owner && w.known(i) != none {
			w.excuse(i)
		}
	}
	w.changed = w.changed || owner != w.owner || mirror != w.mirror
	w.owner, w.mirror = owner, mirror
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
