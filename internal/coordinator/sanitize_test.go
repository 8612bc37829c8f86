package coordinator

import (
	"log/slog"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func TestANewConductorBelievesOnlyASealedSchedule(t *testing.T) {
	authority := identity.NewAuthority()
	schedule := &pb.Schedule{Serial: 1, Seats: []*pb.Seat{{Id: 1, Weight: 1}, {Id: 2}}}
	(&Coordinator{authority: authority}).seal(schedule)
	for name, change := range map[string]func(*pb.Schedule){
		"as it was":       func(*pb.Schedule) {},
		"another dropped": func(s *pb.Schedule) { s.Seats[1].Drop = &pb.Drop{} },
		"a larger weight": func(s *pb.Schedule) { s.Seats[0].Weight = 1e9 },
		"without a seal":  func(s *pb.Schedule) { s.Seal = nil },
	} {
		report := &pb.Report{Hello: &pb.Hello{Schedule: &pb.Schedule{}}}
		testkit.Check(t, proto.Unmarshal(testkit.Must(proto.Marshal(schedule)), report.Hello.Schedule))
		change(report.Hello.Schedule)
		(&Coordinator{authority: authority, log: slog.New(slog.DiscardHandler)}).sanitize(&session{id: 1}, report)
		if believed := report.Hello.Schedule != nil; believed != (name == "as it was") {
			t.Errorf("%s: believed is %v", name, believed)
		}
	}
}
