package peer

import (
	"context"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

func TestAResultThatWasReplayedNeedsNoOtherPeer(t *testing.T) {
	p, order := isolatedPeer(t), soundOrder(1, 2)
	layout := allreduce.LayoutOf(order.Receipt, vector.ChunkValues)
	results, _, err := resultstore.Open(t.TempDir())
	testkit.Check(t, err)
	file := testkit.Must(results.New(1, 0, layout.Bytes()))
	defer file.Close()
	var all vector.Set
	fingerprint := testkit.Must(vector.Scan(file, layout, func(chunk int, _ []byte) error { all.Add(chunk); return nil }))
	digest := fingerprint.Digest()
	order.Receipt.Digest = digest[:]
	p.obey(order)
	p.member.AddCopy(1, digest, file, layout, fingerprint, all)

	ctx, cancel := context.WithTimeout(t.Context(), fetchPatience)
	defer cancel()
	c := &call{Peer: p, Request: trainer.Request{Op: trainer.OpResult, Step: 1}, ctx: ctx, began: time.Now()}
	if reply, err := c.run(); reply.Result != file.Name() {
		t.Errorf("the trainer gets %q (%v), not the replayed copy", reply.Result, err)
	}
}
