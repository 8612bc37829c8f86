package guard

import (
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// In a pipeline, a member's neighbours count its microbatches, and their trainers measure what it sends them.

// microbatchesOf goes by the side that has seen more, as witnesses may have died or may keep silent. Of that, sure is
// what no one of them can have made up.
func microbatchesOf(p Peer) (seen, sure float64) {
	for _, backward := range []bool{false, true} {
		var all, largest, second float64
		for _, s := range p.Sightings {
			if count := float64(s.Microbatches); s.Backward == backward {
				all, largest, second = all+count, max(largest, count), max(second, min(largest, count))
			}
		}
		seen, sure = max(seen, all), max(sure, all-largest+min(largest, second+1))
	}
	return seen, sure
}

// weightPerMicrobatch is 0 unless most members have been seen at work.
func (s *Step) weightPerMicrobatch(peers []Peer) float64 {
	var worths []float64
	members := 0
	for _, p := range peers {
		if p.contributes() {
			members++
		}
		if _, sure := microbatchesOf(p); p.contributes() && sure > 0 {
			worths = append(worths, p.Weight/sure)
		}
	}
	if 2*len(worths) <= members {
		return 0
	}
	if len(worths) == 2 && s.last.GetPerMicrobatch() > 0 { // the steps before break the tie
		worths = append(worths, float64(s.last.PerMicrobatch))
	}
	if len(worths) < 3 {
		return 0
	}
	return lowerMedian(worths)
}

// SightingsBy has what one peer says of the neighbours that send it activations, or gradients: once for each.
func SightingsBy(shift *pb.Shift, backward bool) (sightings []*pb.Sighting) {
	named := map[uint64]bool{}
	for _, s := range shift.GetSightings() {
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

// screen looks at all that the stage's peers have sent one way. It returns what is now usual, and the seats that most of
// their neighbours, and two at least, have had wild ones from. Those that were refused count, so the usual follows a true spike.
//
// Once two have, one is enough, as a step's microbatches often go to one neighbour. Nor does such a suspect set the standard.
// For that reason too, the two may be of steps in a row. So it notes each seat's lone accuser.
func (s *Step) screen(peers []Peer, last *pb.Guard_Usual, backward bool, accusers []uint64) (usual *pb.Guard_Usual, wild []int) {
	isSuspect := func(p Peer) bool {
		return last != nil && s.records[p.ID].GetOffence() == pb.Offence_OFFENCE_ACTIVATIONS
	}
	words := make([][]float64, len(peers))
	var sizes, spreads []float64
	for seat, p := range peers {
		for _, s := range sightingsOf(p, backward) {
			words[seat] = append(words[seat], meanLogSize(s))
		}
		switch {
		case len(words[seat]) == 0:
		case isSuspect(p):
			sizes = append(sizes, float64(last.LogSize))
		default:
			sizes = append(sizes, median(words[seat])) // so that one witness can lower no limit
		}
	}
	if len(sizes) == 0 {
		return last, nil
	}
	if len(sizes) == 2 && last != nil { // the step before breaks the tie
		sizes = append(sizes, float64(last.LogSize))
	}
	middle, sound, sum := median(sizes), 0.0, 0.0
	for seat, p := range peers {
		size := median(words[seat])
		isWild := len(words[seat]) > 0 && lowerMedian(words[seat]) > middle+tolerance(last)
		isWitnessed := len(words[seat]) >= 2 || isSuspect(p)
		if isWild && !isWitnessed {
			earlier := s.records[p.ID].GetAccuser()
			accusers[seat] = p.WitnessOf[sightingsOf(p, backward)[0]]
			isWitnessed = earlier != 0 && earlier != accusers[seat]
		}
		if isWild && isWitnessed {
			wild = append(wild, seat)
		}
		if len(words[seat]) == 0 || math.Abs(size-middle) > tolerance(last) {
			continue
		}
		sound, sum = sound+1, sum+size
		for _, s := range sightingsOf(p, backward) {
			squares := float64(s.LogSizesSquared)/float64(s.Measured) - 2*middle*meanLogSize(s) + middle*middle
			spreads = append(spreads, math.Sqrt(max(0, squares)))
		}
	}
	if len(sizes) <= 3 && sound > 0 {
		middle = sum / sound // or the step before could stay the middle for good
	}
	spread := median(spreads)
	if last != nil { // a limit is for the next step, so how far the steps are apart counts too
		spread = math.Hypot(spread, middle-float64(last.LogSize))
	}
	const medianOfNormal = 0.67
	return usualAfter(last, middle, min(medianOfNormal*spread, wildSpreads), len(spreads)), wild
}

func sightingsOf(p Peer, backward bool) (sightings []*pb.Sighting) {
	for _, s := range p.Sightings {
		if s.Backward == backward && s.Measured > 0 {
			sightings = append(sightings, s)
		}
	}
	return sightings
}

func meanLogSize(s *pb.Sighting) float64 {
	const most = 89 // of any float32
	return max(-most, min(float64(s.LogSizes)/float64(s.Measured), most))
}
