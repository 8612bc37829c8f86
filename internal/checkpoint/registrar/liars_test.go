package registrar_test

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestALiarBesideOneReplicaStopsNoCheckpoints(t *testing.T) {
	testkit.KnownBug(t, "a-liar-can-bias-or-stop-a-stage", "no checkpoint is written")
	s := newSwarm(t, 2)
	s.peers[0].lie = func(save *pb.Save) { save.Snapshot.Digest, save.Sketch = []byte("wrong"), sketchOf(2) }
	s.train(50)
	if s.pass(time.Minute); len(s.written) == 0 {
		t.Error("no checkpoint is written")
	}
}
