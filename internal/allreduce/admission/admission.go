// Package admission holds the rules that protect every run without being asked for: an absurd contribution is left
// out, and a step with under half of its stage's voters does not commit.
//
// The rules are pure functions of what the peers report, and of the stage's last receipt. They guard against accidents.
// A peer that lies about its norm is caught only by the run's bounds. Journal 44 has the measurements behind them.
package admission

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A Stage is what is known of one stage's open step.
type Stage struct {
	Seats []Seat
	Last  *pb.Receipt // nil before the first step
	// HasBatch says that the members have counted half of a pipeline's microbatches, so it does not matter how many they are.
	HasBatch bool
}

// A Seat is one peer of the stage.
type Seat struct {
	ID           uint64
	Drop         *pb.Drop // nil for a member
	HandedIn     bool
	Weight, Norm float64
	// LateIn is the last step during which its trainer handed in for an earlier one, or 0.
	LateIn uint64
	// MissedFirstStep says that this was step 1, so it had a trainer then, though nobody knew.
	MissedFirstStep bool
	// IsRefused says that its input was refused, and that its trainer has had time to bring another.
	IsRefused bool
	// HasResigned says that it has left, finished, moved or been put out, or rests.
	HasResigned, HasTrainer, IsSilent bool
}

func (s Seat) isMember() bool { return s.Drop == nil }

// Scale is for the receipt of a step that commits. An abort passes the last receipt's on.
func (s Stage) Scale() *pb.Scale {
	members := Stage{Seats: slices.DeleteFunc(slices.Clone(s.Seats), func(seat Seat) bool { return !seat.isMember() || seat.Weight == 0 })}
	weight, norm := members.medians()
	last := s.Last.GetScale()
	if s.hasAbsurdFounder(members) {
		last = nil
	}
	isAlone := len(members.Seats) == 1
	return &pb.Scale{Weight: raise(last.GetWeight(), weight, weightFactor, isAlone), Norm: raise(last.GetNorm(), norm, normFactor, isAlone)}
}

// hasAbsurdFounder reports whether one or two have set the scale without a majority, and the first majority finds one of them absurd.
// After so many steps that says nothing, as a model may have learnt most samples by heart.
func (s Stage) hasAbsurdFounder(members Stage) bool {
	const firstSteps = 4
	voters := s.voters()
	return s.Last.GetStep() < firstSteps && len(voters) <= 2 && slices.ContainsFunc(members.Absurd(), func(r Rejection) bool {
		_, votes := voters[members.Seats[r.Seat].ID]
		return votes
	})
}

// raise follows a peak, but at most doubles it, so that one wild step cannot blunt the rules for good.
// Nor can many, of a member that would be absurd if it were not alone.
func raise(peak, value, factor float64, isAlone bool) float64 {
	switch {
	case peak == 0:
		return value
	case isAlone && value > factor*peak:
		return peak
	}
	return max(peak, min(value, 2*peak))
}
