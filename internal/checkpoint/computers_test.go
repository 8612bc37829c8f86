package checkpoint_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAnAuditOnTheAuthorsComputerIsNoSecondComputation(t *testing.T) {
	file := &pb.Snapshot{Step: 16, Digest: []byte{1}}
	named := &pb.Checkpoint_File{Basis: pb.Checkpoint_BASIS_SINGLE, ComputedBy: []*pb.Checkpoint_Computer{{Id: 1, Host: &pb.Host{Kernel: 7, System: 8}}}}
	for name, c := range map[string]struct {
		auditedOn *pb.Host
		isOne     bool
	}{
		"in a container beside it": {&pb.Host{Kernel: 7, System: 9}, true},
		"there, after a boot":      {&pb.Host{Kernel: 6, System: 8}, true},
		"elsewhere":                {&pb.Host{Kernel: 6, System: 9}, false},
	} {
		if isOne := checkpoint.RestsOnOneMachine(&pb.Footing{Audited: file, AuditedOn: c.auditedOn}, file, named); isOne != c.isOne {
			t.Errorf("audited %s, it rests on one machine: %v", name, isOne)
		}
	}
}
