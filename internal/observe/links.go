package observe

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce/slicing"
	"github.com/commonweal/swarmweave/internal/pb"
)

// links are those of the members that work in a stage's open attempt.
type links struct {
	seats       []*pb.Glance_Seat
	ports       []*pb.Glance_Port
	vectorBytes float64
}

func newLinks(stage *pb.Glance_Stage, vectorBytes uint64) links {
	idle := func(seat *pb.Glance_Seat) bool { return seat.Drop != nil || seat.Silent || seat.Guest }
	return links{slices.DeleteFunc(slices.Clone(stage.Seats), idle), stage.Ports, float64(vectorBytes)}
}

func needS(link *pb.Glance_Link) float64 {
	if link.GetRate() == 0 {
		return 0
	}
	return float64(link.Bytes) / float64(link.Rate)
}

// ownS is the time that a peer needs to upload its own vector, which no slicing can shorten.
func (l links) ownS(seat *pb.Glance_Seat) float64 {
	if !seat.Contributes {
		return 0
	}
	return cmp.Or(float64(seat.VectorBytes), l.vectorBytes) / max(1, float64(seat.Up.GetRate()))
}

// floorS is the least time in which the estimated links could move the bytes, with the best slices and no round
// trips. It is 0 if they could not. The peers for which without is true are left out.
func (l links) floorS(without func(*pb.Glance_Seat) bool) float64 {
	rate := func(link *pb.Glance_Link) float64 { return cmp.Or(float64(link.GetRate()), math.Inf(1)) }
	problem := slicing.Problem{Bytes: l.vectorBytes}
	for _, port := range l.ports {
		problem.Ports = append(problem.Ports, slicing.Port{Up: rate(port.Up), Down: rate(port.Down)})
	}
	for _, seat := range l.seats {
		if without == nil || !without(seat) {
			problem.Peers = append(problem.Peers, slicing.Peer{
				Up: float64(seat.Up.GetRate()), Down: float64(seat.Down.GetRate()), Group: int(seat.Group),
				Contributes: seat.Contributes, Aggregates: seat.Aggregates, Port: int(seat.Port), Part: float64(seat.VectorBytes) / max(1, l.vectorBytes),
			})
		}
	}
	solution, err := slicing.Minimax(problem)
	if err != nil || len(problem.Peers) < 2 {
		return 0
	}
	return rounded(solution.Seconds)
}

// needsS is the time that each member's links need, longest first, or an even sample of those.
func (l links) needsS() (sample []float64) {
	const mostNeeds = 96
	var needs []float64
	for _, seat := range l.seats {
		needs = append(needs, rounded(max(needS(seat.Up), needS(seat.Down))))
	}
	slices.Sort(needs)
	slices.Reverse(needs)
	count := min(len(needs), mostNeeds)
	for i := range count {
		sample = append(sample, needs[i*len(needs)/count])
	}
	return sample
}

// progress is how much the members have received of all that they must, from 0 to 1.
func (l links) progress() float64 {
	var bytes, left float64
	for _, seat := range l.seats {
		bytes, left = bytes+float64(seat.Down.GetBytes()), left+float64(seat.Down.GetBytesLeft())
	}
	return rounded(max(0, 1-left/max(1, bytes)))
}
