package admission

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

// A scale is the most that has been usual in a stage. One or two members may both be broken, so until three have borne it out
// it is provisional, and may be set anew (journal 561).

const quorumOfScale = 3

// Scale is for the receipt of a step that commits. An abort passes the last receipt's on.
func (s Stage) Scale() *pb.Scale {
	last, voters := s.Last.GetScale(), s.voters()
	weights, norms := gauge{factor: weightFactor}, gauge{factor: normFactor}
	for _, seat := range s.Seats {
		if _, votes := voters[seat.ID]; seat.isMember() && seat.Weight > 0 && !seat.overflows() {
			weights.add(seat.Person, seat.Weight, votes)
			if seat.Norm > leastNorm {
				norms.add(seat.Person, seat.Norm, votes)
			}
		}
	}
	if last == nil { // as in Split
		weights.words.BreakTieByKeys()
		norms.words.BreakTieByKeys()
	}
	isAlone := len(weights.values) == 1
	if last != nil && last.Lately == nil {
		return &pb.Scale{Weight: weights.raise(last.Weight, isAlone), Norm: norms.raise(last.Norm, isAlone)}
	}
	next := &pb.Scale{Lately: &pb.Scale{}}
	next.Weight, next.Lately.Weight = weights.revise(last.GetWeight(), last.GetLately().GetWeight(), isAlone)
	next.Norm, next.Lately.Norm = norms.revise(last.GetNorm(), last.GetLately().GetNorm(), isAlone)
	if weights.bearsOut(next.Lately.Weight) && norms.bearsOut(next.Lately.Norm) {
		next.Lately = nil
	}
	return next
}

// A gauge has the weights of a step's members, or their norms.
type gauge struct {
	factor    float64 // from which one is absurd
	values    []float64
	words     voice.Words // the same, by person
	newcomers float64     // the largest of a member that has no vote yet
}

func (g *gauge) add(person uint64, value float64, votes bool) {
	g.words.Add(person, value)
	g.values = append(g.values, value)
	if !votes {
		g.newcomers = max(g.newcomers, value)
	}
}

// raise follows a peak, but at most doubles it, so that one wild step cannot blunt the rules for good.
// Nor can many, of a member that would be absurd if it were not alone.
func (g *gauge) raise(peak float64, isAlone bool) float64 {
	switch value := g.words.Lower(); {
	case peak == 0:
		return value
	case isAlone && value > g.factor*peak:
		return peak
	default:
		return max(peak, min(value, 2*peak))
	}
}

// revise is raise for a provisional peak. Lately is the least that the founders have had of late: it falls at once, and at most doubles.
// So it is small if the model has learnt most of their samples by heart, though the peak and some of their norms are large.
func (g *gauge) revise(peak, lately float64, isAlone bool) (nextPeak, nextLately float64) {
	if len(g.values) == 0 {
		return peak, lately
	}
	most := g.words.Upper()
	if g.words.Voices() >= quorumOfScale && min(peak, lately) > g.factor*most {
		if lately <= g.factor*g.newcomers { // one is like the founders, so the majority must say so twice
			return peak, lately
		}
		peak = 0
	}
	peak, lately = g.raise(peak, isAlone), min(most, 2*cmp.Or(lately, most))
	if !isAlone {
		peak = max(peak, min(g.words.Lower(), lately))
	}
	return peak, lately
}

func (g *gauge) bearsOut(scale float64) bool {
	isFar := func(value float64) bool { return value > g.factor*scale || scale > g.factor*value }
	return len(slices.DeleteFunc(slices.Clone(g.values), isFar)) >= quorumOfScale
}
