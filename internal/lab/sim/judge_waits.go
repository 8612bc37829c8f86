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
		j.extraWork = append(j.extraWork, work{span{j.w.now, j.w.now + takes}, at.step, at.stage % int(j.w.settings.Stages)})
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
	// A stage may wait without end while none of its peers can go on from a state.
	ableAt [mostStages]time.Duration
	unable [mostStages][]span
	// A step is not opened while some stage has no trainer. The check of progress sees that a plan mends that.
	unmanned []span
	held     []span // in which `status` said that some stage of a production run waits for more machines
}

// asksFor reports whether a trainer is there for a step's microbatches, or waits for their end.
func asksFor(report *pb.Report, step uint64) bool {
	return slices.ContainsFunc(report.Work.GetAsks(), func(ask *pb.Ask) bool { return ask.Step == step && (ask.Serves || ask.Waits) })
}

// checkStep bounds a step's microbatches. From their end, each stage's round has a clock of its own.
func (j *judge) checkStep(t *term, report *pb.Report) {
	w, step := j.w, j.w.ledger.openStep(0)
	plan := w.ledger.planFor(step)
	if isBeyondTheEnd := w.isEnding && step > w.round; !w.isPipelined() || plan == nil || controls.Halts(plan) || isBeyondTheEnd {
		return
	}
	c := j.stepClock
	if c == nil || c.epoch != t.epoch || c.plan != plan.Version || c.step != step {
		if !asksFor(report, step) {
			return
		}
		c = &stepClock{epoch: t.epoch, plan: plan.Version, step: step, askedAt: w.now}
		j.stepClock = c
	}
	if !j.isOpen(step) && !w.hasTrainers(step) {
		c.unmanned = []span{{c.askedAt, w.now}}
	}
	if report.Step != step || report.Plan != plan.Version || !canGoOn(report) {
		return
	}
	key := stepKey{report.Stage, step}
	if since := max(c.askedAt, c.ableAt[key.stage]); w.now-since > deafAfter {
		c.unable[key.stage] = append(c.unable[key.stage], span{since, w.now})
	}
	c.ableAt[key.stage] = w.now

	allowed := microbatchesTake
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.habits.sluggishUntil > c.askedAt }) {
		allowed *= sluggishBy
	}
	if clock := j.clocks[key]; w.now-c.askedAt <= allowed || clock != nil && clock.epoch == t.epoch {
		return
	}
	// Microbatches have no deadline, and take as long as the links need. They wait for a stage that has no state.
	excuses := slices.Concat(j.leaderless, j.outages, c.unable[key.stage], c.held, c.unmanned, j.throttles, j.workIn(step, step), []span{j.stalls[key], {0, j.calledOffAt(step)}})
	if led := (span{c.askedAt, w.now}).outside(excuses); led > allowed {
		j.violate(hardEnds, "stage %d holds step %d up %v after a trainer asked for microbatches, which still go on; the limit is %v", key.stage, step, led, allowed)
	}
}

// hasTrainers reports whether each stage has one that runs, has the stage's state, and would take a step's microbatches.
func (w *world) hasTrainers(step uint64) bool {
	for stage := range w.settings.Stages {
		isThere := func(id uint64) bool {
			p := w.running(id)
			if p == nil || p.leaving || w.now < max(p.habits.hungUntil, p.habits.absentUntil, p.habits.weightlessUntil, p.pausedUntil) {
				return false
			}
			at := p.trainer.model.at
			return !w.hasState() || at != nil && at.Stage == stage && at.Step+1 == step
		}
		if !slices.ContainsFunc(w.ledger.placed(int(stage), step), isThere) {
			return false
		}
	}
	return true
}

// canGoOn reports whether a peer has a state of its stage, or needs none.
func canGoOn(report *pb.Report) bool {
	s := report.Standing
	isOfStage := func(saved *pb.Snapshot) bool { return saved.Stage == report.Stage }
	isSaveOfStage := func(save *pb.Save) bool { return isOfStage(save.Snapshot) }
	return !report.Leaving && (s == nil || (!s.Stuck && ((s.Trainer != nil && s.Trainer.Stage == report.Stage) || slices.ContainsFunc(s.Saved, isOfStage) || slices.ContainsFunc(s.Saves, isSaveOfStage))))
}
