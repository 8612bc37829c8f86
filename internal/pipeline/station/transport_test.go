package station

import (
	"bytes"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/budget"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// Heartbeats ask again for what is on its way. A sender that has kept nothing would have to compute that anew.
func TestNoParcelIsSentOrComputedTwiceOnSlowLinks(t *testing.T) {
	for _, shape := range []step.Shape{line, {Stages: 2, Microbatches: 16, Ring: true}} {
		w := newSwarm(t, shape, 2)
		w.latency = 900 * time.Millisecond
		for _, n := range w.nodes {
			n.Measure(pacing.Access{Up: 50_000, Down: 50_000, Intake: 50_000})
			n.worker.KeptBytes = 0
		}
		w.finish()
		if want := 2 * shape.Microbatches * (shape.Positions() - 1); w.parcels != want || w.repeats() > 0 {
			t.Errorf("%d parcels were sent for %d, and %d passes repeated", w.parcels, want, w.repeats())
		}
		w.wantFences()
	}
}

func TestLostFramesCostOnlyTime(t *testing.T) {
	for _, isRelayed := range []bool{false, true} {
		w := newSwarm(t, line, 2)
		if w.tamper = losing(0.05); isRelayed {
			w.relay = New(relayID, 1, w)
		}
		for range 3 {
			w.finish()
		}
		if w.wantFences(); w.repeats() > 0 {
			t.Errorf("%d passes were repeated", w.repeats())
		}
	}
}

func TestTheCellsBehindACutGoToOthers(t *testing.T) {
	w := newSwarm(t, step.Shape{Stages: 2, Microbatches: 16}, 2)
	w.tamper = func(_ uint64, f *wire.Frame) bool { return f.From != 3 || f.To != 1 } // the other way is open
	if took := w.finish(); took < cutOffAfter {
		t.Errorf("the cut was given up after %v", took)
	}
	w.wantFences()
}

func TestARelayCannotChangeOrReadMicrobatches(t *testing.T) {
	w := newSwarm(t, line, 1)
	w.relay = New(relayID, 1, w)
	frames, changed := 0, 0
	w.tamper = func(from uint64, f *wire.Frame) bool {
		if len(f.Payload) > 1000 && bytes.Count(f.Payload, f.Payload[500:501]) > len(f.Payload)/2 {
			t.Fatal("a microbatch crosses in the clear")
		}
		if frames++; from == relayID && frames%23 == 0 {
			if changed++; changed%2 == 0 {
				f.Microbatch ^= 1
			} else {
				f.Payload = slices.Clone(f.Payload)
				f.Payload[len(f.Payload)/2]++
			}
		}
		return true
	}
	if w.finish(); changed < 4 { // the trainers check their inputs
		t.Errorf("only %d frames were changed", changed)
	}
}

func TestARelayedNeighbourWorksAgainAfterARestart(t *testing.T) {
	w := newSwarm(t, line, 1)
	w.relay = New(relayID, 1, w)
	w.run(300 * time.Millisecond)
	w.nodes[1] = w.newNode(2, 2, 1)
	w.finish()
	w.wantFences(step.Absence)
}

func TestKeptParcelsAreBoundedAndSpareTheOtherStagesARepair(t *testing.T) {
	for _, budgetBytes := range []int64{64 << 20, 9 * parcelBytes} {
		w := newSwarm(t, line, 2)
		for _, n := range w.nodes {
			n.memory = budget.New(budgetBytes)
			n.HoldWithin(n.memory)
		}
		for victim := w.nodes[2]; len(victim.sum) < 7; w.tick() {
			if i := slices.IndexFunc(w.nodes, func(n *node) bool { return n.kept.Bytes() > budgetBytes/3 }); i >= 0 {
				t.Fatalf("a peer keeps %d bytes of %d", w.nodes[i].kept.Bytes(), budgetBytes)
			}
		}
		w.nodes[2].isDead = true
		if w.finish(); (w.repeats() == 0) != (budgetBytes > 1<<20) {
			t.Errorf("with %d bytes, other stages repeat %d passes", budgetBytes, w.repeats())
		}
		if spare := w.nodes[0].memory.SpareBytes(); spare != budgetBytes {
			t.Errorf("after the step, %d bytes of %d are spare", spare, budgetBytes)
		}
	}
}

// awaiting returns a station in the last stage that has asked some neighbours for many activations each.
func awaiting(t *testing.T, neighbours int, activationBytes uint32, memory *budget.Budget) (*Station, time.Time) {
	const each = 200
	w := newSwarm(t, line, 0)
	s, all := New(99, 99, w), []uint32{0, uint32(neighbours * each)}
	s.HoldWithin(memory)
	a := &pb.Assignment{Key: &pb.StepKey{Step: 1, Plan: 1, Entry: 1}, Shape: &pb.StepShape{Stages: 2, Microbatches: all[1]}, Stage: 1, Seat: 99, Holds: all, Owes: all}
	for i := range uint32(neighbours) {
		a.Before = append(a.Before, &pb.Assignment_Link{Id: uint64(i + 1), Life: 7, Seat: i + 1, Cells: []uint32{i * each, each}})
	}
	s.Steer(w.now, 1, &pb.WorkOrder{Version: 1, Life: 99, Steps: []*pb.Assignment{a}, Pipeline: &pb.Pipeline{ActivationBytes: activationBytes}})
	return s, w.now
}

func secondChunk(from, cell uint64, sizeBytes uint32) wire.Frame {
	return wire.Frame{
		Kind: wire.Activation, Name: 7, Coding: 1, Chunk: 1, Group: sizeBytes, Payload: make([]byte, chunkBytes),
		Routing: wire.Routing{From: from, To: 99, Microbatch: cell},
	}
}

func TestNeighboursShareThePeersBudgetAndEachGetsSome(t *testing.T) {
	const activationBytes, budgetBytes = 4 << 20, 64 << 20
	memory, total := budget.New(budgetBytes), 0
	s, now := awaiting(t, 4, activationBytes, memory)
	for i, n := range s.neighbours {
		for cell := range 200 {
			s.Receive(now, n.Peer, secondChunk(n.Peer, uint64(200*i+cell), activationBytes))
		}
		if total += len(n.arriving); len(n.arriving) == 0 || (total-freeParcels)*activationBytes > budgetBytes {
			t.Errorf("neighbour %d has begun %d parcels of %d", n.Peer, len(n.arriving), total)
		}
	}
	if s.Steer(now, 1, &pb.WorkOrder{Version: 2, Life: 99}); memory.SpareBytes() != budgetBytes {
		t.Errorf("after the step, %d bytes are spare", memory.SpareBytes())
	}
}

func TestOnlyAParcelThatWasAskedForIsRead(t *testing.T) {
	s, now := awaiting(t, 2, parcelBytes, budget.New(budget.DefaultBytes))
	for name, change := range map[string]func(*wire.Frame){
		"another's cell": func(f *wire.Frame) { f.Microbatch = 200 },
		"another life":   func(f *wire.Frame) { f.Name++ },
		"another key":    func(f *wire.Frame) { f.Coding++ },
		"a gradient":     func(f *wire.Frame) { f.Kind = wire.Gradient },
		"too many bytes": func(f *wire.Frame) { f.Group *= 3 },
		"another's name": func(f *wire.Frame) { f.From, f.Microbatch = 2, 200 },
	} {
		f := secondChunk(1, 0, parcelBytes)
		change(&f)
		if s.Receive(now, 1, f); s.countWaiting() > 0 {
			t.Fatalf("it takes a chunk of %s", name)
		}
	}
	if s.Receive(now, 1, secondChunk(1, 0, parcelBytes)); s.countWaiting() != 1 {
		t.Error("it does not take a sound one")
	}
}

func TestAChunkTakesNoMemoryForTheParcelThatItClaimsToBeOf(t *testing.T) {
	const claimedBytes = 64 << 20
	s, now := awaiting(t, 1, claimedBytes, budget.New(budget.DefaultBytes))
	f := secondChunk(1, 0, claimedBytes)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.Receive(now, 1, f)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; took < chunkBytes || took > claimedBytes/16 {
		t.Errorf("a chunk of %d bytes took %d", chunkBytes, took)
	}
}

func TestNoFalseTimingEndsAStationsWork(t *testing.T) {
	for _, rate := range []float64{math.NaN(), math.Inf(1), math.Inf(-1), -1, 1e-38} {
		w := newSwarm(t, line, 1)
		w.tamper = func(_ uint64, f *wire.Frame) bool {
			if note := (&pb.Note{}); f.Kind == wire.Note && proto.Unmarshal(f.Payload, note) == nil {
				note.Grant = float32(rate)
				f.Payload = testkit.Must(proto.Marshal(note))
			}
			return true
		}
		if took := w.finish(); took > 5*time.Second {
			t.Errorf("with rates of %v a step takes %v", rate, took)
		}
	}
}

// FuzzStation garbles notes and the heads of parcels. That may cost time and seats, but no trainer has a task out of turn.
func FuzzStation(f *testing.F) {
	garble.Fuzz(f, func(t *testing.T, dice *garble.Dice) {
		w := newSwarm(t, step.Shape{Stages: 3, Microbatches: 4}, 1)
		w.isGarbled = true
		w.tamper = func(_ uint64, f *wire.Frame) bool {
			if note := (&pb.Note{}); f.Kind == wire.Note && dice.Rarely(4) && proto.Unmarshal(f.Payload, note) == nil {
				number := note.Number // a liar may silence itself
				dice.Message(note)
				note.Number = number
				f.Payload = testkit.Must(proto.Marshal(note))
			} else if f.Kind != wire.Note && dice.Rarely(8) {
				*f = dice.Frame(*f)
			}
			return true
		}
		for !dice.Spent() {
			w.tick()
		}
		w.tamper = nil
		w.finish()
		w.run(time.Second)
		w.isGarbled = false
		w.finish()
	})
}

func TestSendersKeepWithinTheirReceiversDownlink(t *testing.T) {
	const intake = 200_000
	w := newSwarm(t, step.Shape{Stages: 2, Microbatches: 40}, 1)
	w.nodes[1].Measure(pacing.Access{Up: intake, Down: intake, Intake: intake})
	if took, least := w.finish().Seconds(), 40.0*parcelBytes/intake; took < 0.9*least || took > 1.3*least {
		t.Errorf("the step takes %.1f s, and the downlink needs %.1f", took, least)
	}
}

func TestAParcelThatWaitsForAGrantIsNotHeldAgainstItsSender(t *testing.T) {
	const intake = 20_000
	w := newSwarm(t, step.Shape{Stages: 2, Microbatches: 40}, 1)
	sender, receiver := w.nodes[0], w.nodes[1]
	receiver.Measure(pacing.Access{Up: 1e6, Down: intake, Intake: intake})
	w.run(5 * time.Second)
	key := w.queue.Open()[0].Key()
	const looks = 20
	var here, there int
	for range looks {
		w.run(TickEvery)
		atSender, _ := sender.queued(w.now, key)
		atReceiver, _ := receiver.queued(w.now, key)
		here, there = here+min(1, atSender), there+min(1, atReceiver)
	}
	if len(sender.outbox) == 0 || here > 0 || there < looks/2 {
		t.Errorf("with %d parcels waiting, the sender has a queue at %d of %d looks, and the receiver at %d", len(sender.outbox), here, looks, there)
	}
}
