package core

import (
	"errors"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

func TestTheCoreImportsNothingThatDoesIO(t *testing.T) {
	imports := testkit.Must(exec.CommandContext(t.Context(), "go", "list", "-f", `{{join .Imports " "}}`).Output())
	for _, path := range strings.Fields(string(imports)) {
		root, _, _ := strings.Cut(path, "/")
		isTransport := strings.Contains(path, "/transport/") && !strings.HasSuffix(path, "/wire")
		if slices.Contains([]string{"os", "net", "sync", "context", "syscall"}, root) || isTransport || strings.Contains(path, "/storage/") {
			t.Errorf("it imports %s", path)
		}
	}
}

func TestAnOrderThatWasOvertakenIsNotObeyed(t *testing.T) {
	r := newRig()
	r.Obey(r.now, seat(2, 1))
	if counts := r.Obey(r.now, &pb.Order{Epoch: 1, Number: 1, Rest: &pb.Rest{}}); counts || r.Rests() {
		t.Error("it rests")
	}
}

// No earlier reply and no earlier life has a say, so neither a move there and back nor a restart can mislead the peer.
func TestValuesThatNameNoStageCountOnlyWhereOneIsPossible(t *testing.T) {
	for name, c := range map[string]struct {
		hasSiblings, pipelined bool
		tasked                 *pb.Position
		code                   string
		stage                  uint32
	}{
		"the only stage":          {},
		"one of several":          {hasSiblings: true, code: trainer.CodeBadRequest},
		"after the step's tasks":  {hasSiblings: true, pipelined: true, tasked: &pb.Position{Stage: 1, Step: 2}, stage: 1},
		"after an earlier step's": {hasSiblings: true, pipelined: true, tasked: &pb.Position{Step: 0}, code: trainer.CodeStale},
		"after an earlier life's": {hasSiblings: true, pipelined: true, code: trainer.CodeStale},
	} {
		r, order := newRig(), seat(1, 2)
		order.Schedule.HasSiblings, order.Schedule.Pipelined = c.hasSiblings, c.pipelined
		r.Obey(r.now, order)
		r.tasked[2] = c.tasked
		call := r.State.Begin(r.now, Request{Op: trainer.OpAverage, Step: 2, Weight: 1})
		action := call.Advance(r.now)
		if codeOf(action) != c.code || (c.code == "" && (action != CheckHistory{c.stage} || *call.Stage != c.stage)) {
			t.Errorf("%s: the hand-in is for stage %v, and gets %+v", name, call.Stage, action)
		}
	}
}

func TestAHandInOnFirstWeightsWaitsForASeatThoughItsStepWasAborted(t *testing.T) {
	r, first := newRig(), &pb.Snapshot{Digest: make([]byte, len(vector.Digest{}))}
	r.Obey(r.now, &pb.Order{Epoch: 1, Waiting: &pb.Position{Step: 1}})
	r.State.LearnFirst(&pb.FirstWeightsRequest{}, &pb.FirstWeightsReply{First: &pb.FirstWeights{Snapshot: first, Fixed: true}})
	call := r.State.Begin(r.now, Request{Op: trainer.OpAverage, Step: 1, Weight: 1, Trainer: replica.Trainer{At: &pb.Position{}, Start: replica.StartOf(first)}})
	aborted := &pb.Receipt{Step: 1, Aborted: "nobody came"}
	if action := call.Advance(r.now); action != (ReadReceipt{Step: 1}) {
		t.Fatalf("at first it needs %+v", action)
	}
	call.Read(aborted)
	if action := call.Advance(r.now); action != (Wait{}) {
		t.Fatalf("without a seat it needs %+v", action)
	}
	order := seat(1, 2)
	order.Receipt = aborted
	r.Obey(r.now, order)
	if action := call.Advance(r.now); codeOf(action) != trainer.CodeAborted {
		t.Errorf("with one it needs %+v", action)
	}
}

func TestAWaitForAStepsResultEndsWhenAnEditionComes(t *testing.T) {
	for name, c := range map[string]struct {
		state     *pb.Position
		isRefused bool
		code      string
	}{
		"with a state":          {state: &pb.Position{Step: 1}, code: trainer.CodeStale},
		"after a refused input": {isRefused: true, code: trainer.CodeStale},
		"an onlooker's":         {},
	} {
		r := newRig()
		r.Obey(r.now, seat(1, 2))
		if c.isRefused {
			r.Member.Refuse(r.now, 2, errors.New("it has a NaN"))
		}
		call := r.State.Begin(r.now, Request{Op: trainer.OpResult, Step: 2, Trainer: replica.Trainer{At: c.state}})
		if action := call.Advance(r.now); action != (Wait{}) {
			t.Fatalf("%s: at first it needs %+v", name, action)
		}
		order := seat(2, 2)
		order.Schedule.Plan, order.Schedule.Changing = 2, true
		r.Obey(r.now, order)
		if action := call.Advance(r.now); codeOf(action) != c.code {
			t.Errorf("%s: it needs %+v", name, action)
		}
	}
}

// partAmidAsking returns how long a peer stays while another asks for a chunk of its result each 40 s.
func partAmidAsking(chunkFor func(turn int) int) time.Duration {
	const chunks, every, atMost = 8, 40 * time.Second, time.Hour
	r, layout := newRig(), vector.Layout{Values: chunks * chunkValues, ChunkValues: chunkValues}
	fingerprint := testkit.Must(vector.Scan(zeros{}, layout, func(int, []byte) error { return nil }))
	r.Member.Restore(1, zeros{}, layout, fingerprint)
	r.Obey(r.now, &pb.Order{Epoch: 1, Stay: new(true)})
	began := r.now
	r.Leave(r.now)
	for ; !r.Part(r.now).IsOver() && r.now.Sub(began) < atMost; r.now = r.now.Add(time.Second) {
		if stayed := r.now.Sub(began); stayed%every == 0 {
			var wanted vector.Set
			wanted.Add(chunkFor(int(stayed/every)) % chunks)
			payload := wanted.Append(nil)
			r.Receive(r.now, 2, wire.Frame{Kind: wire.Want, Step: 1, Name: fingerprint.Digest().Short(), Payload: payload, Checksum: vector.Checksum(payload)}, len(payload))
		}
		for isAtWork := true; isAtWork; {
			isAtWork, _ = r.Pump(r.now)
		}
	}
	return r.now.Sub(began)
}

func TestALeaverStaysOnlyWhileAnHeirTakesMore(t *testing.T) {
	if stayed := partAmidAsking(func(turn int) int { return turn }); stayed < 7*40*time.Second || stayed > 8*40*time.Second+PartingPatience {
		t.Errorf("for a slow heir it stays for %v", stayed)
	}
	if stayed := partAmidAsking(func(int) int { return 0 }); stayed > PartingPatience+5*time.Second {
		t.Errorf("for one that asks the same again and again it stays for %v", stayed)
	}
}

func TestALeaverTriesTheCoordinatorsOnceMoreAfterALongSilence(t *testing.T) {
	for _, returns := range []bool{false, true} {
		r := newRig()
		r.Obey(r.now, &pb.Order{Epoch: 1, Stay: new(true)})
		r.silent = time.Minute
		r.Leave(r.now)
		if r.now = r.now.Add(2 * time.Second); r.Part(r.now).IsOver() {
			t.Fatal("it gives up before it can have dialled again")
		}
		if returns {
			r.silent = 0
		}
		if r.now = r.now.Add(2 * time.Second); r.Part(r.now).IsOver() == returns {
			t.Errorf("it is %v, and a coordinator's return is %v", r.Part(r.now), returns)
		}
	}
}
