package computer_test

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestMarksAreTheSameInOneRunAndUnlikeInAnother(t *testing.T) {
	if !computer.MayBeOne(computer.This("a"), computer.This("a")) || computer.MayBeOne(computer.This("a"), computer.This("b")) {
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

func TestPeersThatShareEitherMarkOfAKernelAreOneComputer(t *testing.T) {
	filtered, contained, plain := &pb.Host{Kernel: 20}, &pb.Host{Kernel: 30, Unmasked: 5}, &pb.Host{Kernel: 20, Unmasked: 5}
	for _, hosts := range [][]*pb.Host{{filtered, plain}, {plain, filtered}, {contained, plain}, {filtered, contained, plain}} {
		var register computer.Register
		names := map[uint64]bool{}
		for range 2 { // the third may be the first to link the others, which then report again
			clear(names)
			for _, host := range append(hosts, &pb.Host{Kernel: 40, Unmasked: 6}, &pb.Host{Kernel: 50}) {
				names[computer.Of(1, register.Name(host))] = true
			}
		}
		if len(names) != 3 {
			t.Errorf("%v and two others are %d computers", hosts, len(names))
		}
	}
}

func TestTwoContainersMayBeOneComputerThatHasRebooted(t *testing.T) {
	before := &pb.Host{Kernel: 20, Unmasked: 21, System: 22, Hardware: []uint64{1, 2}}
	for disk, want := range map[uint64]bool{2: true, 3: false} {
		if computer.MayBeOne(before, &pb.Host{Kernel: 30, Unmasked: 31, System: 32, Hardware: []uint64{4, disk}}) != want {
			t.Errorf("with disk %d, want %v", disk, want)
		}
	}
}
