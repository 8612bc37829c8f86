package replica

import (
	"cmp"
	"maps"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A binding has what each step's hand-in was computed for, as far as the trainer said.
type binding struct {
	madeIn   map[uint64]uint32  // the stage
	madeWith map[uint64]float64 // the organiser's factor on its local steps
}

// rebind withdraws a hand-in that was computed for another stage or edition than a schedule's, which may be nil.
func (r *Replica) rebind(s *pb.Schedule) {
	if s == nil {
		return
	}
	followed := r.member.Schedule()
	if stage, ok := r.madeIn[s.Step]; ok && !r.fits(stage, s) && (followed == nil || s.Plan >= followed.Plan) {
		r.member.Withdraw(s.Step)
		delete(r.madeIn, s.Step)
	}
	maps.DeleteFunc(r.madeIn, func(step uint64, _ uint32) bool { return step+1 < s.Step })
	maps.DeleteFunc(r.madeWith, func(step uint64, _ float64) bool { return step+1 < s.Step })
}

// fits reports whether what the trainer has computed for a stage may count in a schedule's step. Any vector does that needs no state.
func (r *Replica) fits(stage uint32, s *pb.Schedule) bool {
	factor := cmp.Or(s.LearningRateFactor, 1)
	return stage == s.Stage && cmp.Or(r.madeWith[s.Step], factor) == factor && (r.trainer.At == nil || r.suits(s))
}

// NoteFactor comes before a hand-in is bound. One with the factor 0 fits any.
func (r *Replica) NoteFactor(step uint64, factor float64) {
	if r.madeWith == nil {
		r.madeWith = map[uint64]float64{}
	}
	if _, bound := r.madeIn[step]; !bound {
		r.madeWith[step] = factor
	}
}

// Bind comes before the hand-in of a gradient that was computed on a state, and sees that no other stage can count it.
// It reports false if the peer is in another stage already, or that state has come into doubt.
func (r *Replica) Bind(now time.Time, t Trainer) bool {
	r.NoteTrainer(now, t)
	r.journey.from, r.watch.idleFor = t.At.Step, 0
	step := t.At.Step + 1
	if _, isBound := r.madeIn[step]; (!isBound || r.member.HasRefused(step)) && r.member.Schedule().Step == step {
		if r.Doubts() {
			delete(r.madeIn, step)
			return false
		}
	}
	return r.BindStage(step, t.At.Stage)
}

// Doubts reports whether the trainer's state has come into doubt, by all that is known now.
func (r *Replica) Doubts() bool {
	if r.goal() == nil {
		return false
	}
	r.review()
	return r.isInDoubt()
}

// BindStage is Bind for a trainer that has no state.
func (r *Replica) BindStage(step uint64, stage uint32) bool {
	if s := r.member.Schedule(); s.Step == step && !r.fits(stage, s.Schedule) {
		return false
	}
	if _, bound := r.madeIn[step]; !bound {
		r.madeIn[step] = stage
	}
	return true
}

// IsStale reports whether a hand-in that was computed on this state has been refused or withdrawn.
func (r *Replica) IsStale(at *pb.Position) bool {
	s := r.member.Schedule()
	_, stands := r.madeIn[at.Step+1]
	return s.Step == at.Step+1 && (!stands || s.Stage != at.Stage)
}
