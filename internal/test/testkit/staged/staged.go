// Package staged makes up a run for a watch.Record: glances, receipts and plans, with no conductor behind them.
package staged

import (
	"fmt"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/credit"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// Mbit is a Mbit/s in bytes a second.
	Mbit = 125_000
	// VectorBytes takes 40 s at 10 Mbit/s.
	VectorBytes = 50_000_000
)

// A Run has peers of 100 Mbit/s. In each stage the first seat has an uplink of 10 Mbit/s, and the others own equal slices.
type Run struct {
	// Machines may be changed within WithRecord.
	Machines observe.Machines
	Now      time.Time
	// Glance is what the next Show shows. Tests may change it.
	Glance       *pb.Glance
	Coordinators []string

	accounts []*pb.Account

	mu     sync.Mutex
	record *observe.Record
}

// New returns a run that is about to begin step 1. Peer i of stage s is named "peer-s-i".
func New(stages, seats int) *Run {
	r := &Run{Now: time.Unix(1.8e9, 0), Coordinators: []string{"a:7300", "b:7300", "c:7300"}, accounts: make([]*pb.Account, stages)}
	r.record = observe.New(&pb.Settings{Name: "staged", Stages: uint32(stages), DeadlineMs: 120_000, Pipeline: &pb.Pipeline{Microbatches: 100}})
	r.Glance = &pb.Glance{Epoch: 1, VectorBytes: VectorBytes, Coordinators: r.Coordinators}
	for index := range stages {
		stage := &pb.Glance_Stage{Step: 1, Plan: 1, Attempt: 1}
		for i := range seats {
			id := uint64(1 + index*seats + i)
			link := func(mbit, bytes int) *pb.Glance_Link {
				return &pb.Glance_Link{Rate: uint64(mbit * Mbit), UsedRate: 10 * Mbit, Bytes: uint64(bytes), BytesLeft: uint64(bytes / 2)}
			}
			seat := &pb.Glance_Seat{Id: id, Name: fmt.Sprintf("peer-%d-%d", index, i), Measured: true, Contributes: true}
			if seat.Up, seat.Down = link(10, VectorBytes), link(100, VectorBytes); i > 0 {
				seat.Up, seat.Down, seat.Reachable, seat.Aggregates = link(100, 2*VectorBytes), link(100, 2*VectorBytes), true, true
				stage.Slices = append(stage.Slices, &pb.Slice{Owner: id, From: uint32(i - 1), To: uint32(i)})
			}
			stage.Seats = append(stage.Seats, seat)
		}
		r.Glance.Stages = append(r.Glance.Stages, stage)
	}
	return r
}

// WithRecord lends out the record.
func (r *Run) WithRecord(use func(*observe.Record)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	use(r.record)
}

// Overview sums the record up.
func (r *Run) Overview() (overview observe.Overview) {
	r.WithRecord(func(record *observe.Record) {
		overview = record.Overview(r.Now, r.Coordinators)
		overview.Fleet = r.Machines.Fleet(r.Now, nil)
	})
	return overview
}

// Show lets a second pass, and gives the record a glance.
func (r *Run) Show() {
	r.WithRecord(func(record *observe.Record) {
		r.Now, r.Glance.AgeMs = r.Now.Add(time.Second), r.Glance.AgeMs+1000
		record.See(r.Now, proto.CloneOf(r.Glance))
	})
}

// Plan stores a plan that has the present seats.
func (r *Run) Plan() {
	r.Glance.NewestPlan++
	plan := &pb.Plan{Version: r.Glance.NewestPlan, FirstStep: r.Glance.Stages[0].Step}
	for _, stage := range r.Glance.Stages {
		group := &pb.Plan_Group{}
		for _, seat := range stage.Seats {
			group.Peers = append(group.Peers, seat.Id)
		}
		stage.Plan, plan.Stages = plan.Version, append(plan.Stages, &pb.Plan_Stage{Groups: []*pb.Plan_Group{group}})
	}
	r.Show()
	r.WithRecord(func(record *observe.Record) { record.Planned(r.Now, plan) })
}

// Work keeps every stage's round going for some seconds more.
func (r *Run) Work(seconds int) {
	for range seconds {
		for _, stage := range r.Glance.Stages {
			stage.ElapsedMs = new(stage.GetElapsedMs() + 1000)
		}
		r.Show()
	}
}

// Drop puts a seat out, and begins a new attempt.
func (r *Run) Drop(stage, seat int, detail string) {
	s := r.Glance.Stages[stage]
	dropped := s.Seats[seat]
	dropped.Drop = &pb.Drop{Id: dropped.Id, Name: dropped.Name, Reason: pb.Drop_REASON_TOO_SLOW, Detail: detail}
	dropped.DroppedMs, s.Attempt = s.GetElapsedMs(), s.Attempt+1
}

// Decide ends every stage's round. It commits, unless there is a reason to abort.
func (r *Run) Decide(aborted string) {
	for index, stage := range r.Glance.Stages {
		receipt := &pb.Receipt{
			Stage: uint32(index), Step: stage.Step, Plan: stage.Plan, Attempt: stage.Attempt, ElapsedMs: stage.GetElapsedMs(),
			Slices: stage.Slices, FirstSlices: stage.Slices, Aborted: aborted,
		}
		for _, seat := range stage.Seats {
			if seat.HandedInMs, seat.DroppedMs = nil, 0; seat.Drop != nil {
				receipt.Dropped = append(receipt.Dropped, seat.Drop)
			} else {
				receipt.Members = append(receipt.Members, &pb.Receipt_Member{Id: seat.Id, Name: seat.Name, Weight: 2, Loss: new(1 + 3/float32(stage.Step))})
			}
		}
		r.accounts[index] = credit.Add(r.accounts[index], []*pb.Receipt{receipt})
		r.WithRecord(func(record *observe.Record) {
			record.Decided(r.Now, receipt)
			record.Credited(credit.Total(r.accounts...))
		})
		stage.Step, stage.Attempt, stage.ElapsedMs = stage.Step+1, 1, nil
	}
	r.Show()
}
