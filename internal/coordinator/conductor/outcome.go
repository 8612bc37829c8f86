package conductor

import (
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/crew"
	"github.com/commonweal/swarmweave/internal/pipeline/outcome"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/message"
)

// In a pipeline a stage's verdict is only what its round has come to. The step decides, and this file makes the receipts of that.

// endHopeless has the step aborted if a stage has done so, or if trainers wait for it and it cannot begin.
func (c *Conductor) endHopeless(now time.Time) {
	for _, s := range c.stages {
		if why := s.whyItCannotBegin(now); why != "" && !s.isDecided() {
			s.abort(now, why)
		}
		if why := s.verdict.GetAborted(); why != "" {
			c.queue.Cancel(step.Abort{Cause: s.cause(), Stage: s.index, Detail: why})
			return
		}
	}
}

// whyItCannotBegin is empty for a stage that merely lacks trainers. The step then waits, and a new plan can hold for it.
func (s *stage) whyItCannotBegin(now time.Time) string {
	p, own := s.oldest(), s.oldest().crews[s.index]
	isOverdue, isAwaited := now.Sub(s.openedAt) > s.deadline, !p.askedAt.IsZero() && now.Sub(p.askedAt) > s.deadline
	switch {
	case s.holdsEditionUp() && isOverdue && !p.isComputing() && !s.round.IsTimed():
		return "its trainers did not finish it, and the organiser's change waited for it"
	case s.isPiping() || s.holdsHandIns() || own.Has((*crew.Stint).IsReady):
	case s.plans.Newest().FirstStepIn(s.index) > s.step && !controls.Halts(p.plan) && (isAwaited || isOverdue && s.awaitsTrainers()):
		return "no trainer of the stage asked for its microbatches, and a new plan waited for its end: check their scripts"
	case isAwaited && own.Has((*crew.Stint).Waits):
		return "no trainer of the stage asked for its microbatches, while others waited for its end: check that their scripts compute them"
	}
	return ""
}

// awaitsTrainers reports whether the newest plan brings the stage a peer that has a trainer.
func (s *stage) awaitsTrainers() bool {
	return slices.ContainsFunc(s.planned(), func(v *volunteer) bool {
		return v.last.GetHasTrainer() && s.oldest().crews[s.index].Stints[v.id] == nil
	})
}

// cause is that of the stage's own abort.
func (s *stage) cause() step.Cause {
	switch {
	case s.started() && (s.tally.Tied || s.whyTainted() != ""):
		return step.Tainted
	case s.started() && !s.rollsBack:
		return step.RoundFailed
	}
	return step.Cancelled
}

// conclude returns the stages' receipts if a record ends their step.
func (c *Conductor) conclude(now time.Time, r step.Record) []*pb.Receipt {
	if !c.isConcluding() {
		return nil
	}
	if r.Abort != nil {
		c.abortAll(now, c.blame(*r.Abort))
	}
	receipts := each(c.stages, func(s *stage) *pb.Receipt { return s.verdict })
	for stage, receipt := range receipts {
		receipt.Repairs = c.repairsOf(c.oldest(), stage)
		if r.Entry != 0 {
			receipt.Key = message.FromKey(r.Key)
		}
		if r.Abort != nil {
			receipt.Cause = string(r.Abort.Cause)
		} else {
			receipt.SketchBefore = c.stages[stage].sketchBefore()
		}
	}
	outcome.Join(receipts, each(c.stages, func(s *stage) *pb.Receipt { return s.last }))
	return receipts
}

// abortAll gives every stage the verdict, even in a run that is paused.
func (c *Conductor) abortAll(now time.Time, abort step.Abort) {
	for _, s := range c.stages {
		why := outcome.ForAnotherStage(abort.Stage)
		if s.index == abort.Stage {
			why = abort.Detail
		}
		if s.verdict.GetAborted() == "" {
			s.settle(now, s.abortion(now, why))
		}
	}
}

// blame names whom the table cannot. That comes before any receipt, as those pass the sentences on.
func (c *Conductor) blame(abort step.Abort) step.Abort {
	p := c.oldest()
	switch abort.Cause {
	case step.Mismatch:
		for _, suspect := range crew.WhoMisweighed(each(c.stages, (*stage).workers)) {
			c.stages[suspect.Stage].seatOf[suspect.ID].stint().Misweighed = suspect.Blame
			abort.Stage = suspect.Stage
			abort.Detail = fmt.Sprintf("the stages have counted different weights, and that of %s fits its microbatches least: "+
				"every stage's trainer must weigh a microbatch alike", c.nameOrID(suspect.ID))
		}
	case step.Overdue:
		if suspect, isFound := p.work.WhoHoldsUp(); isFound {
			c.volunteers[suspect.Peer].form.Judge(p.key.Step, step.Failure)
			abort.Stage, abort.Detail = suspect.Stage, fmt.Sprintf("%s has passed too few microbatches on, and %s", c.nameOrID(suspect.Peer), abort.Detail)
		}
	default:
	}
	return abort
}

func (s *stage) workers() []crew.Worker {
	return each(those(s.seats, (*seat).isMember), func(seat *seat) crew.Worker {
		return crew.Worker{ID: seat.id, Person: seat.person, Stage: s.index, Weight: seat.Weight(), Microbatches: float64(seat.cellsCounted()) / float64(s.visits())}
	})
}

// repairsOf lists a stage's fenced seats.
func (c *commons) repairsOf(p *passage, stage int) (repairs []*pb.Repair) {
	for _, seat := range p.seats {
		if seat.Stage == stage && seat.Fault != 0 {
			repairs = append(repairs, &pb.Repair{Id: seat.Peer, Name: c.nameOrID(seat.Peer), Fault: pb.Fault(seat.Fault), Cells: uint32(seat.Lost)})
		}
	}
	return repairs
}

func (c *Conductor) logRepairs(entry step.Entry) {
	for _, r := range entry.Records {
		p := c.passageOf(r.Key)
		if p == nil || r.Entry == entry.Number {
			continue
		}
		for _, fence := range r.Fences {
			seat := p.seats[fence.Seat-1]
			c.log.Info("fenced", "stage", seat.Stage, "step", r.Step, "peer", c.nameOrID(seat.Peer), "fault", pb.Fault(fence.Fault), "spared", len(fence.Spared))
		}
		for _, yield := range r.Yields {
			seat := p.seats[yield.Seat-1]
			c.log.Info("yielded", "stage", seat.Stage, "step", r.Step, "peer", c.nameOrID(seat.Peer), "cells", yield.Cells.CountWithout())
		}
	}
}

// judgeWorkers goes only by steps that commit. If two workers refuse one cell, the fault is neither's.
func (c *Conductor) judgeWorkers(ended *step.Step) {
	if ended.Phase() != step.Committed {
		return
	}
	worst := map[uint64]step.Fault{}
	for _, seat := range ended.Seats() {
		if seat.Lost > 0 || seat.Fault == 0 { // a fence that has spared all has cost nothing
			worst[seat.Peer] = max(worst[seat.Peer], seat.Fault)
		}
	}
	for id, fault := range worst {
		if v := c.volunteers[id]; v != nil {
			v.form.Judge(ended.Key().Step, fault)
		}
	}
	for _, later := range c.queue.Open() {
		for _, seat := range later.Seats() {
			if v := c.volunteers[seat.Peer]; v != nil && seat.Fault != 0 && worst[seat.Peer] != 0 {
				v.form.Forgive(later.Key().Step)
			}
		}
	}
}
