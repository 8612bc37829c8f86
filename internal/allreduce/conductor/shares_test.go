package conductor

import (
	"testing"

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
