// Package pipeline is the protocol that takes a step's microbatches through the stages and back. It does no I/O
// and reads no clock: events go in, actions come out.
//
// Package dealer is the coordinator's side: it wires the stages together, deals microbatches to the first, and
// closes the step. Package station is a peer's side. This package has the one rule that both use: who gets the
// next microbatch.
//
// A model whose end shares weights with its start keeps both in the first stage, and its stages make a ring: a
// microbatch goes on from the last stage to any peer of the first, which computes the loss and sends the gradient back.
//
// A microbatch is in one place at a time. Its sender gives it to somebody else only if the first receiver cannot
// have all of it, or has handed it back. So no stage counts one twice. One whose fate is unknown is lost, unless
// the dealer's census shows which stages lack it. It is then dealt again, and counts only in those.
//
// With overlap two steps are open, each with a dealer of its own and a shift in every station.
package pipeline

import (
	"github.com/commonweal/swarmweave/internal/knob"
	"math"

	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// QueueWeight is how many more a microbatch that waits at a peer counts than one that it has passed on.
	QueueWeight = 3
	// A peer is shunned once the step has less time left than this many of its microbatches take.
	endGame = 4
	// A peer whose speed is only a guess has no more than this waiting.
	mostOnTrial = 2
)

// RelayedBytes is what all the senders that share a relay may have on their way through it.
const RelayedBytes = 32 << 20

// A Candidate is a peer that could take a microbatch.
type Candidate struct {
	Load *pb.Load
	// Unseen counts the microbatches on their way to it, which its load does not show yet.
	Unseen int
	// Owed counts those that the chooser has given it, and has not seen come out again, whatever its load says.
	// OwedS is how long the chooser takes to have so many to give.
	Owed  int
	OwedS float64
}

// HasRoom reports whether the candidate takes microbatches, and has shown its speed or has few to show it with.
func (c Candidate) HasRoom() bool {
	return IsOpen(c.Load) && (!c.Load.Guessed || int(c.Load.Queued)+c.Unseen < mostOnTrial)
}

// Cost is how bad it would be to give the candidate a microbatch, in seconds.
//
// What a peer holds, over what it can carry, is the time that it would need if it worked flat out. Keeping that
// level shares the work by capacity. It also turns work away from a peer that is slow, or has slow peers
// after it, before anyone has measured why.
//
// All that is the peer's own word. What it owes is not, so one that swallows microbatches soon costs more than the others.
func (c Candidate) Cost(course *pb.Course, microbatch uint64) float64 {
	if course.Pipeline.EqualMicrobatches {
		return float64(max(int(c.Load.Taken)+c.Unseen, c.Owed))
	}
	held, queued := float64(int(c.Load.Held)+c.Unseen), float64(int(c.Load.Queued)+c.Unseen)
	return max((1+held+knob.Get("qw", QueueWeight)*queued)/float64(c.Load.Rate), c.OwedS) + c.LateS(course, microbatch)
}

// LateS keeps the last microbatches to quick peers, as everybody waits for them.
func (c Candidate) LateS(course *pb.Course, microbatch uint64) float64 {
	total := uint64(course.Pipeline.Microbatches)
	leftS := float64(total-microbatch%total) / float64(course.Rate)
	return max(0, knob.Get("endgame", endGame)*float64(c.Load.ServiceS)-leftS)
}

// IsOpen reports whether a load comes from a peer that takes microbatches, and makes sense.
func IsOpen(load *pb.Load) bool { return load.GetOpen() && IsSound(load) }

// IsSound reports whether a load makes sense.
func IsSound(load *pb.Load) bool {
	return IsPositive(load.GetRate()) && IsPositive(load.ServiceS) && IsPositive(load.Down)
}

// IsPositive reports whether a figure from another machine can be divided by.
func IsPositive(figure float32) bool { return figure > 0 && figure <= math.MaxFloat32 }

// Capacity returns the microbatches a second that a peer can carry while its computer and its link work side by
// side, and the time that one microbatch spends on the two. The link is in bytes a second.
func Capacity(settings *pb.Pipeline, stage, stages int, computeS, link float64) (rate, serviceS float64) {
	const leastS = 1e-4
	boundaries := min(stage, 1) + min(stages-1-stage, 1)
	if settings.Ring {
		boundaries = 2
	}
	linkS := float64(boundaries) * float64(settings.ActivationBytes) / link
	return 1 / max(computeS, linkS, leastS), max(computeS+linkS, leastS)
}

// Heeding is what a peer answers with that heeds a course's lives and its barred.
func Heeding(lives map[uint64]uint64, barred []uint64) (joined uint64) {
	for _, life := range lives {
		joined ^= life
	}
	for _, id := range barred {
		joined ^= id
	}
	return joined
}

// A Key names one step's microbatches. Work under two keys is never mixed.
type Key struct {
	Plan, Step uint64
	// Ahead says that they are computed on the state of two steps before.
	Ahead bool
}

// KeyOf takes a course, a shift or a passage, which may be nil.
func KeyOf(m interface {
	GetPlan() uint64
	GetStep() uint64
	GetAhead() bool
},
) Key {
	return Key{m.GetPlan(), m.GetStep(), m.GetAhead()}
}

// In returns the shift of this key in a report, or nil.
func (k Key) In(report *pb.Report) *pb.Shift {
	switch k {
	case KeyOf(report.GetShift()):
		return report.GetShift()
	case KeyOf(report.GetNextShift()):
		return report.GetNextShift()
	}
	return nil
}
