package guard

import (
	"math"

	"github.com/commonweal/swarmweave/internal/pb"
)

// In a pipeline, a member's neighbours count its microbatches, and their trainers measure what it sends them.

// microbatchesOf goes by the side that has seen more, as witnesses may have died or may keep silent.
func microbatchesOf(p Peer) float64 {
	var forward, backward float64
	for _, s := range p.Sightings {
		if s.Backward {
			backward += float64(s.Microbatches)
		} else {
			forward += float64(s.Microbatches)
		}
	}
	return max(forward, backward)
}

// weightPerMicrobatch is 0 unless most members have been seen at work.
func weightPerMicrobatch(peers []Peer) float64 {
	var worths []float64
	members := 0
	for _, p := range peers {
		if p.contributes() {
			members++
		}
		if count := microbatchesOf(p); p.contributes() && count > 0 {
			worths = append(worths, p.Weight/count)
		}
	}
	if len(worths) < 3 || 2*len(worths) <= members {
		return 0
	}
	return median(worths)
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
	return mostSize(before.GetForward()), mostSize(after.GetBackward())
}

func mostSize(usual *pb.Guard_Usual) float32 {
	if usual == nil {
		return 0
	}
	return float32(min(math.Exp(float64(usual.LogSize)+tolerance(usual)), math.MaxFloat32))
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
func screen(peers []Peer, last *pb.Guard_Usual, backward bool) (usual *pb.Guard_Usual, wild []int) {
	words := make([][]float64, len(peers))
	var sizes, spreads []float64
	for seat, p := range peers {
		for _, s := range sightingsOf(p, backward) {
			words[seat] = append(words[seat], meanLogSize(s))
		}
		if len(words[seat]) > 0 {
			sizes = append(sizes, lowerMedian(words[seat]))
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
		size := lowerMedian(words[seat])
		if len(words[seat]) >= 2 && size > middle+tolerance(last) {
			wild = append(wild, seat)
		}
		if len(words[seat]) == 0 || math.Abs(size-middle) > tolerance(last) {
			continue
		}
		sound, sum = sound+1, sum+size
		for _, s := range sightingsOf(p, backward) {
			const medianOfNormal = 0.67
			squares := float64(s.LogSizesSquared)/float64(s.Measured) - 2*middle*meanLogSize(s) + middle*middle
			spreads = append(spreads, medianOfNormal*math.Sqrt(max(0, squares)))
		}
	}
	if len(sizes) <= 3 && sound > 0 {
		middle = sum / sound // or the step before could stay the middle for good
	}
	return usualAfter(last, middle, min(median(spreads), wildSpreads), len(spreads)), wild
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
