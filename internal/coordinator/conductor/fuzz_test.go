package conductor_test

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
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
	show             *puppetShow
	id, life, number uint64
	role
	duties      []*role // as a guest
	introduce   bool
	quarrelsome bool
	ownsNothing bool
	leaving     bool
	hand        conductor.Hand
}

// A role is a puppet's part in one stage.
type role struct {
	schedule *pb.Schedule
	pace     *pb.Pace
	beats    int // reports in this step
}

func (r *role) follow(schedule *pb.Schedule, pace *pb.Pace) {
	if schedule != nil && schedule.Step != r.schedule.GetStep() {
		r.beats = 0
	}
	r.schedule, r.pace = cmp.Or(schedule, r.schedule), cmp.Or(pace, r.pace)
}

// account is the part of a report that is about one stage.
func (p *puppet) account(role *role) *pb.Report {
	const holdAt = 6
	s := role.schedule
	r := &pb.Report{Epoch: s.GetEpoch(), Serial: s.GetSerial(), Plan: s.GetPlan(), Stage: s.GetStage(), Step: s.GetStep(), Progress: &pb.Progress{ResultsMissing: 4}}
	whole := p.show.wholes[[2]uint64{r.Epoch, r.Serial}]
	for seat := range uint32(len(whole.GetSeats())) {
		r.Progress.Flows = append(r.Progress.Flows, &pb.Progress_Flow{
			Seat: seat, PartsUnsent: 1, ResultsUnsent: 1, PartsMissing: 1, ResultsMissing: 1, CopiesUnsent: 1, CopiesMissing: 1,
		})
	}
	if role.beats++; role.beats >= holdAt+int(p.id) && s != nil { // one after another, so that some stand in
		r.Progress = &pb.Progress{Tag: p.show.conductor.TagOf(whole), Digest: make([]byte, len(vector.Digest{})), OnDisk: true, Conflict: p.quarrelsome}
		if s.Bounds.GetNorm() > 0 {
			r.Progress.Norms = &pb.Norms{PartSquares: slices.Repeat([]float64{0.1}, len(whole.Seats)), ResultSquares: 1}
		}
	}
	return r
}

func (p *puppet) report() *pb.Report {
	const handInAt = 2
	s, r := p.schedule, p.account(&p.role)
	p.number++
	r.Leaving = p.leaving
	r.Life, r.Number, r.Address, r.HasTrainer, r.LandmarksUs = p.life, p.number, "puppet", true, map[string]uint32{"coordinator": 9000}
	r.Traffic = &pb.Traffic{IntervalUs: 250_000, DeliveredBytes: 250_000, ReceivedBytes: 250_000}
	if p.id > 1 { // the first has no state
		r.Standing = standingAt(s.GetStage(), max(1, s.GetStep())-1)
	}
	if p.introduce {
		if r.Hello = (&pb.Hello{Schedule: s, Estimate: p.pace.GetEstimate()}); p.ownsNothing {
			r.Hello.Declared = new(float32)
		}
	}
	for _, seat := range s.GetSeats() {
		r.Traffic.Neighbours = append(r.Traffic.Neighbours, &pb.Traffic_Neighbour{
			Id: seat.GetId(), ReceivedBytes: 50_000, OfferedBytes: 60_000, DeliveredBytes: 50_000, WaitedMs: 1, LagMs: new(uint32(1)), RoundTripUs: 9000,
		})
	}
	if p.beats >= handInAt {
		r.HandIn = &pb.HandIn{Id: 10 + p.id, Weight: 1, Norm: 1, Sketch: p.show.sketch}
	}
	if p.show.config.Settings.Pipeline != nil {
		p.hand.Fill(r)
	}
	for _, duty := range p.duties {
		r.Duties = append(r.Duties, p.account(duty))
	}
	return proto.CloneOf(r)
}

func standingAt(stage uint32, step uint64) *pb.Standing {
	snapshot := &pb.Snapshot{Stage: stage, Step: step, Digest: make([]byte, len(vector.Digest{})), SizeBytes: 1e6}
	return &pb.Standing{
		Trainer: &pb.Position{Stage: stage, Step: step}, Saved: []*pb.Snapshot{snapshot}, Saves: []*pb.Save{{Snapshot: snapshot}}, Computes: true,
		Spans: []*pb.Span{{Stage: stage, ToStep: step}}, Verdict: &pb.Verdict{Compared: snapshot},
	}
}

const puppetArchive = 99

// A puppetShow is a conductor with a stage or two of puppets. Its config stands for the ledger.
type puppetShow struct {
	*testing.T
	dice       *garble.Dice
	now        time.Time
	config     conductor.Config
	conductor  *conductor.Conductor
	wholes     map[[2]uint64]*pb.Schedule // by epoch and serial
	puppets    []*puppet
	sketch     *pb.Sketch // that all trainers give
	hasArchive bool
	deposits   []*pb.Snapshot // that it was last offered
	record     *observe.Record
}

func newPuppetShow(t *testing.T, dice *garble.Dice) *puppetShow {
	run := &pb.Settings{Values: 100 * vector.ChunkValues, Stages: uint32(1 + dice.Roll(2)), GroupMin: 2, GroupMax: uint32(3 + dice.Roll(2)), DeadlineMs: 4000}
	s := &puppetShow{T: t, dice: dice, now: time.Unix(1e9, 0), wholes: map[[2]uint64]*pb.Schedule{}, hasArchive: dice.Rarely(2), config: conductor.Config{
		Settings: run, ChunkValues: vector.ChunkValues, LastReceipts: make([]*pb.Receipt, run.Stages), Log: slog.New(slog.DiscardHandler),
		LargeStage: garble.Pick(dice, 0, 0, 2),
	}}
	run.Pipeline = garble.Pick(dice, nil, &pb.Pipeline{Microbatches: 8, ActivationBytes: 1e5})
	run.TargetMs, run.Bounds = garble.Pick[uint32](dice, 0, 0, 2000), garble.Pick(dice, nil, &pb.Bounds{Weight: 4, Norm: 2})
	s.sketch = garble.Pick(dice, nil, &pb.Sketch{Parts: []*pb.Sketch_Part{{Name: "weights", Tolerance: 0.01, Values: []float32{1, 2}}}})
	hasOneOwner := dice.Rarely(2) // which a second stage must then have as a guest
	for id := range uint64(2 + 2*run.Stages) {
		s.puppets = append(s.puppets, &puppet{show: s, id: id + 1, life: 1, ownsNothing: hasOneOwner && id != 1})
	}
	s.record = observe.New(run)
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

func (s *puppetShow) hearArchive() {
	report := &pb.Report{Life: 1, Number: uint64(s.now.UnixMilli()), Address: "archive", Archive: &pb.ArchiveReport{}}
	for stage, last := range s.config.LastReceipts {
		report.Archive.Stages = append(report.Archive.Stages, standingAt(uint32(stage), last.GetStep()))
	}
	for s.dice.Rarely(4) {
		s.dice.Message(report.Archive)
	}
	report.Archive.Deposits = append(report.Archive.Deposits, s.deposits...)
	s.conductor.Hear(s.now, conductor.Arrival{ID: puppetArchive, Name: "archive", Report: report})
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
		report.Archive = nil // as a coordinator does to the report of any key that is no archive's
		s.conductor.Hear(s.now, conductor.Arrival{ID: p.id, Name: "puppet", Report: report})
	}
	if s.hasArchive {
		s.hearArchive()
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
	for _, schedule := range out.Schedules {
		s.wholes[[2]uint64{schedule.Epoch, schedule.Serial}] = schedule
	}
	for _, dispatch := range out.Orders {
		if dispatch.To != puppetArchive {
			s.obey(dispatch)
			continue
		}
		s.deposits = nil
		for _, advice := range dispatch.Order.ArchiveAdvice {
			if advice.Deposit != nil {
				s.deposits = append(s.deposits, advice.Deposit.Snapshot)
			}
		}
	}
	if out.Record != nil {
		s.config.Record = conductor.Merge(s.config.Record, out.Record)
		s.conductor.Recorded(s.now, out.Record)
	}
	for _, verdict := range out.Receipts {
		if last := s.config.LastReceipts[verdict.Stage].GetStep(); verdict.Step != last+1 {
			s.Fatalf("decided step %d after step %d", verdict.Step, last)
		}
		s.config.LastReceipts[verdict.Stage] = verdict
		s.conductor.Stored(s.now, verdict)
		s.conductor.Resume(s.now)
	}
	if out.Entry != nil {
		s.conductor.Keep(&s.config, out.Entry)
	}
}

func (s *puppetShow) obey(dispatch conductor.Dispatch) {
	p, order := s.puppets[dispatch.To-1], dispatch.Order
	s.check(order.Schedule, order.Pace)
	p.introduce = order.Introduce
	p.hand.Obey(order)
	p.follow(order.Schedule, order.Pace)
	var duties []*role
	for _, duty := range order.Duties {
		s.check(duty.Schedule, duty.Pace)
		r := &role{}
		if i := slices.IndexFunc(p.duties, func(r *role) bool { return r.schedule.Stage == duty.Stage }); i >= 0 {
			r = p.duties[i]
		}
		if r.follow(duty.Schedule, duty.Pace); r.schedule != nil {
			duties = append(duties, r)
		}
	}
	p.duties = duties
}

// check demands orders that an honest peer could follow.
func (s *puppetShow) check(schedule *pb.Schedule, pace *pb.Pace) {
	if schedule != nil {
		if _, err := allreduce.Read(schedule, vector.ChunkValues); err != nil || schedule.Attempt > math.MaxInt32 {
			s.Fatalf("%v: %v", err, schedule)
		}
	}
	for _, flow := range pace.GetFlows() {
		if sound := flow.Rate >= 0 && flow.Ceiling >= flow.Rate && flow.Ceiling <= math.MaxFloat32; !sound || len(flow.StandInFor) > len(s.puppets) {
			s.Fatalf("the pace %v", pace)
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
		for stage, last := range s.config.LastReceipts {
			for began := s.now; s.config.LastReceipts[stage] == last || s.config.LastReceipts[stage].Aborted != ""; s.beat() {
				if s.now.Sub(began) > 5*time.Minute {
					t.Fatalf("no step commits after %v", s.config.LastReceipts)
				}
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
