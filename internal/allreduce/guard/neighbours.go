package guard

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/voice"
)

// In a pipeline, a member's neighbours count its microbatches, and their trainers measure what it sends them.

// A Sighting is one neighbour's word.
type Sighting struct {
	*pb.Sighting
	Witness, Person uint64
}

// microbatchesSeen goes by the side that has seen more, as witnesses may have died or may keep silent.
func microbatchesSeen(p Peer) float64 {
	seen := map[bool]float64{}
	for _, s := range p.Sightings {
		seen[s.Backward] += float64(s.Microbatches)
	}
	return max(seen[false], seen[true])
}

// weightPerMicrobatch is 0 unless most members have been seen at work. It goes by their own counts, so that each person has one voice.
func (s *Step) weightPerMicrobatch(peers []Peer) float64 {
	var worths voice.Words
	var seen voice.Poll
	for _, p := range peers {
		if !p.contributes() {
			continue
		}
		isSeen := p.Microbatches > 0 && microbatchesSeen(p) > 0
		seen.Add(p.Person, isSeen)
		if isSeen {
			worths.Add(p.Person, p.Weight/float64(p.Microbatches))
		}
	}
	if !seen.Most() {
		return 0
	}
	if worths.Voices() == 2 && s.last.GetPerMicrobatch() > 0 { // the steps before break the tie
		worths.BreakTie(float64(s.last.PerMicrobatch))
	}
	if worths.Voices() < 3 {
		return 0
	}
	return worths.Lower()
}

// SightingsBy has what one peer says of the neighbours that send it activations, or gradients: once for each.
func SightingsBy(all []*pb.Sighting, backward bool) (sightings []*pb.Sighting) {
	named := map[uint64]bool{}
	for _, s := range all {
		if s.Backward == backward && !named[s.Id] {
			sightings, named[s.Id] = append(sightings, s), true
		}
	}
	return sightings
}

// MostSizes are those above which a stage refuses activations from the one before, and gradients from the one after.
// They are 0 while it refuses none.
func MostSizes(before, after *pb.Guard) (forward, backward float32) {
	return mostSize(before, before.GetForward()), mostSize(after, after.GetBackward())
}

// mostSize allows the tolerance twice over, unless the stage has a suspect. One microbatch varies far more than a peer's
// mean, and to refuse an honest one changes the gradient.
func mostSize(g *pb.Guard, usual *pb.Guard_Usual) float32 {
	if usual == nil {
		return 0
	}
	logSize := float64(usual.LogSize) + tolerance(usual)
	if !slices.ContainsFunc(g.Records, func(r *pb.Guard_Record) bool { return r.Offence == pb.Offence_OFFENCE_ACTIVATIONS }) {
		logSize += tolerance(usual)
	}
	return float32(min(math.Exp(logSize), math.MaxFloat32))
}

// Sight adds a size that a trainer has measured. Zeros say nothing of scale.
func Sight(s *pb.Sighting, size float64) {
	if size > leastNorm {
		logSize := math.Log(min(size, math.MaxFloat32))
		s.Measured, s.LogSizes, s.LogSizesSquared = s.Measured+1, s.LogSizes+float32(logSize), s.LogSizesSquared+float32(logSize*logSize)
	}
}
