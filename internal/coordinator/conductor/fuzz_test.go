package conductor_test

import (
	"cmp"
	"log/slog"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/garble"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A puppet makes up plausible reports from the orders that it got, and moves no bytes.
type puppet struct {
	id, life, number uint64
	schedule         *pb.Schedule
	pace             *pb.Pace
	introduce        bool
	quarrelsome      bool
	beats            int // reports in this step
}

func (p *puppet) contribution() allreduce.Contribution {
	return allreduce.Contribution{HandIn: 10 + p.id, Weight: 1}
}

func (p *puppet) report() *pb.Report {
	const handInAt, holdAt = 2, 6
	p.number, p.beats = p.number+1, p.beats+1
	s := p.schedule
	r := &pb.Report{
		Life: p.life, Number: p.number, Address: "puppet", HasTrainer: true, LandmarksUs: map[string]uint32{"coordinator": 9000},
		Epoch: s.GetEpoch(), Serial: s.GetSerial(), Plan: s.GetPlan(), Stage: s.GetStage(), Step: s.GetStep(),
		Traffic: &pb.Traffic{IntervalUs: 250_000, DeliveredBytes: 250_000, ReceivedBytes: 250_000}, Progress: &pb.Progress{ResultsMissing: 4},
	}
	r.Shift = &pb.Shift{
		Plan: s.GetPlan(), Step: s.GetStep(), Asked: true, ComputeS: 0.1,
		Load: &pb.Load{Open: true, Rate: 10, ServiceS: 0.1, Down: 1e6},
	}
	if at := max(1, s.GetStep()) - 1; p.id > 1 { // the first has no state
		snapshot := &pb.Snapshot{Step: at, Digest: make([]byte, len(vector.Digest{})), SizeBytes: 1e6}
		r.Standing = &pb.Standing{Trainer: &pb.Position{Step: at}, Saved: []*pb.Snapshot{snapshot}}
	}
	if p.introduce {
		r.Hello = &pb.Hello{Schedule: s, Estimate: p.pace.GetEstimate()}
	}
	for seat := range uint32(len(s.GetSeats())) {
		r.Traffic.Neighbours = append(r.Traffic.Neighbours, &pb.Traffic_Neighbour{
			Id: s.Seats[seat].GetId(), ReceivedBytes: 50_000, OfferedBytes: 60_000, DeliveredBytes: 50_000, WaitedMs: 1, LagMs: new(uint32(1)), RoundTripUs: 9000,
		})
		r.Progress.Flows = append(r.Progress.Flows, &pb.Progress_Flow{
			Seat: seat, PartsUnsent: 1, ResultsUnsent: 1, PartsMissing: 1, ResultsMissing: 1, CopiesUnsent: 1, CopiesMissing: 1,
		})
	}
	if p.beats >= handInAt {
		r.HandIn = &pb.HandIn{Id: p.contribution().HandIn, Weight: p.contribution().Weight}
	}
	if p.beats >= holdAt+int(p.id) && s != nil { // one after another, so that some stand in
		r.Progress = &pb.Progress{Tag: puppetsTag(s), Digest: make([]byte, len(vector.Digest{})), OnDisk: true, Conflict: p.quarrelsome}
	}
	return proto.CloneOf(r)
}

func puppetsTag(s *pb.Schedule) uint64 {
	tag := allreduce.NewTag(s.Plan, s.Step, s.Attempt)
	for _, members := range testkit.Must(allreduce.Read(s, vector.ChunkValues)).Members {
		group := allreduce.NewTag(s.Plan, s.Step, s.Attempt)
		for _, seat := range members {
			group.Member(s.Seats[seat].Id, (&puppet{id: s.Seats[seat].Id}).contribution())
		}
		if len(members) > 0 {
			tag.Group(group.Sum())
		}
	}
	return tag.Sum()
}

// A puppetShow is a conductor with one stage of puppets. Its config stands for the ledger.
type puppetShow struct {
	*testing.T
	dice      *garble.Dice
	now       time.Time
	config    conductor.Config
	conductor *conductor.Conductor
	puppets   []*puppet
	record    *observe.Record
}

func newPuppetShow(t *testing.T, dice *garble.Dice) *puppetShow {
	s := &puppetShow{T: t, dice: dice, now: time.Unix(1e9, 0), config: conductor.Config{
		Settings:    &pb.Settings{Values: 100 * vector.ChunkValues, Stages: 1, GroupMin: 2, GroupMax: uint32(3 + dice.Roll(2)), DeadlineMs: 4000},
		ChunkValues: vector.ChunkValues, LastReceipts: make([]*pb.Receipt, 1), Log: slog.New(slog.DiscardHandler),
	}}
	if dice.Rarely(2) {
		s.config.Settings.Pipeline = &pb.Pipeline{Microbatches: 8, ActivationBytes: 1e5}
	}
	for id := range uint64(4) {
		s.puppets = append(s.puppets, &puppet{id: id + 1, life: 1})
	}
	s.record = observe.New(s.config.Settings)
	s.takeOver()
	return s
}

func (s *puppetShow) takeOver() {
	s.config.Epoch++
	s.conductor = conductor.New(s.now, s.config)
	for _, p := range s.puppets {
		p.introduce = true
	}
}

// beat is a quarter of a second.
func (s *puppetShow) beat() {
	s.now = s.now.Add(250 * time.Millisecond)
	if s.dice.Rarely(32) {
		s.takeOver()
	}
	for _, p := range s.puppets {
		if s.dice.Rarely(64) {
			p.life, p.introduce = p.life+1, true
		}
		report := p.report()
		for s.dice.Rarely(3) {
			if report.Hello != nil && s.dice.Rarely(2) {
				s.dice.Message(report.Hello)
			} else {
				s.dice.Message(report)
			}
		}
		s.conductor.Hear(s.now, conductor.Arrival{ID: p.id, Name: "puppet", Report: report})
	}
	s.conductor.Tick(s.now)
	s.watch()
	if survey := s.conductor.Survey(s.now); survey != nil {
		testkit.Check(s, survey.Place())
		if plan := s.conductor.Propose(survey); plan != nil {
			s.config.Plans = append(s.config.Plans, plan)
			s.conductor.PlanStored(s.now)
		}
	}
	out := s.conductor.Drain()
	for _, dispatch := range out.Orders {
		s.obey(dispatch)
	}
	if out.Record != nil {
		s.config.Record = conductor.Merge(s.config.Record, out.Record)
		s.conductor.Recorded(s.now, out.Record)
	}
	for _, receipt := range out.Receipts {
		if last := s.config.LastReceipts[0].GetStep(); receipt.Step != last+1 {
			s.Fatalf("decided step %d after step %d", receipt.Step, last)
		}
		s.config.LastReceipts[0] = receipt
		s.conductor.Stored(s.now, receipt)
		s.conductor.Resume(s.now)
	}
}

// obey checks that an order is one that an honest peer could follow.
func (s *puppetShow) obey(dispatch conductor.Dispatch) {
	p, order := s.puppets[dispatch.To-1], dispatch.Order
	p.introduce = order.Introduce
	if order.Schedule != nil {
		if _, err := allreduce.Read(order.Schedule, vector.ChunkValues); err != nil || order.Schedule.Attempt > math.MaxInt32 {
			s.Fatalf("%v: %v", err, order.Schedule)
		}
		if order.Schedule.Step != p.schedule.GetStep() {
			p.beats = 0
		}
		p.schedule = order.Schedule
	}
	p.pace = cmp.Or(order.Pace, p.pace)
	for _, flow := range order.Pace.GetFlows() {
		if sound := flow.Rate >= 0 && flow.Ceiling >= flow.Rate && flow.Ceiling <= math.MaxFloat32; !sound || len(flow.StandInFor) > len(s.puppets) {
			s.Fatalf("the pace %v", order.Pace)
		}
	}
}

// FuzzHear garbles reports. The conductor must give only sound orders, and commit again once the reports are honest.
func FuzzHear(f *testing.F) {
	garble.Fuzz(f, func(t *testing.T, dice *garble.Dice) {
		s := newPuppetShow(t, dice)
		for !dice.Spent() {
			s.beat()
		}
		for _, p := range s.puppets {
			p.life, p.introduce = p.life+1000, true
		}
		for began, last := s.now, s.config.LastReceipts[0]; s.config.LastReceipts[0] == last || s.config.LastReceipts[0].Aborted != ""; s.beat() {
			if s.now.Sub(began) > 5*time.Minute {
				t.Fatalf("no step commits after %v", s.config.LastReceipts[0])
			}
		}
	})
}

func TestAPeerThatAlwaysDisagreesCannotKeepARoundOpen(t *testing.T) {
	s := newPuppetShow(t, &garble.Dice{})
	s.puppets[0].quarrelsome = true
	for began := s.now; s.config.LastReceipts[0] == nil; s.beat() {
		if s.now.Sub(began) > time.Minute {
			t.Fatal("the step is never decided")
		}
	}
	if receipt := s.config.LastReceipts[0]; receipt.Aborted == "" && len(receipt.Dropped) == 0 {
		t.Errorf("committed %v", receipt)
	}
}
