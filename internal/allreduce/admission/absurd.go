package admission

import (
	"cmp"
	"fmt"
	"math"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

const (
	// A norm or a weight is absurd at more than this many times the usual one.
	normFactor   = 1e3
	weightFactor = 1e5
	// The square of a larger norm overflows float32, so no optimizer or clipping can use it, whatever the others have.
	largestNorm = 1 << 64
	// A smaller one counts as zero. A gradient of zeros may come with tiny marks, as the PyTorch wrappers' do.
	leastNorm = 1.0 / (1 << 40)
)

// A Rejection leaves one member out.
type Rejection struct {
	Seat int
	Why  string
	// Offence is what a training run holds against its key, if anything.
	Offence pb.Offence
}

// Absurd lists the members whose norm or weight is far above the usual one. That is the stage's median, or the largest
// median of earlier steps: late in a run most gradients may be tiny, and one of the old size is then no accident.
//
// Ask whenever hand-ins have arrived, and always before the membership closes. A member is listed as soon as no
// hand-in that is still awaited could clear it.
func (s Stage) Absurd() []Rejection {
	if s.Last.GetScale() == nil {
		return s.above(s.mediansBy(voice.Words.Upper)) // with no history, it takes a majority
	}
	return s.above(s.medians())
}

// Split says why a stage with no history cannot tell who is absurd, or is nil. Half of its hand-ins are, or else the other
// half are tiny. To guess wrong would set a scale that keeps the sound ones out for good. Ask once all members have handed in.
func (s Stage) Split() error {
	if s.Last.GetScale() != nil {
		return nil
	}
	if larger := s.above(s.medians()); len(larger) > 0 {
		return fmt.Errorf("half of the stage's hand-ins are far larger than the rest, and no earlier step shows which are right: "+
			"mend the one half, or add a peer. Of peer %016x, %s", s.Seats[larger[0].Seat].ID, larger[0].Why)
	}
	return nil
}

func (s Stage) above(weight, norm float64) (rejections []Rejection) {
	weight, norm = max(weight, s.Last.GetScale().GetWeight()), max(norm, s.Last.GetScale().GetNorm(), leastNorm)
	for i, seat := range s.Seats {
		reject := func(offence pb.Offence, format string, args ...any) {
			rejections = append(rejections, Rejection{i, fmt.Sprintf(format, args...), offence})
		}
		switch {
		case !seat.isMember() || seat.Weight == 0:
		case seat.overflows():
			reject(pb.Offence_OFFENCE_SIZE, "its norm is absurd, too large to square in float32: check its loss, its data and its hardware")
		case seat.Norm > normFactor*norm:
			reject(pb.Offence_OFFENCE_SIZE, "its norm of %.3g is absurd beside its stage's usual %.3g: check its loss scaling, its data and its hardware", seat.Norm, norm)
		case seat.Weight > weightFactor*weight:
			reject(pb.Offence_OFFENCE_WEIGHT, "its weight of %.3g is absurd beside its stage's usual %.3g: count samples or tokens as the other trainers do", seat.Weight, weight)
		}
	}
	return rejections
}

func (s Seat) overflows() bool { return !(s.Norm < largestNorm) } // NaN does too

// medians are over all hand-ins, even those of peers that were dropped, so that one rejection never leads to the next.
// Zeros say nothing of scale. A member that has yet to hand in might bring anything, so it counts as infinite.
// Any other voter that shows no scale stands for the usual one, or one hand-in could be its own measure.
// In a tie they side with the smaller half: to leave out an honest gradient costs a batch, and to take an absurd one costs the model.
func (s Stage) medians() (weight, norm float64) { return s.mediansBy(voice.Words.Lower) }

func (s Stage) mediansBy(median func(voice.Words) float64) (weight, norm float64) {
	var weights, norms voice.Words
	voters, usual := s.voters(), s.Last.GetScale()
	for _, seat := range s.Seats {
		var weight, norm float64
		switch {
		case !seat.HandedIn && seat.isMember():
			weight, norm = math.Inf(1), math.Inf(1)
		case seat.Weight > 0 && !seat.overflows():
			weight = seat.Weight
			if seat.Norm > leastNorm {
				norm = seat.Norm
			}
		}
		if _, votes := voters[seat.ID]; votes {
			weight, norm = cmp.Or(weight, usual.GetWeight()), cmp.Or(norm, usual.GetNorm())
		}
		if weight != 0 {
			weights.Add(seat.Person, weight)
		}
		if norm != 0 {
			norms.Add(seat.Person, norm)
		}
	}
	if usual == nil { // no step before breaks it, and so none would ever commit
		weights.BreakTieByKeys()
		norms.BreakTieByKeys()
	}
	return median(weights), median(norms)
}
