package rest

import (
	"github.com/commonweal/swarmweave/internal/pb"
)

// An Ending is what has been seen of a run's end since its last committed step.
//
// Nobody announces that end. Most trainers calling one step their last may only be a site's closing time. So resting peers
// are woken in their place, and the run is over once one of those ends there too, or finds no state.
type Ending struct {
	committed uint64
	members   int // of that step
	finishers int // those that have left are soon forgotten
	others    int // members that may go on
	isOver    bool
}

// A Trainer is one volunteer's.
type Trainer struct {
	*Repose
	Report     *pb.Report
	Member     bool
	OnlyRested bool // it has not worked since its last rest
	Stranded   bool // such a one finds no state
}

// IsOver reports whether the run is.
func (e *Ending) IsOver() bool { return e.isOver }

// IsFinished reports whether most who made the last committed step have called it their last, though they may have left.
// No abort undoes that: with overlap, a latecomer is seated only once the step that was begun ahead has ended.
func (e *Ending) IsFinished() bool { return e.members > 0 && 2*e.finishers > e.members }

// Others counts the members whose trainers have not.
func (e *Ending) Others() int { return e.others }

// Watch takes each stage's last receipt, and all the trainers.
func (e *Ending) Watch(receipts []*pb.Receipt, trainers []Trainer) {
	last := receipts[0]
	if last.GetAborted() == "" && last.GetStep() != e.committed {
		*e = Ending{committed: last.GetStep()}
	}
	if last.GetAborted() == "" || last.Rollback() != nil {
		e.members = 0
		for _, receipt := range receipts {
			e.members += len(receipt.GetMembers())
		}
	}
	finished, others, isConfirmed := 0, 0, e.isOver
	for _, t := range trainers {
		if standing := t.Report.GetStanding(); standing.GetFinishing() {
			t.finishedAt = max(t.finishedAt, standing.Trainer.GetStep())
		} else if !t.Report.GetLeaving() {
			t.finishedAt = 0
		}
		switch hasFinished := t.finishedAt >= max(1, e.committed); {
		case t.OnlyRested:
			isConfirmed = isConfirmed || hasFinished || t.Stranded
		case hasFinished:
			finished++
		case t.Member:
			others++
		}
	}
	e.finishers, e.others = max(e.finishers, finished), others
	e.isOver = isConfirmed && e.finishers >= max(others+1, len(receipts))
}
