package peer

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"testing"
	"testing/iotest"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/storage/partstore"
	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
	"github.com/commonweal/swarmweave/internal/transport/caller"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

var fuzzedCredentials = testkit.Must(identity.NewAuthority().NewPeer("fuzzed"))

// noFiles keeps a garbled size from filling a real disk.
type noFiles struct{ member.Storage }

func (noFiles) NewFile(uint64, vector.Layout) (member.File, error) { return nil, errors.New("no room") }

// isolatedPeer neither dials nor listens.
func isolatedPeer(t *testing.T) *Peer {
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	p := newPeer(Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}, fuzzedCredentials, new(resultstore.Store), 0)
	p.makeCore(noFiles{storage{p.results, partstore.NewBudget(1 << 20)}})
	p.mesh, p.lines = link.New(ended, p.credentials, p), control.NewLines(ended, &p.running, nil, p.credentials, p.config.Invite.Coordinators, p.obey)
	p.openSnapshots()
	t.Cleanup(p.running.Wait)
	return p
}

// soundOrder opens a step for three peers, and decides the one before.
func soundOrder(serial, step uint64) *pb.Order {
	me := fuzzedCredentials.ID
	slices := func() []*pb.Slice { return []*pb.Slice{{Owner: me, To: 1}, {Owner: 2, From: 1, To: 3}} }
	return &pb.Order{
		Epoch: 1,
		Receipt: &pb.Receipt{
			Step: step - 1, Values: 10_000, Slices: slices(), Digest: make([]byte, len(vector.Digest{})),
			Members: []*pb.Receipt_Member{{Id: me}, {Id: 2}}, Dropped: []*pb.Drop{{Id: 3}},
		},
		Schedule: &pb.Schedule{
			Epoch: 1, Serial: serial, Plan: 1, Step: step, Attempt: 1, Values: 10_000, Slices: slices(),
			Seats: []*pb.Seat{{Id: me}, {Id: 2}, {Id: 3}},
		},
		Work: &pb.WorkOrder{
			Version: serial, Window: 2, Rate: 10, Pipeline: &pb.Pipeline{Microbatches: 8, ActivationBytes: 100}, Neighbours: []*pb.Neighbour{{Id: 4, Hop: 4}},
			Steps: []*pb.Assignment{{
				Key: &pb.StepKey{Step: step, Plan: 1, Base: step - 1, Entry: step}, Shape: &pb.StepShape{Stages: 2, Microbatches: 8}, Stage: 1, Seat: 1,
				Holds: []uint32{0, 8}, Owes: []uint32{0, 8}, Before: []*pb.Assignment_Link{{Id: 4, Life: 1, Seat: 2, Cells: []uint32{0, 8}}},
			}},
		},
		Advice: &pb.Advice{Goal: &pb.Position{Step: step - 1}, ResultBytes: 40_000, Checkpoints: []*pb.Named{{Source: &pb.Source{Snapshot: &pb.Snapshot{}}}}, Appointment: &pb.Appointment{Step: step}},
		Pace: &pb.Pace{
			Serial: serial, Busy: true, Estimate: &pb.Estimate{Up: 1e6, Down: 1e6},
			Flows: []*pb.Pace_Flow{{Seat: 1, Rate: 1e5, Ceiling: 4e5, Filler: true}, {Seat: 2, Rate: 1e5, Ceiling: 4e5, Lanes: 2}},
		},
	}
}

// FuzzOrders garbles a conductor's orders. Whatever they say, the peer must go on reporting and answering.
func FuzzOrders(f *testing.F) {
	garble.Fuzz(f, func(t *testing.T, dice *garble.Dice) {
		p, step := isolatedPeer(t), uint64(2)
		for serial := uint64(1); !dice.Spent(); serial++ {
			step += uint64(dice.Roll(2))
			order := soundOrder(serial, step)
			order.Work.Life = p.core.Report(time.Now()).GetLife()
			for range dice.Roll(4) {
				dice.Message(order)
			}
			order.Epoch, order.Number = max(order.Epoch, p.core.Epoch()), serial // or one garbled order would overtake all the rest
			p.obey(order)

			now := time.Now()
			p.member.HandIn(now, step, testkit.Must(member.Inspector{}.Open(nil, 0, 0, 0)))
			if o := p.member.Outcome(step - 1); o != nil {
				view.Receipt(o.Receipt)
				p.member.Fetch(now, step-1)
			}
			p.core.Pump(now)
			p.core.TickStation(now)
			p.core.Report(now.Add(time.Duration(serial) * core.IdleBeat)) // so that each is on the beat
			if _, err := json.Marshal(p.status()); err != nil {
				t.Fatalf("after %v, a trainer gets no status: %v", order, err)
			}
		}
	})
}

// FuzzRequest is anything on the local socket. Each gets a final reply, if only that the outcome is not known.
func FuzzRequest(f *testing.F) {
	for _, line := range []string{
		`{"op": "status"}`, `{"op": "result", "step": 1}`, `{"op": "average", "step": 2}`, `{"op": "dance"}`, `[`, ``,
		`{"op": "average", "step": 2, "weight": 32, "input": "/dev/zero"}`, `{"op": "average", "step": 18446744073709551615, "weight": -1}`,
		`{"op": "catch_up", "state": {"stage": 0, "step": 1}}`, `{"op": "save", "input": "fuzz_test.go", "state": {"stage": 0, "step": 1}}`,
		`{"op": "pipeline", "step": 2}`, `{"op": "trial", "idle": true}`, `{"op": "trial"}` + "\n" + `{"bytes": 0}`,
		`{"op": "model"}`, `{"op": "model", "model": {"tensors": [{"name": "w", "shape": [2, 3]}]}}`,
		string(bytes.Repeat([]byte{' '}, 2*caller.LargestRequestBytes)),
	} {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		p := isolatedPeer(t)
		p.obey(soundOrder(1, 2))
		var replies bytes.Buffer
		p.answer(t.Context(), &scriptedConn{request: iotest.OneByteReader(bytes.NewReader(append(line, '\n'))), replies: &replies}, p.state)

		last := trainer.Reply{Event: "none"}
		for lines := bufio.NewScanner(&replies); lines.Scan(); {
			last = trainer.Reply{}
			testkit.Check(t, json.Unmarshal(lines.Bytes(), &last))
		}
		if last.Event != "" || (last.Error != nil && (last.Error.Code == "" || last.Error.Message == "")) {
			t.Errorf("the last reply is %+v", last)
		}
	})
}

// A scriptedConn is a trainer that sends its request and then no more, which ends any wait.
// Its bytes come one at a time, as those after the request would on a socket come in a later read.
type scriptedConn struct {
	net.Conn
	request io.Reader
	replies *bytes.Buffer
}

func (c *scriptedConn) Read(b []byte) (int, error)       { return c.request.Read(b) }
func (c *scriptedConn) Write(b []byte) (int, error)      { return c.replies.Write(b) }
func (c *scriptedConn) Close() error                     { return nil }
func (c *scriptedConn) SetWriteDeadline(time.Time) error { return nil }
