package registrar

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// neededBytes is what a custodian holds just before a checkpoint lets it delete.
func (s *stage) neededBytes() uint64 {
	// A round, and those that come while a checkpoint is made; three checkpoints, two saves, and two more on their way.
	const otherVectors, states = 16, 7
	results := 2 * s.interval()
	if newest := s.newest(); newest != nil && !newest.Settled {
		unsettled := s.config.SettleAfter
		if s.view.IsProduction {
			unsettled *= mostTurns
		}
		results += min(unsettled, max(mostUnsettledBytes/s.resultBytes(), results))
	}
	return (results+otherVectors)*s.resultBytes() + states*s.stateBytes()
}

func allows(standing *pb.Standing, sizeBytes uint64) bool {
	return standing.DiskLimitBytes == 0 || standing.DiskLimitBytes >= sizeBytes
}

// shortfall is neededBytes if no volunteer of the stage allows that much, or else 0.
func (s *stage) shortfall() uint64 {
	needed := s.neededBytes()
	if s.view.Incomplete || s.stateBytes() == 0 || slices.ContainsFunc(s.peers, func(p *Peer) bool { return !p.Archive && allows(p.Standing, needed) }) {
		return 0
	}
	return needed
}

// hasRoomToHoldBack is false of a disk that would fill, and so stop the run for an archive that may never return.
func (s *stage) hasRoomToHoldBack(standing *pb.Standing) bool {
	return s.heldBack != nil && !standing.Full && allows(standing, s.neededBytes()+s.rollbacks().Results(s.heldBack.FromStep, s.floor)*s.resultBytes())
}
