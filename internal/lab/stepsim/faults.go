package stepsim

import (
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/worker"
)

// A machine that is lost begins to fetch its state after this long.
const rejoinS = 5

// A slowdown, a jam or a cut lasts this long.
const slowForS = 20

func (w *world) scheduleFaults() {
	// Each takes a number between 0 and 1 for its particulars.
	ofWorkers := []struct {
		name      string
		perMinute float64
		strike    func(n *node, draw float64)
	}{
		{"dies", w.Deaths, func(n *node, _ float64) { w.end(n, w.NoticeS) }},
		{"says goodbye", w.Goodbyes, w.leave},
		{"restarts", w.Restarts, w.restart},
		{"is paused", w.Pauses, w.pause},
		{"has its trainer freeze", w.Freezes, w.freeze},
		{"will compute a NaN", w.NaNs, func(n *node, _ float64) { n.mishap = worker.Result{IsRefused: true} }},
		{"will leave some microbatches out", w.Omissions, func(n *node, draw float64) { n.mishap, n.mishaps = worker.Result{IsLeftOut: true}, int(20*draw*draw) }},
		{"will send a NaN on", w.Poisons, func(n *node, _ float64) { n.mishap = worker.Result{Data: poison} }},
		{"has its uplink jammed", w.Jams, w.jam},
		{"is cut off from a neighbour", w.Cuts, w.cut},
		{"slows down", w.Slowdowns, w.slowDown},
		{"has its trainer do something else", w.Breaks, w.takeBreak},
		{"has a contribution put out, if it has one", w.Drops, w.drop},
	}
	for _, f := range ofWorkers {
		w.atRandom(f.perMinute*float64(len(w.slots)), func() {
			if n, draw := w.slots[w.fate.IntN(len(w.slots))], w.fate.Float64(); !n.isDead {
				w.say("worker %v of stage %d, with %.1f microbatches a second, %s", n.id, n.Stage, n.rate, f.name)
				w.tally.Faults++
				f.strike(n, draw)
			}
		})
	}
	w.atRandom(w.Takeovers, w.depose)
	w.atRandom(w.Shortenings, func() {
		w.withOpenStep("is shortened", func(s *step.Step) {
			w.tries[s.Key()].isShortened = true
			s.Shorten()
		})
	})
	w.atRandom(w.Dooms, func() {
		w.withOpenStep("is cancelled", func(s *step.Step) {
			w.tries[s.Key()].isDoomed = true
			s.Doom(step.Abort{Cause: step.Cancelled})
		})
	})
}

func (w *world) atRandom(perMinute float64, do func()) {
	if perMinute > 0 {
		w.after(w.fate.ExpFloat64()*60/perMinute, func() {
			do()
			w.atRandom(perMinute, do)
		})
	}
}

// end is noticed after a while, and the machine comes back with nothing.
func (w *world) end(n *node, noticeS float64) {
	n.isDead, n.diedAt = true, w.now
	w.after(noticeS, func() { n.isListed = false })
	w.after(max(w.NoticeS, rejoinS)+w.StateBits/n.Down, func() { w.start(int(n.id.Peer)) })
}

func (w *world) leave(n *node, _ float64) {
	n.do(func() {
		n.isLeaving = true
		n.core.Leave()
		w.after(n.fromLeaderS(), func() { n.isAway = true })
	})
}

func (w *world) restart(n *node, draw float64) {
	n.isDead, n.diedAt = true, w.now
	w.after(w.NoticeS, func() { n.isListed = false })
	w.after(4*draw, func() {
		n.isListed = false
		w.start(int(n.id.Peer))
	})
}

// pause has the worker go on where it was, though it may have been fenced meanwhile.
func (w *world) pause(n *node, draw float64) {
	if w.now < n.pausedUntil {
		return
	}
	forS := 3 * w.NoticeS * draw
	n.pausedUntil = w.now + forS
	if forS > w.NoticeS {
		w.after(w.NoticeS, func() { n.isListed = false })
		w.after(forS, func() { n.isListed = !n.isDead })
	}
}

// freeze is found out by the peer, which then ends the trainer and starts another.
func (w *world) freeze(n *node, draw float64) {
	if n.isFrozen {
		return
	}
	n.isFrozen = true
	w.after(w.NoticeS, func() {
		n.do(func() {
			n.core.Fail()
			n.isAway, n.running, n.closedThrough = true, 0, 0
			n.restarts++
			clear(n.trainer.graphs)
			w.after(5*draw, func() { n.do(func() { n.isFrozen, n.isAway = false, n.isLeaving }) })
		})
	})
}

// slowDown makes the trainer up to twenty times slower for a while. Its reports show that after a second.
func (w *world) slowDown(n *node, draw float64) {
	change := func(slowness float64) {
		n.slowness = slowness
		w.after(1, n.estimate)
	}
	change(2 + 18*draw*draw)
	w.after(slowForS, func() { change(1) })
}

// jam does the same to the uplink, and the conductor never learns of it.
func (w *world) jam(n *node, draw float64) {
	n.jam = 2 + 18*draw*draw
	w.after(slowForS, func() { n.jam = 1 })
}

// cut has all that a neighbour sends to a worker lost for a while.
func (w *world) cut(n *node, draw float64) {
	if awaited := n.core.Awaited(); len(awaited) > 0 {
		n.cutFrom, n.cutAt, n.cutUntil = awaited[int(draw*float64(len(awaited)))], w.now, w.now+slowForS
	}
}

// takeBreak has the trainer ask for no tasks for a while, as when it evaluates. The conductor sees that after a second.
func (w *world) takeBreak(n *node, draw float64) {
	n.breakFrom, n.breakUntil = w.now, w.now+60*draw*draw
}

// drop has a round lose a worker's latest contribution, or the guard refuse it.
func (w *world) drop(n *node, draw float64) {
	for _, account := range n.core.Report().Steps {
		t := w.tries[account.Key]
		if t == nil || len(account.Contributions) == 0 {
			continue
		}
		r, id := &t.rounds[n.Stage], account.Contributions[len(account.Contributions)-1].ID
		if draw < 0.5 {
			r.Dropped = append(r.Dropped, id)
		} else {
			r.Refused = append(r.Refused, id)
			n.noteRefusal(account.Key)
		}
		return
	}
}

// depose ends the leader. What it has sent may still arrive.
func (w *world) depose() {
	if w.leader != nil {
		w.say("the leader dies")
		w.leader = nil
		w.tally.Takeovers++
		w.after(electionS*(0.1+w.fate.Float64()), w.elect)
	}
}

func (w *world) withOpenStep(what string, do func(*step.Step)) {
	draw := w.fate.IntN(w.Depth)
	if w.leader == nil || draw >= len(w.leader.queue.Open()) {
		return
	}
	if s := w.leader.queue.Open()[draw]; w.tries[s.Key()] != nil {
		w.say("step %d %s", s.Key().Step, what)
		do(s)
	}
}
