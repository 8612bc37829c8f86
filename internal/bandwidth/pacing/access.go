package pacing

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

// An Access is what a peer believes of its own line, in bytes a second.
type Access struct {
	// Up and Down are what it can be counted on for. Microbatches are dealt by them.
	Up, Down float64
	// Intake is what may be put on the downlink now: a little less than its limit, or more while that is being tried.
	Intake float64
	// Paths are those with a limit of their own.
	Paths []*pb.Estimate_Path
}

// PathTo is the limit of the path to a peer, if it has one.
func (a Access) PathTo(id uint64) (limit float64, isLimited bool) {
	i := slices.IndexFunc(a.Paths, func(path *pb.Estimate_Path) bool { return path.GetTo() == id })
	if i < 0 {
		return 0, false
	}
	return positive(a.Paths[i].GetLimit()), true
}

// A peak is the highest of the last few figures.
type peak [6]float64

func (p *peak) most() float64 { return slices.Max(p[:]) }

func (p *peak) add(figure float64) (most float64) {
	copy(p[1:], p[:])
	p[0] = figure
	return p.most()
}

// Access goes by the conductor's estimate, which may be nil. But the sender is the first to know that its uplink has collapsed.
// Call it after each Observe.
func (s *Sender) Access(e *pb.Estimate) Access {
	// Flows that meet make an estimate dip. A deal that followed would leave the line too little work to show that it has more.
	const dip, usual = 1.3, 0.95
	believe := func(rate, best float32, wasFull bool) float64 {
		if !wasFull { // a low figure may only mean that little has been sent
			return max(bandwidth.FirstGuess, positive(rate))
		}
		if rate < best/2 { // that is no dip
			return positive(rate)
		}
		return max(positive(rate), min(dip*positive(rate), usual*positive(best)))
	}
	a := Access{Up: believe(e.GetUp(), e.GetBestUp(), e.GetUpFilled()), Down: believe(e.GetDown(), e.GetBestDown(), e.GetDownFilled()), Paths: e.GetPaths()}
	// A hiccup of some machine can halve an estimate for a second, and the leader would move a hundred microbatches for that.
	a.Up, a.Down = s.ups.add(a.Up), s.downs.add(a.Down)
	if lately := s.budgets.most(); s.Uplink.limit > 0 && lately > 0 {
		a.Up = min(a.Up, dip*lately)
	}
	if a.Intake = positive(e.GetDownPace()); !e.GetDownFilled() {
		a.Intake = max(a.Intake, a.Down)
	}
	return a
}
