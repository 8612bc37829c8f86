package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A pipeline's round waits for the other stages. That has a limit, as each of them has one, whether or not its trainers hand in.

// No story's microbatches take longer under one conductor, with all its patience, unless a trainer is made sluggish.
const microbatchesTake = 30 * time.Second

// That limit, and the one on mending, are for steps of this many microbatches. The 80 of a step that deals long take a slow
// machine 17 s without any fault.
const usualMicrobatches = 20

// A work is the time in which a trainer at its usual speed does a pass of a microbatch beyond those. Nobody waits in it.
type work struct {
	span
	step  uint64
	stage int
}

func (j *judge) noteWork(at pass, takes time.Duration) {
	if j.w.dealsLong && at.microbatch >= usualMicrobatches {
		j.extraWork = append(j.extraWork, work{span{j.w.now, j.w.now + takes}, at.step, at.stage})
	}
}

// workIn takes the first and the last of some steps. All stages wait for the busiest, and work beside it, so only that one's counts.
func (j *judge) workIn(from, to uint64) []span {
	var byStage [mostStages][]span
	for _, w := range j.extraWork {
		if from <= w.step && w.step <= to {
			byStage[w.stage] = append(byStage[w.stage], w.span)
		}
	}
	ever := span{0, j.w.now}
	return slices.MinFunc(byStage[:], func(a, b []span) int { return cmp.Compare(ever.outside(a), ever.outside(b)) })
}

// A stepClock starts when the conductor in office hears that a trainer asks for microbatches.
type stepClock struct {
	epoch, plan, step uint64
	askedAt           time.Duration
	handedInAt        time.Duration            // in any stage
	closedAt          map[uint32]time.Duration // by stage
	// A stage may wait without end while none of its peers can go on from a state.
	ableAt [mostStages]time.Duration
	unable [mostStages][]span
	held   []span // in which `status` said that some stage of a production run waits for more machines
}

// noteClose is told of each course that a conductor sends.
func (j *judge) noteClose(t *term, course *pb.Course) {
	c := j.stepClock
	if c == nil || !course.GetClosed() || t.epoch != c.epoch || course.Plan != c.plan || course.Step != c.step {
		return
	}
	if _, noted := c.closedAt[course.Stage]; !noted {
		c.closedAt[course.Stage] = j.w.now
	}
}

// checkStep bounds a step's microbatches, and each stage's round from their end.
func (j *judge) checkStep(t *term, report *pb.Report) {
	w, step := j.w, j.w.ledger.openStep(0)
	plan := w.ledger.planFor(step)
	if !w.isPipelined() || plan == nil || controls.Halts(plan) {
		return
	}
	c := j.stepClock
	if c == nil || c.epoch != t.epoch || c.plan != plan.Version || c.step != step {
		if shift := report.Shift; !shift.GetAsked() || shift.Plan != plan.Version || shift.Step != step {
			return
		}
		c = &stepClock{epoch: t.epoch, plan: plan.Version, step: step, askedAt: w.now, closedAt: map[uint32]time.Duration{}}
		j.stepClock = c
	}
	if report.Step == step && report.HandIn.GetId() != 0 && c.handedInAt == 0 {
		c.handedInAt = w.now
	}
	if report.Step != step || report.Plan != plan.Version || !canGoOn(report) {
		return
	}
	key := stepKey{report.Stage, step}
	if since := max(c.askedAt, c.ableAt[key.stage]); w.now-since > deafAfter {
		c.unable[key.stage] = append(c.unable[key.stage], span{since, w.now})
	}
	c.ableAt[key.stage] = w.now

	// A hand-in within a deadline starts the round's clock. Otherwise it runs from the close.
	what, from, allowed := "its microbatches ended", c.closedAt[key.stage], w.deadline()+w.hardEnd()
	if from == 0 {
		what, from, allowed = "a trainer asked for microbatches, which still go on", c.askedAt, microbatchesTake
		if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.habits.sluggishUntil > c.askedAt }) {
			allowed *= sluggishBy
		}
	}
	if report.Shift.GetAhead() && c.closedAt[key.stage] != 0 { // until somebody hands in, nobody waits for a step that was begun ahead
		from = max(from, cmp.Or(c.handedInAt, w.now))
	}
	if w.now-from <= allowed {
		return
	}
	excuses := slices.Concat(j.leaderless, j.outages, c.unable[key.stage], j.waitsForOthers(key))
	if c.closedAt[key.stage] == 0 {
		excuses = slices.Concat(excuses, c.held, j.throttles, j.workIn(step, step)) // microbatches have no deadline, and take as long as the links need
	}
	if led := (span{from, w.now}).outside(excuses); led > allowed {
		j.violate(hardEnds, "stage %d holds step %d up %v after %s; the limit is %v", key.stage, step, led, what, allowed)
	}
}

// canGoOn reports whether a peer has a state of its stage, or needs none.
func canGoOn(report *pb.Report) bool {
	s := report.Standing
	isOfStage := func(saved *pb.Snapshot) bool { return saved.Stage == report.Stage }
	isSaveOfStage := func(save *pb.Save) bool { return isOfStage(save.Snapshot) }
	return !report.Leaving && (s == nil || (!s.Stuck && ((s.Trainer != nil && s.Trainer.Stage == report.Stage) || slices.ContainsFunc(s.Saved, isOfStage) || slices.ContainsFunc(s.Saves, isSaveOfStage))))
}
