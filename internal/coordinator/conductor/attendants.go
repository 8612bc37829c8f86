package conductor

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/coordinator/warrant"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A seat that is dropped for its trainer's sake still has a sound peer. Where the members will not do, it attends the round:
// it is in no average, but is sent the result and says what it finds. It may own, if nobody else can.

// A role is what a seat that is no member does in the round.
type role uint8

const (
	noRole role = iota
	// A witness checks and keeps the result before that is committed, if under three members can.
	witness
	// A reserve owns, and is a witness as well.
	reserve
)

func (s *seat) attends() bool { return s.role != noRole }

// receives reports whether the owners send it the result. A group without members has no owners.
func (s *seat) receives() bool {
	return s.isMember() || (s.attends() && s.stage.has(func(other *seat) bool { return other.group == s.group && other.isMember() }))
}

// hasLeftSlices reports whether an attendant is gone, and the layout still names it because the result is whole.
// Peers would refuse a schedule with an owner that does not attend.
func (s *seat) hasLeftSlices() bool {
	return s.drop != nil && chunksOf(s, s.stage.slices)+chunksOf(s, s.stage.mirrors) > 0
}

// finalDrop is a dropped seat's entry in the receipt, by which others find an attendant's copy of the result.
func (s *seat) finalDrop() *pb.Drop {
	onDisk := s.attends() && s.progress.GetOnDisk()
	if !onDisk && !s.wasReserve {
		return s.drop
	}
	drop := proto.CloneOf(s.drop)
	drop.OnDisk, drop.Reserve = onDisk, s.wasReserve
	return drop
}

// callAttendants gives out the roles. A reserve keeps its own for as long as it can, so that no slices move for nothing.
func (s *stage) callAttendants(now time.Time) {
	members := s.members()
	disks := s.count(func(seat *seat) bool { return seat.isMember() && seat.gone == nil && seat.disk(now) != warrant.NoDisk })
	ownerless := members > 0 && !slices.ContainsFunc(s.peers, func(seat *seat) bool { return !seat.attends() && s.mayOwn(seat) })
	attending, inGroup, changed := 0, make([]int, s.groups), false
	for _, seat := range s.seats {
		role, needsOwners := noRole, ownerless && attending < mostCandidates
		isWanted := needsOwners || seat.role == reserve || seat.onlyAggregates()
		switch {
		case members > 0 && disks+inGroup[seat.group] < warrant.LeastDisks && s.mayLendDisk(now, seat):
			role = witness
		case !s.mayAttend(now, seat):
		case isWanted && seat.isFitToOwn() && !seat.isOutFor(pb.Drop_REASON_TOO_SLOW):
			role, seat.wasReserve = reserve, true
		case members > 0 && disks+inGroup[seat.group] < commit.Copies && s.mayWitness(seat): // only a group with members is sent the result
			role = witness
		case seat.listens && !seat.pursuit.Behind && s.isFitToWitness(seat):
			role = witness
		}
		if role != noRole {
			attending, seat.keeper = attending+1, seat.keeper || disks < commit.Copies
			if !seat.sharesComputer { // or it might take the place of the only second disk
				inGroup[seat.group]++
			}
		} else if !seat.isMember() {
			seat.gone = nil // a cut may have severed it
		}
		changed, seat.role = changed || role != seat.role, role
	}
	if changed {
		s.changed, s.revisedAt = true, time.Time{}
		s.reroute(now)
	}
}

// mayAttend reports whether a seat is out for no fault of its peer, but for a slow uplink. One that a new conductor has yet
// to hear attends until it counts as gone.
func (s *stage) mayAttend(now time.Time, seat *seat) bool {
	switch seat.drop.GetReason() {
	case pb.Drop_REASON_NO_HAND_IN, pb.Drop_REASON_TOO_SLOW, pb.Drop_REASON_DIVERGED, pb.Drop_REASON_RESTING:
	case pb.Drop_REASON_CATCHING_UP:
		if !s.wasLeftOut(seat) && !seat.listens { // one step waits for it: see awaitsOwner
			return false
		}
	case pb.Drop_REASON_BAD_INPUT:
		if !seat.isOutForUnnamedInput() {
			return false
		}
	default:
		return false
	}
	return seat.isAtHand(now)
}

func (s *seat) isAtHand(now time.Time) bool {
	return s.isHome() && s.cutOff == nil && s.isThere(now)
}

// mayLendDisk is for a seat whose input the conductor has refused, and which otherwise has no say. Without its disk, a production
// stage of two would wait out the deadline, and abort, for one wild gradient.
func (s *stage) mayLendDisk(now time.Time, seat *seat) bool {
	isRefused := seat.isOutFor(pb.Drop_REASON_BAD_INPUT) && !seat.isOutForUnnamedInput()
	return isRefused && s.isProduction() && !s.archives.CountFor(now, s.archived(), s.memberComputers()) && seat.isAtHand(now) && s.mayWitness(seat)
}

// mayWitness leaves out a peer that needs its link to catch up.
func (s *stage) mayWitness(peer *seat) bool {
	return !peer.pursuit.Behind && peer.drop.Reason != pb.Drop_REASON_CATCHING_UP && s.isFitToWitness(peer)
}

// isFitToWitness leaves out a peer to which the result could not get in time.
// And one that keeps contradicting the others: it cannot be dropped, as it is no member, and would abort every step.
func (s *stage) isFitToWitness(peer *seat) bool {
	return peer.Disputes() < mostDisputes && !s.isHopeless(peer, inbound) && !s.isCutFromAnyAtWork(peer)
}

// A peer whose trainer has not handed in for so many steps is no longer taken for one that is merely late.
const mostLateSteps = 8

// isAtWork reports whether a replica is out only for being late or cut off. One whose own uplink keeps it out of step after step
// is not, nor one that keeps contradicting the others: either would stop an honest run for good.
func (s *stage) isAtWork(now time.Time, seat *seat) bool {
	if !seat.isOutFor(pb.Drop_REASON_NO_HAND_IN, pb.Drop_REASON_TOO_SLOW, pb.Drop_REASON_CUT_OFF) || seat.silence(now) != nil {
		return false
	}
	lately := max(seat.handedInFor, seat.missedStep)
	trains := seat.Known() || (lately > 0 && lately+mostLateSteps >= s.step)
	return trains && !seat.quarantined && seat.Disputes() < mostDisputes
}
