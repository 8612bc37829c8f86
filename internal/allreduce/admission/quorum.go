package admission

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Shortfall says why the members are too little of their stage to commit, or is nil. Ask once they have all handed in.
// A step that falls short should take back whoever returns until its deadline, and abort when it is overdue.
//
// Half of the stage's weight is enough. So are half of its contributors, or a few heavy peers would have a veto. And so
// is half of the most that a step has had, or slow newcomers could stop a healthy run. That does not excuse a lone
// member, which may be left only because it has nothing to send.
func (s Stage) Shortfall(overdue bool) error {
	lastWeights := map[uint64]float64{}
	for _, member := range s.Last.GetMembers() {
		lastWeights[member.Id] = member.Weight
	}
	usual, _ := s.medians()
	var members, missing tally
	slow := 0
	for _, seat := range s.Seats {
		weight := seat.Weight
		// An abort lists no members, so the dead cost one step at most.
		if !seat.HandedIn {
			weight = lastWeights[seat.ID]
		}
		switch reason := seat.Drop.GetReason(); {
		case seat.isMember():
			members.add(weight)
		case reason == pb.Drop_REASON_TOO_SLOW:
			if !seat.HandedIn && !overdue {
				weight = cmp.Or(weight, usual) // nobody waits for its hand-in, so a short round would end before it
			}
			missing.add(weight)
			slow++
		case mayReturn(reason):
			missing.add(weight)
		}
	}
	most := s.Last.GetScale().GetTotalWeight()
	if members.weight >= missing.weight || members.peers >= missing.peers || (members.peers > 1 && most > 0 && 2*members.weight >= most) {
		return nil
	}
	advice := "see why the others were dropped; the next step does not wait for peers that are gone"
	if 2*slow > missing.peers {
		advice = "the others' links are too slow for it, and `swarmweave status` says what would do"
	}
	return fmt.Errorf("only %d of %d contributors, with %.0f%% of the stage's weight, made the deadline: %s",
		members.peers, members.peers+missing.peers, 100*members.weight/(members.weight+missing.weight), advice)
}

// mayReturn reports whether a peer that was dropped for this reason is worth waiting for.
func mayReturn(reason pb.Drop_Reason) bool {
	return reason == pb.Drop_REASON_SILENT || reason == pb.Drop_REASON_NO_HAND_IN || reason == pb.Drop_REASON_CUT_OFF
}

// A tally counts the peers that have any weight.
type tally struct {
	peers  int
	weight float64
}

func (t *tally) add(weight float64) {
	if weight > 0 {
		t.peers, t.weight = t.peers+1, t.weight+weight
	}
}

// DescribeDrops gives the commonest reasons why no seat is a member, each in the words of the first that has it.
func (s Stage) DescribeDrops() string {
	const mostReasons = 3
	var first []*pb.Drop
	alike := map[pb.Drop_Reason]int{}
	for _, seat := range s.Seats {
		if alike[seat.Drop.Reason]++; alike[seat.Drop.Reason] == 1 {
			first = append(first, seat.Drop)
		}
	}
	slices.SortStableFunc(first, func(a, b *pb.Drop) int { return alike[b.Reason] - alike[a.Reason] })
	var reasons []string
	for _, drop := range first[:min(len(first), mostReasons)] {
		who := drop.Name
		switch others := alike[drop.Reason] - 1; {
		case others == 1:
			who += " and one other"
		case others > 1:
			who += fmt.Sprintf(" and %d others", others)
		}
		reasons = append(reasons, who+": "+drop.Detail)
	}
	return strings.Join(reasons, ". ")
}
