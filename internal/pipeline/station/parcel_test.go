package station

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/budget"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

func TestANeighbourCannotBeginParcelsWithoutEnd(t *testing.T) {
	const activationBytes = 4 << 20
	now, s := time.Now(), New(2, 2)
	s.Follow(now, &pb.Course{
		Plan: 1, Step: 1, Stage: 1, Stages: 2, Life: 2, Before: []*pb.Course_Neighbour{{Id: 1, Hop: 1}},
		Pipeline: &pb.Pipeline{Microbatches: 8, ActivationBytes: activationBytes},
	})
	n := s.Open().neighbour(1, false)
	s.Open().meet(n, 1)
	for ticket := range uint32(200) {
		s.Open().assemble(now, n, wire.Frame{Attempt: ticket + 1, Group: activationBytes, Payload: make([]byte, chunkBytes)})
	}
	if held := len(n.arriving) * activationBytes; held != mostWaitingBytes {
		t.Errorf("3 MB of frames made it set %d bytes aside", held)
	}
}

func TestNeighboursShareThePeersBudgetAndEachGetsSome(t *testing.T) {
	const activationBytes, budgetBytes, neighbours = 4 << 20, 64 << 20, 4
	now, s, memory := time.Now(), New(9, 9), budget.New(budgetBytes)
	s.HoldWithin(memory)
	course := &pb.Course{Plan: 1, Step: 1, Stage: 1, Stages: 2, Life: 9, Pipeline: &pb.Pipeline{Microbatches: 64, ActivationBytes: activationBytes}}
	for id := range uint64(neighbours) {
		course.Before = append(course.Before, &pb.Course_Neighbour{Id: id + 1, Hop: id + 1})
	}
	s.Follow(now, course)
	total := 0
	for _, n := range s.Open().neighbours {
		s.Open().meet(n, 1)
		for ticket := range uint32(200) {
			s.Open().assemble(now, n, wire.Frame{Attempt: ticket + 1, Group: activationBytes, Payload: make([]byte, chunkBytes)})
		}
		if total += len(n.arriving); len(n.arriving) == 0 || (total-freeActivations)*activationBytes > budgetBytes {
			t.Errorf("neighbour %d has begun %d parcels of %d", n.id, len(n.arriving), total)
		}
	}
	if s.Open().close(); memory.SpareBytes() != budgetBytes {
		t.Errorf("after the step, %d bytes are spare", memory.SpareBytes())
	}
}
