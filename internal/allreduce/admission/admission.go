// Package admission holds the rules that protect every run without being asked for: an absurd contribution is left
// out, and a step with under half of its stage's voters does not commit.
//
// The rules are pure functions of what the peers report, and of the stage's last receipt. They guard against accidents.
// A peer that lies about its norm is caught only by the run's bounds. Journal 44 has the measurements behind them.
package admission

import "github.com/commonweal/swarmweave/internal/pb"

// A Stage is what is known of one stage's open step.
type Stage struct {
	Seats []Seat
	Last  *pb.Receipt // nil before the first step
	// HasBatch says that the members have counted half of a pipeline's microbatches, so it does not matter how many they are.
	HasBatch bool
}

// A Seat is one peer of the stage.
type Seat struct {
	ID, Person   uint64
	Drop         *pb.Drop // nil for a member
	HandedIn     bool
	Weight, Norm float64
	// LateIn is the last step during which its trainer handed in for an earlier one, or 0.
	LateIn uint64
	// MissedFirstStep says that this was step 1, so it had a trainer then, though nobody knew.
	MissedFirstStep bool
	// IsRefused says that its input was refused, and that its trainer has had time to bring another.
	IsRefused bool
	// IsGivenUp says that it has been silent for so long that the newest plan has no seat for it.
	IsGivenUp bool
	// HasResigned says that it has left, finished, moved or been put out, or rests.
	HasResigned, HasTrainer, IsSilent bool
}

func (s Seat) isMember() bool { return s.Drop == nil }
