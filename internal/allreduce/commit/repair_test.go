package commit_test

// This file has the search's pipeline, whose step changes what a member is to hand in.

// canRepair keeps a fair world from doing so when no time is left for an upload.
func (w *world) canRepair(i name) bool {
	return w.repairs && i != guest && w.round.IsStarted() && (w.hostile || w.now <= lastCall-resendTakes)
}

// repair folds a further contribution into a peer's hand-in, or takes all that it has out of the step.
func (w *world) repair(i name) {
	w.optional, w.proposals = true, w.proposals+1
	if p := &w.peers[i]; p.has(silent|restarted) || w.toss() {
		w.say("the step voids what %v has contributed", i)
		p.wanted = nothing
	} else {
		w.say("%v contributes again", i)
		p.wanted = folded
	}
	w.followStep()
}

// followStep is what every leader does about that.
func (w *world) followStep() {
	for _, i := range seated {
		wanted := w.peers[i].wanted
		if wanted == none || wanted == w.known(i) {
			continue
		}
		w.round.Replace(w.clock(), int(i), wanted.contribution())
		if w.expectUntil(i, w.now+searchDeadline); w.isMember(i) {
			w.seats[i].arrived, w.closure = false, closure{}
			w.retried()
		}
	}
}
