package warrant

import (
	"fmt"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
)

// A Disk is how a peer's copy of the result stands.
type Disk uint8

const (
	// NoDisk is that of a peer that is gone, has no room, is not sent the result, or is too slow to wait for.
	NoDisk Disk = iota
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

// isOnEnoughDisks wants three, or else all that there are.
func isOnEnoughDisks(s Stage) *Objection {
	synced := s.disks(Synced)
	if needed := max(1, min(commit.Copies, synced+s.disks(Awaited))); synced < needed {
		return &Objection{Why: fmt.Sprintf("the result was on %d disks, and needed %d: check the peers' links and free space, or set a longer deadline", synced, needed)}
	}
	return nil
}

func isArchived(s Stage) *Objection {
	if s.AwaitsArchive {
		return &Objection{Why: "the result was on too few disks without the archive's"}
	}
	return nil
}

// isMeasuredByAnother holds a lone member to a bound on norms for as long as another replica is at work: a liar need only
// be quick to be left alone, and then keep its result to itself.
func isMeasuredByAnother(s Stage) *Objection {
	isWitness := func(p Peer) bool { return !p.IsMember && p.Holds }
	if len(s.Receipt.Members) > 1 || slices.ContainsFunc(s.Peers, isWitness) {
		return nil
	}
	if i := slices.IndexFunc(s.Peers, func(p Peer) bool { return p.IsAtWork }); i >= 0 && s.BoundsNorms {
		return &Objection{IsFinal: true, Why: fmt.Sprintf("in a run with a bound on norms a second peer must measure the average, and the only member's did not reach %s: "+
			"check the path between them, stop one of them, or consider `swarmweave revoke`", s.Peers[i].Name)}
	}
	return nil
}
