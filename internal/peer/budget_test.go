package peer

import (
	"log/slog"
	"runtime"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // pools last for one
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// The peer owns for its own stage and is a guest in seven. In each, one of two members sends parts, or results of a later attempt.
func TestAllStagesShareTheMemoryForPartsAndForEarlyFrames(t *testing.T) {
	const budgetBytes, stages, chunks = 16 << 20, 8, 512
	for kind, attempt := range map[wire.Kind]uint32{wire.Part: 1, wire.Result: 2} {
		results, _, err := resultstore.Open(t.TempDir())
		testkit.Check(t, err)
		p := newPeer(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), MemoryBytes: budgetBytes}, fuzzedCredentials, results, 0)
		me, now, payload := fuzzedCredentials.ID, time.Now(), make([]byte, vector.ChunkValues*vector.ValueBytes)
		var duties []*pb.Duty
		for stage := range uint32(stages) {
			schedule := &pb.Schedule{
				Epoch: 1, Serial: 1, Plan: 1, Stage: stage, Step: 1, Attempt: 1, Values: chunks * vector.ChunkValues,
				Seats: []*pb.Seat{{Id: uint64(2 + 2*stage)}, {Id: uint64(3 + 2*stage)}, {Id: me}}, Slices: []*pb.Slice{{Owner: me, To: chunks}},
			}
			if stage == 0 {
				p.member.Follow(now, schedule)
			} else {
				schedule.Seats[2].Guest, schedule.Seats[2].Group = true, 1
				duties = append(duties, &pb.Duty{Stage: stage, Schedule: schedule})
			}
		}
		p.member.Serve(now, 1, duties)
		before := liveBytes()
		for i := range uint32(stages * chunks) {
			p.member.Receive(now, uint64(2+i/chunks*2), wire.Frame{
				Kind: kind, Plan: 1, Stage: i / chunks, Step: 1, Attempt: attempt, Chunk: i % chunks, Name: 7, Weight: 1,
				Payload: payload, Checksum: vector.Checksum(payload),
			})
		}
		if held := liveBytes() - before; held > 2*budgetBytes || held < budgetBytes/2 {
			t.Errorf("of frames of kind %d it holds %d MiB, with a budget of %d", kind, held>>20, budgetBytes>>20)
		}
		runtime.KeepAlive(p)
	}
}

func TestAllThatAPeerHoldsForOthersHasOneBudget(t *testing.T) {
	const budgetBytes, chunks, senders = 32 << 20, 4096, 6
	results, _, err := resultstore.Open(t.TempDir())
	testkit.Check(t, err)
	p := newPeer(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler), MemoryBytes: budgetBytes}, fuzzedCredentials, results, 0)
	me, now, payload := fuzzedCredentials.ID, time.Now(), make([]byte, vector.ChunkValues*vector.ValueBytes)
	schedule := &pb.Schedule{Epoch: 1, Serial: 1, Plan: 1, Step: 1, Attempt: 1, Values: chunks * vector.ChunkValues, Slices: []*pb.Slice{{Owner: me, To: chunks}}}
	for id := range uint64(senders) {
		schedule.Seats = append(schedule.Seats, &pb.Seat{Id: id + 1})
	}
	schedule.Seats = append(schedule.Seats, &pb.Seat{Id: me})
	p.member.Follow(now, schedule)
	before, last := liveBytes(), int64(0)
	for _, kind := range []wire.Kind{wire.Part, wire.Kept, wire.Result, wire.Activation} {
		for i := range uint32(chunks) {
			from := uint64(1 + i%senders)
			f := wire.Frame{Kind: kind, Plan: 1, Step: 1, Attempt: 2, Chunk: i, Name: 7, Weight: 1, Payload: payload, Checksum: vector.Checksum(payload)}
			if f.Routing = (wire.Routing{From: from, To: from + 1}); kind.IsPipeline() {
				p.core.Station.Receive(now, from, f)
			} else {
				p.member.Receive(now, from, f)
			}
		}
		held := liveBytes() - before
		if held > budgetBytes*9/8 || held < last+budgetBytes/256 {
			t.Errorf("with frames of kind %d it goes from %d kB to %d, with a budget of %d", kind, last>>10, held>>10, budgetBytes>>10)
		}
		last = held
	}
	runtime.KeepAlive(p)
}
