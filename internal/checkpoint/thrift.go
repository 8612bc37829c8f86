package checkpoint

import (
	"math/bits"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// LargeBytes is the size of a large state. A smaller one costs too little to be worth sparing, and its steps may come faster than a joiner can name it.
const LargeBytes = 256 << 20

// economise keeps a peer's disk to about three large states: the last snapshot, the one being written, and results
// that weigh as much as a third. Replaying those never downloads more than fetching the state would.
func (c Census) economise(advice *pb.Advice, standing *pb.Standing) {
	s := c.stock(advice.Goal.Stage)
	stateBytes := s.stateBytesOf(standing)
	if stateBytes == 0 || stateBytes < s.largeBytes {
		return
	}
	results := max(stateBytes/max(advice.ResultBytes, 1), 2) - 1 // another is always on its way
	// With a power of two, stages of different sizes still have snapshots of the same steps.
	advice.SaveEvery = min(uint64(1)<<(bits.Len64(results)-1), SaveEvery)
	if c.mayRollBackPast(s.safeStep) {
		return
	}
	if !s.awaited {
		advice.MostResults = advice.SaveEvery
	}
	for _, saved := range standing.Saved {
		_, isReplaced := c.countNewer(saved, standing)
		if isReplaced && saved.Stage == advice.Goal.Stage && saved.Step < s.safeStep && !c.isWanted(saved) &&
			!slices.Contains(advice.Spare, saved) && !slices.Contains(advice.Undone, saved) {
			advice.Spare = append(advice.Spare, saved)
		}
	}
}

// stateBytesOf goes by a peer's own disk where it can, as another key may claim any size. First weights lack the optimizer's part.
func (s *stock) stateBytesOf(standing *pb.Standing) uint64 {
	if own := s.newestVouched(standing, nil); own.GetStep() > 0 && s.newest != nil {
		return own.SizeBytes
	}
	return s.newest.GetSnapshot().GetSizeBytes()
}

// mayRollBackPast reports whether the loss of another stage could take a pipeline back to before a step.
// All stages then go back to the archive's copy of the lost one.
func (c Census) mayRollBackPast(step uint64) bool {
	return len(c.stages) > 1 && slices.ContainsFunc(c.stages, func(s stock) bool {
		return slices.ContainsFunc(s.archives, func(archive *pb.ArchiveCopy) bool { return archive.Step < step })
	})
}

// SaveMayWait reports whether a step's state is needed only if the run rests or ends there. The advice may be nil.
func SaveMayWait(step uint64, advice *pb.Advice) bool {
	return advice.GetSaveEvery() > 0 && step%advice.SaveEvery != 0
}

// isAnyBehind reports whether somebody who answers is on the way from a state that is older than the safe one.
func isAnyBehind(peers []Peer, stage int, safeStep uint64) bool {
	return slices.ContainsFunc(peers, func(p Peer) bool {
		begun, furthest := false, uint64(0)
		if at := p.Standing.Trainer; at != nil && int(at.Stage) == stage {
			begun, furthest = true, at.Step
		}
		for _, s := range slices.Concat(p.Standing.Saved, []*pb.Snapshot{p.Standing.Fetching}) {
			if s != nil && int(s.Stage) == stage {
				begun, furthest = true, max(furthest, s.Step)
			}
		}
		return begun && furthest < safeStep && !p.Silent && (p.Stage == stage || p.Stage < 0)
	})
}
