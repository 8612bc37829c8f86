package core

import (
	"errors"
	"log/slog"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/bandwidth/pacing"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/partstore"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/trainer"
)

const me, chunkValues = 1, 16

// A rig is a core whose links take all that it sends, and whose leader is always in touch. The simulator has a world around it.
type rig struct {
	*Core
	now    time.Time
	silent time.Duration // for so long, the leader has not been
}

func newRig() *rig {
	r := &rig{now: time.Unix(1e9, 0)}
	s := stub{rig: r}
	r.Core = New(Config{ID: me, Life: 1, ChunkValues: chunkValues, Storage: s, Links: s, Lines: s, Host: s, Hello: &pb.Hello{}, Log: slog.New(slog.DiscardHandler)})
	r.Open(r.now, r.NewHoldings(r.now, s, func(replica.Chores) {}), false, false)
	return r
}

// seat is an order that opens a step for this peer and another.
func seat(number, step uint64) *pb.Order {
	return &pb.Order{Epoch: 1, Number: number, Schedule: &pb.Schedule{
		Epoch: 1, Serial: number, Plan: 1, Step: step, Attempt: 1, Values: 4 * chunkValues,
		Seats: []*pb.Seat{{Id: me}, {Id: 2}}, Slices: []*pb.Slice{{Owner: 2, To: 4}},
	}}
}

// codeOf is empty unless an action ends its call with an error.
func codeOf(action Action) string {
	end, _ := action.(Finish)
	if failure, ok := errors.AsType[*trainer.Error](end.Err); ok {
		return failure.Code
	}
	return ""
}

type stub struct {
	shelf.Host
	member.Storage
	rig *rig
}

func (stub) Write(_ uint64, _ int, next func([]byte) (wire.Frame, bool)) int {
	f, _ := next(nil)
	return len(f.Payload)
}

func (stub) Meter(time.Time, time.Duration, *pb.Report) (*pb.Traffic, pacing.Seen) {
	return &pb.Traffic{}, pacing.Seen{}
}

func (stub) NewFile(uint64, vector.Layout) (member.File, error) { return zeros{}, nil }
func (stub) NewPartStore() member.PartStore                     { return partstore.New("", 1<<20) }
func (stub) Post(uint64, wire.Frame)                            {}
func (stub) WriteAll(uint64, []wire.Frame) int                  { return 0 }
func (stub) Drip(float64) time.Duration                         { return 0 }
func (stub) CanSend(uint64) bool                                { return true }
func (stub) IsConnected(uint64) bool                            { return true }
func (stub) Reset(uint64)                                       {}
func (stub) Locate([]*pb.Source_Holder)                         {}
func (stub) CallBack(time.Time, []*pb.Source_Holder)            {}
func (stub) Connect(time.Time, []uint64)                        {}
func (s stub) LastOrderAt() time.Time                           { return s.rig.now }
func (s stub) LastHeardAt() time.Time                           { return s.rig.now.Add(-s.rig.silent) }
func (stub) IsLedgerOld() bool                                  { return false }
func (stub) Wake(Signal)                                        {}
func (stub) Obeying(*pb.Order)                                  {}
func (stub) Followed(*allreduce.Schedule)                       {}
func (stub) Witness(*pb.Receipt)                                {}
func (stub) Describe(time.Time, *pb.Report)                     {}
func (stub) Sync(*member.Result)                                {}
func (stub) Check(*member.Check)                                {}
func (stub) HasUnread() bool                                    { return false }
func (stub) NoRoom() error                                      { return nil }

type zeros struct{ member.File }

func (zeros) Remove() {}

func (zeros) ReadAt(b []byte, _ int64) (int, error) {
	clear(b)
	return len(b), nil
}
