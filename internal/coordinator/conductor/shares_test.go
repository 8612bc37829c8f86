package conductor

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAPeerThatFetchesAMissedResultOwnsNothingUnlessItIsNeeded(t *testing.T) {
	const rate = 1e6
	for name, c := range map[string]struct {
		fasterBy float64
		owns     bool
	}{"one like the others": {1, false}, "the one fast link": {100, true}} {
		s := stageOf(8)
		for _, seat := range s.seats {
			seat.hello, seat.last = &pb.Hello{}, &pb.Report{Address: "open:7400"}
			seat.up, seat.down = bandwidth.Guess(rate, 0), bandwidth.Guess(rate, 0)
		}
		away := s.seats[0]
		away.up, away.down = bandwidth.Guess(c.fasterBy*rate, 0), bandwidth.Guess(c.fasterBy*rate, 0)
		s.refuse(s.bornAt, away, away.dropped(pb.Drop_REASON_SILENT, ""))
		away.learnFrom(&pb.Receipt{})
		s.admit(s.bornAt, away)
		if share := testkit.Must(s.shares(s.bornAt)).Shares[0][away.index]; (share > 0) != c.owns {
			t.Errorf("%s gets a share of %v", name, share)
		}
	}
}

func TestSlackGoesToTheOwnersThatAreStrongAndPunctual(t *testing.T) {
	const middling = 1.5 * slowLink
	for name, c := range map[string]struct {
		links  []float32
		lateBy time.Duration // the first peer's last hand-in
		owners []int
		slack  bool
	}{
		"equal links have none": {[]float32{slowLink, slowLink, slowLink, slowLink}, 0, []int{0, 1, 2, 3}, false},
		"a sliver is not owned": {[]float32{fastLink, fastLink, middling, slowLink}, 0, []int{0, 1}, true},
		"one hands in late":     {[]float32{fastLink, fastLink, fastLink, slowLink}, 5 * time.Second, []int{1, 2}, true},
	} {
		s := newScript(t, c.links...)
		s.seats[0].lateBy = c.lateBy
		s.play(time.Second, waiting)
		division := testkit.Must(s.shares(s.now))
		var owners []int
		for seat, share := range division.Shares[0] {
			if share > 0 {
				owners = append(owners, seat)
			}
		}
		if !slices.Equal(owners, c.owners) || division.hasSlack != c.slack {
			t.Errorf("%s: the owners are %v, and slack is %v", name, owners, division.hasSlack)
		}
	}
}
