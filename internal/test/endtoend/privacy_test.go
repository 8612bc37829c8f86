package endtoend_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
)

func TestAMemberIsToldNoOthersAddress(t *testing.T) {
	testkit.KnownBug(t, "members-and-local-users-see-too-much", "it is told the address")
	s := newSwarm(t, oneGroup)
	all := s.add(2)
	s.settle()
	s.wantAverage(s.handInAll(1, all)...)
	conn := testkit.Must(control.Dial(s.founder.Address, testkit.Must(s.token.Authority.NewPeer("curious")).DialCoordinator()))
	defer conn.Close()
	if told := testkit.Must(pb.NewDiagnosticsClient(conn).Needs(s.ctx, &pb.NeedsRequest{})).Peers; len(told) > 0 {
		t.Errorf("it is told the address %v", told[0])
	}
}
