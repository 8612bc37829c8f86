package coordinator

import (
	"log/slog"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func TestAConductorIsGivenNoScheduleThatAPeerHasWritten(t *testing.T) {
	c := &Coordinator{authority: identity.NewAuthority(), log: slog.New(slog.DiscardHandler)}
	for _, sealed := range [][]byte{nil, make([]byte, 100)} {
		report := &pb.Report{Hello: &pb.Hello{Schedule: &pb.Schedule{Seats: []*pb.Seat{{Id: 1, Weight: 1e9}}, Sealed: sealed}}}
		if c.openSchedule(&session{id: 1}, report); report.Hello.Schedule != nil {
			t.Errorf("it is given %v", report.Hello.Schedule)
		}
	}
}
