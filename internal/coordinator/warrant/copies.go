package warrant

import (
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
)

// A Disk is how a peer's copy of the result stands.
type Disk uint8

const (
	// NoDisk is that of a peer that is gone, has no room, shares a better one's computer, is not sent the result, or has shown that it cannot keep one by the deadline.
	NoDisk Disk = iota
	// Slow has room, but is not likely to have the result by the deadline.
	Slow
	// Awaited has room, and has not lately said that it has the result.
	Awaited
	// Synced has, and the receipt names it.
	Synced
)

func (s Stage) count(is func(Peer) bool) (count int) {
	for _, p := range s.Peers {
		if is(p) {
			count++
		}
	}
	return count
}

func (s Stage) disks(state Disk) int { return s.count(func(p Peer) bool { return p.Disk == state }) }

// WantsArchive reports whether too few of the peers can be expected to keep the result.
func (s Stage) WantsArchive() bool { return s.disks(Synced)+s.disks(Awaited) < commit.Copies }

// isOnEnoughDisks wants three. Where there are fewer, it wants all that there are, and the archive's.
func isOnEnoughDisks(s Stage) *Objection {
	synced, able := s.disks(Synced), s.disks(Synced)+s.disks(Awaited)
	if !s.Receipt.Deposited {
		able += s.disks(Slow)
	}
	if needed := max(1, min(commit.Copies, able)); synced < needed {
		return &Objection{Why: fmt.Sprintf("the result was on %d disks, and needed %d: check the peers' links and free space, or set a longer deadline", synced, needed)}
	}
	switch without := s.count(func(p Peer) bool { return p.IsMember && (p.IsGone || !p.Holds) }); {
	case able < commit.Copies && s.HasOldDeposit:
		return &Objection{Why: "fewer than three peers could keep the result, and the archive no longer says that it has it"}
	case able >= commit.Copies || s.Receipt.Deposited:
	case s.Archive != "":
		return &Objection{Why: "fewer than three peers could keep the result, and " + s.Archive}
	case 2*without > len(s.Receipt.Members): // the leader may be on the small side of a cut
		return &Objection{Why: fmt.Sprintf("%d of %d members were lost before three disks had the result, or did not get it: check their links", without, len(s.Receipt.Members))}
	}
	return nil
}

// LeastDisks is how many a production run's result is on before it commits, whoever has left, died or run out of room.
const LeastDisks = 2

// isOnTwoMachines counts any number of archives as one disk.
func isOnTwoMachines(s Stage) *Objection {
	disks := s.disks(Synced)
	if s.Receipt.Deposited && !s.IsDepositBeside {
		disks++
	}
	if s.IsProduction && disks < LeastDisks {
		return &Objection{Why: "the result was on one disk, and a production run needs two: add a volunteer, or check the others' links and free space"}
	}
	return nil
}

func (s Stage) isUnwitnessed() bool { return s.count(func(p Peer) bool { return p.Holds }) < 2 }

// isUndisputed lets neither side win if it is one machine's word against another's.
func isUndisputed(s Stage) *Objection {
	if i := slices.IndexFunc(s.Peers, func(p Peer) bool { return p.Disputes }); i >= 0 && s.isUnwitnessed() {
		return &Objection{IsFinal: true, Why: fmt.Sprintf("%s disputes the only member's result, and nobody bears that out: "+
			"check their memory and versions, add a volunteer, or consider `swarmweave revoke`", s.Peers[i].Name)}
	}
	return nil
}

// isMeasuredByAnother holds the only holder of a result to a bound on norms for as long as another replica is at work: a liar need only
// be quick to be left alone, and then keep its result to itself.
func isMeasuredByAnother(s Stage) *Objection {
	if !s.isUnwitnessed() {
		return nil
	}
	if i := slices.IndexFunc(s.Peers, func(p Peer) bool { return p.IsAtWork }); i >= 0 && s.BoundsNorms {
		return &Objection{IsFinal: true, Why: fmt.Sprintf("in a run with a bound on norms a second peer must measure the average, and the only member's did not reach %s: "+
			"check the path between them, stop one of them, or consider `swarmweave revoke`", s.Peers[i].Name)}
	}
	return nil
}
