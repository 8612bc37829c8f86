package coordinator

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAForceListensToTheEndThoughItsDiskMissesNobody(t *testing.T) {
	const own = 100
	h := &hearing{}
	h.note(1, []*pb.Testimony{{Epoch: own + 1, Stamp: &pb.Stamp{}}})
	if h.isOver(5*time.Second, own) || !h.isOver(7*time.Second, own) {
		t.Error("while nobody knows of a later pardon, it must listen for 6 s")
	}
	h.note(2, []*pb.Testimony{{Epoch: 2*own + 1, Stamp: &pb.Stamp{}}})
	if !h.isOver(2*time.Second, own) {
		t.Error("it still listens, though it has heard of a later pardon")
	}
}
