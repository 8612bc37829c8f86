package control

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAnOvertakenOrderLeavesWhatTheNextDoesNotReplace(t *testing.T) {
	receipt, before, after := &pb.Receipt{Step: 1}, []string{"a:1"}, []string{"a:1", "b:1"}
	first, second := &pb.Schedule{Serial: 1}, &pb.Schedule{Serial: 2}
	for name, c := range map[string]struct{ older, newer, want *pb.Order }{
		"in one epoch": {
			&pb.Order{Epoch: 1, Receipt: receipt, Schedule: first}, &pb.Order{Epoch: 1, Schedule: second},
			&pb.Order{Epoch: 1, Receipt: receipt, Schedule: second},
		},
		"in a new epoch": {
			&pb.Order{Epoch: 1, Schedule: first, Coordinators: before}, &pb.Order{Epoch: 2},
			&pb.Order{Epoch: 2, Coordinators: before},
		},
		"by a heartbeat": {&pb.Order{Epoch: 1, Schedule: first}, &pb.Order{}, &pb.Order{Epoch: 1, Schedule: first}},
		"by new coordinators": {
			&pb.Order{Epoch: 1, Schedule: first, Coordinators: before}, &pb.Order{Coordinators: after},
			&pb.Order{Epoch: 1, Schedule: first, Coordinators: after},
		},
	} {
		if got := MergeOrders(c.older, c.newer); !proto.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
