// Package survey decides when a run needs a new plan, and puts the swarm into the terms of package placement for it.
package survey

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// SeatKeptFor is how long a peer that nobody hears keeps its place in the plan.
	SeatKeptFor = 30 * time.Second
	// A pipeline's worker keeps it for longer, if its stage goes on well. A new one would hold only beyond the open steps.
	workersSeatKeptFor = 2 * time.Minute
	// MissedAfter is when the plan stops counting on it, if others wait for its stage.
	MissedAfter = 8 * time.Second
	// With nobody coming or going, the plan is held against the measurements this often.
	routineEvery = 30 * time.Second
	// A plan sends every peer a new schedule, and the more peers there are, the more often one comes or goes.
	// So surveys are spaced by this much for each.
	gapPerPeer = time.Millisecond
	// Before the first step, a rehearsal may lead to a better plan, which is rehearsed in turn.
	mostTrials = 2
	// Every plan is stored, and sent to all. So a key that keeps leaving and coming back is placed at once only so many times.
	placingsAtFirst, placingEvery = 8, 5 * time.Second
)

// A Surveyor remembers one leader's surveys and plans.
type Surveyor struct {
	surveyedAt, plannedAt time.Time
	departed, missing     int  // of the newest plan's peers, at the last roll
	workersChanged        bool // since the last survey
	trials                int  // plans made from rehearsals, before the first step
	settled               bool // the rehearsed plan is the one to start with

	searched  lastSearch
	forms     map[uint64]form
	workers   map[uint64]worker
	landmarks map[uint64]int       // how many a peer's site was inferred from
	paidAt    map[uint64]time.Time // when a peer will have its whole allowance of placings back
}

// NewSurveyor has seen nothing yet.
func NewSurveyor() *Surveyor {
	return &Surveyor{forms: map[uint64]form{}, workers: map[uint64]worker{}, landmarks: map[uint64]int{}, paidAt: map[uint64]time.Time{}}
}

// A Run is how far the work has come.
type Run struct {
	Plans     *plans.Book
	Controls  *pb.Controls // the organiser's latest
	Stages    []Stage
	LedSince  time.Time
	Begun     bool // somebody has handed in
	Pipelined bool
	// HasOffWork says that some peer's trainer has long taken no part.
	HasOffWork bool
	// RehearsesOnce says that it begins with the first plan that is made from measurements.
	RehearsesOnce bool
}

// A Stage is one of them at its open step.
type Stage struct {
	plans.Front
	Last                *pb.Receipt
	OpenedAt, StartedAt time.Time
	Started             bool
	Rehearsing          bool // it has peers, and has yet to measure them
	Skipping            bool // it aborts its steps up to a plan that gives it peers
	// By the estimates: its whole round, and the parts that are left.
	RoundTakes, UploadsTake time.Duration
	Period                  time.Duration // of its last step
}

// An Answer is one peer's to the roll call.
type Answer struct {
	ID           uint64
	Present      bool // it has introduced itself, and does not count as gone
	Unheard      time.Duration
	Barred       bool // revoked or suspended
	Leaving      bool
	IsLeftBehind bool // it is of a restored plan, and has not been heard since
	Missed       bool // a step has committed without it
	IsAwaited    bool // it works in a pipeline, or in a stage that waits for machines
	IsSpared     bool // it works in a pipeline's stage that has enough others
	Landmarks    int  // how many it has timed
}

// NoteWorkers calls for a survey, as a peer has gone off work or could be put to it.
func (s *Surveyor) NoteWorkers() { s.workersChanged = true }

// IsSettled reports whether the rehearsed plan is the one to start with.
func (s *Surveyor) IsSettled() bool { return s.settled }

// Forget drops what is known of a peer.
func (s *Surveyor) Forget(id uint64) {
	delete(s.forms, id)
	delete(s.landmarks, id)
	delete(s.paidAt, id)
}

// IsReady reports whether the last survey is old enough for a roll of so many to be called.
func (s *Surveyor) IsReady(now time.Time, peers int) bool {
	return now.Sub(s.surveyedAt) >= time.Duration(peers)*gapPerPeer
}

// Begin returns a survey if a new plan may be called for, or nil. Give it to Describe.
func (s *Surveyor) Begin(now time.Time, run Run, answers []Answer) *Survey {
	roll := s.callRoll(now, run.Plans, answers)
	s.workersChanged = s.workersChanged || roll.departures > s.departed || len(roll.missing) != s.missing
	s.departed, s.missing = roll.departures, len(roll.missing)
	survey := &Survey{Present: roll.present, missing: roll.missing}
	switch {
	case len(roll.present) == 0:
		return nil
	case roll.hasBarred || run.Plans.IsOutnumbered() || controls.Lacks(run.Plans.Newest(), run.Controls) || s.callsForPlan(now, run, roll.turnover):
		survey.tidies, s.trials, s.settled = true, 0, false
	case run.Begun:
		if !s.isRoutineDue(now, run) {
			return nil
		}
	case !s.settled && !slices.ContainsFunc(run.Stages, func(stage Stage) bool { return stage.Rehearsing }):
		if run.RehearsesOnce && s.trials > 0 {
			s.settled = true
			return nil
		}
		survey.trial = true
	case s.workersChanged && run.HasOffWork: // the first step waits for ever for a stage without trainers
	case !roll.hasSighted: // a newcomer may be placed before it has timed every coordinator, and a rehearsal finds no port of a wrong site
		return nil
	}
	s.surveyedAt, s.workersChanged = now, false
	return survey
}

func (s *Surveyor) isRoutineDue(now time.Time, run Run) bool {
	if now.Sub(run.LedSince) <= commit.SilentAfter {
		return false
	}
	isNewlyTied := func(stage Stage) bool { return len(stage.Last.GetTie()) > 0 && stage.OpenedAt.After(s.surveyedAt) }
	hasNews := s.workersChanged || s.hasFirstFigures(now, run) || slices.ContainsFunc(run.Stages, isNewlyTied)
	return hasNews || now.Sub(s.surveyedAt) > routineEvery
}

// hasFirstFigures reports whether a pipeline's first round has just shown what the rehearsals could only hint at.
// The next step begins with its receipt, so a plan that waited for that would come a step late.
func (s *Surveyor) hasFirstFigures(now time.Time, run Run) bool {
	first := run.Stages[0]
	if !run.Pipelined || first.Last != nil || !first.Started {
		return false
	}
	mostlyOver := first.StartedAt.Add(first.RoundTakes * 2 / 3)
	return now.After(mostlyOver) && s.surveyedAt.Before(mostlyOver)
}

// Conclude takes a placed survey, and reports whether it calls for a plan. The run may have begun during the search.
func (s *Surveyor) Conclude(survey *Survey, begun bool) bool {
	if !survey.trial {
		return !survey.changesNothing()
	}
	s.trials++
	s.settled = survey.changesNothing() || s.trials > mostTrials || begun
	return !s.settled
}

// Planned says that a plan has been stored.
func (s *Surveyor) Planned(now time.Time, newcomers []uint64) {
	s.plannedAt, s.departed = now, 0
	for _, id := range newcomers {
		s.paidAt[id] = now.Add(max(0, s.paidAt[id].Sub(now)) + placingEvery)
	}
}
