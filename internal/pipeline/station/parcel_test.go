package station

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

func TestANeighbourCannotBeginParcelsWithoutEnd(t *testing.T) {
	const activationBytes = 4 << 20
	now, s := time.Now(), New(2, 2)
	s.Rise()
	s.Follow(now, &pb.Course{
		Plan: 1, Step: 1, Stage: 1, Stages: 2, Life: 2, Before: []*pb.Course_Neighbour{{Id: 1, Hop: 1}},
		Pipeline: &pb.Pipeline{Microbatches: 8, ActivationBytes: activationBytes},
	})
	n := s.neighbour(1, false)
	s.meet(n, 1)
	for ticket := range uint32(200) {
		s.assemble(now, n, wire.Frame{Attempt: ticket + 1, Group: activationBytes, Payload: make([]byte, chunkBytes)})
	}
	if held := len(n.arriving) * activationBytes; held != mostWaitingBytes {
		t.Errorf("3 MB of frames made it set %d bytes aside", held)
	}
}
