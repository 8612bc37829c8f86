package member_test

import (
	"runtime"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

type bottomless struct{ member.File }

func (bottomless) WriteAt(b []byte, _ int64) (int, error) { return len(b), nil }

// A holder claims a state of 64 GB, and sends only a few chunks from all over it.
func TestACopyTakesNoMemoryForWhatIsOnlyClaimed(t *testing.T) {
	const holder = 2
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	now, layout, digest := time.Unix(1e9, 0), vector.Layout{Values: 1 << 34, ChunkValues: vector.ChunkValues}, vector.Digest{1}
	m := member.New(1, vector.ChunkValues, nil)
	c := m.AddCopy(1, digest, bottomless{}, layout, vector.NewFingerprint(layout), nil)
	m.FetchCopy(now, c, []uint64{holder})
	payload := make([]byte, layout.Size(0))
	for chunk := 0; chunk < layout.Chunks(); chunk += 4096 {
		m.Receive(now, holder, wire.Frame{Kind: wire.Kept, Step: 1, Name: digest.Short(), Chunk: uint32(chunk), Payload: payload, Checksum: vector.Checksum(payload)})
	}
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took > 30e6 || c.HeldBytes() == 0 {
		t.Errorf("%d bytes of it take %d of memory", c.HeldBytes(), took)
	}
}
