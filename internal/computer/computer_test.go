package computer_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestMarksAreTheSameInOneRunAndUnlikeInAnother(t *testing.T) {
	if !computer.AreOne(computer.This("a"), computer.This("a")) || computer.AreOne(computer.This("a"), computer.This("b")) {
		t.Errorf("they are %v and %v", computer.This("a"), computer.This("b"))
	}
}

func TestWhoSharesAComputer(t *testing.T) {
	leader := &pb.Host{Kernel: 10, System: 11}
	for name, c := range map[string]struct {
		leader, a, b *pb.Host
		share        bool
	}{
		"a volunteer's two containers":   {leader, &pb.Host{Kernel: 20, System: 21}, &pb.Host{Kernel: 20, System: 22}, true},
		"two machines of one image":      {leader, &pb.Host{Kernel: 20, System: 21}, &pb.Host{Kernel: 30, System: 21}, false},
		"two beside the leader":          {leader, leader, leader, true},
		"the leader's two namespaces":    {leader, leader, &pb.Host{Kernel: 10, System: 12}, false},
		"one beside it, and a container": {leader, leader, &pb.Host{Kernel: 10, System: 12, Container: 1}, true},
		"the leader's two containers":    {leader, &pb.Host{Kernel: 10, System: 12, Container: 1}, &pb.Host{Kernel: 10, System: 13, Container: 2}, true},
		"two in a run at a loopback IP":  {nil, leader, leader, false},
	} {
		if share := computer.Of(1, computer.SeenFrom(c.leader, c.a)) == computer.Of(2, computer.SeenFrom(c.leader, c.b)); share != c.share {
			t.Errorf("%s share one: %v", name, share)
		}
	}
}
