package conductor

import (
	"cmp"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	scriptedChunks   = 100
	scriptedDeadline = 20 * time.Second
	// With these rates, a vector takes about 8 s and 0.1 s.
	slowLink, fastLink = 2e5, 2e7
)

// A script is one round in which the peers move no bytes, and report what a test tells them to.
type script struct {
	*testing.T
	*stage
	leader
	now     time.Time
	config  Config
	peers   []*scriptedPeer // by seat
	outcome *pb.Receipt
	// In a pipeline the outcome is the first stage's verdict, and these are the last that were stored.
	receipts []*pb.Receipt
	noted    *pb.Receipt // the last verdict that has been an outcome
	partner  *scriptedPeer

	ledgerIsDown bool
	drained      func(Output)
}

// A leader is embedded one level down, so that a script's names are its stage's first.
type leader struct{ *Conductor }

type scriptedPeer struct {
	host        *pb.Host
	hello       *pb.Hello
	name        string
	address     string
	dead        bool
	unasked     bool // it has yet to be asked for its hello
	idle        bool // it has no hand-in, or has lost it
	weightless  bool
	extraWeight float64
	norm        float32
	loss        *float32
	refused     string // if set, it has restarted, and has refused its trainer's next input
	schedule    *pb.Schedule
	reports     uint64
	restarts    uint64
	handedInAt  time.Time
	sketch      *pb.Sketch
	standing    *pb.Standing
	traffic     *pb.Traffic
	hand        *Hand            // in a pipeline
	edit        func(*pb.Report) // or nil
	miss        *pb.Miss
	leaving     bool
}

// newScript has a peer for each link, and nothing is reported yet.
func newScript(t *testing.T, links ...float32) *script {
	s, group := &script{T: t, now: time.Unix(1e9, 0)}, &pb.Plan_Group{}
	for i, rate := range links {
		group.Peers = append(group.Peers, uint64(i+1))
		s.peers = append(s.peers, &scriptedPeer{address: "open:7400", hello: &pb.Hello{Estimate: &pb.Estimate{
			Measured: true, Up: rate, Down: rate, ProvenUp: rate, ProvenDown: rate, UpFilled: true, DownFilled: true,
		}}})
	}
	s.config = Config{
		Settings:    &pb.Settings{Values: scriptedChunks * vector.ChunkValues, Stages: 1, DeadlineMs: uint32(scriptedDeadline.Milliseconds())},
		ChunkValues: vector.ChunkValues, Log: slog.New(slog.DiscardHandler),
		Plans: []*pb.Plan{{Version: 1, FirstStep: 1, Stages: []*pb.Plan_Stage{{Groups: []*pb.Plan_Group{group}}}}},
	}
	s.takeOver()
	return s
}

const partnerID = 1000

// newPipelineScript is the first stage of two. The other's only peer takes ten deadlines, so the first's verdict waits.
func newPipelineScript(t *testing.T, peers int) *script {
	s := newScript(t, slices.Repeat([]float32{fastLink}, peers)...)
	s.config.Settings.Stages, s.config.Settings.Pipeline = 2, &pb.Pipeline{Microbatches: 60}
	s.config.Plans[0].Stages = append(s.config.Plans[0].Stages, &pb.Plan_Stage{Groups: []*pb.Plan_Group{{Peers: []uint64{partnerID}}}})
	s.partner = &scriptedPeer{address: "open:7400", hello: &pb.Hello{}, hand: &Hand{Stalls: true, ComputeS: 1000}}
	for _, p := range s.peers {
		p.hand = &Hand{}
	}
	s.takeOver()
	return s
}

func (s *script) takeOver() {
	s.config.Epoch++
	s.Conductor = New(s.now, s.config)
	s.stage = s.Conductor.stages[0]
}

// play has each seat report its progress, until the time is over or the round is decided.
func (s *script) play(span time.Duration, progress func(seat int) *pb.Progress) {
	for end := s.now.Add(span); s.now.Before(end) && s.outcome == nil; s.now = s.now.Add(paceEvery) {
		for seat, p := range s.peers {
			if !p.dead {
				s.Hear(s.now, Arrival{ID: uint64(seat + 1), Name: p.name, Report: p.report(s.now, progress(seat))})
			}
		}
		if s.partner != nil {
			progress := s.holding(0)
			progress.Tag = s.stages[1].round.Tag()
			s.Hear(s.now, Arrival{ID: partnerID, Report: s.partner.report(s.now, progress)})
		}
		s.Tick(s.now)
		out := s.Drain()
		if s.drained != nil {
			s.drained(out)
		}
		for _, dispatch := range out.Orders {
			if int(dispatch.To) <= len(s.peers) {
				s.peers[dispatch.To-1].obey(dispatch.Order)
			} else if dispatch.To == partnerID && s.partner != nil {
				s.partner.obey(dispatch.Order)
			}
		}
		if out.Record != nil && !s.ledgerIsDown {
			s.config.Record, s.config.RecordedAt = Merge(s.config.Record, out.Record), s.now
			s.Recorded(s.now, out.Record)
		}
		if len(out.Receipts) > 0 {
			s.outcome = out.Receipts[0]
		}
		if s.isPipelined() && s.isDecided() && s.verdict != s.noted {
			s.outcome, s.noted = s.verdict, s.verdict
		}
		if out.Entry != nil {
			s.Keep(&s.config, out.Entry)
			if out.Entry.Receipts != nil {
				s.receipts = out.Entry.Receipts
			}
		}
	}
}

func (p *scriptedPeer) report(now time.Time, progress *pb.Progress) *pb.Report {
	p.reports++
	r := &pb.Report{Life: 1 + p.restarts, Leaving: p.leaving, Number: p.reports, Address: p.address, Host: p.host, HasTrainer: true, Hello: p.hello, Standing: p.standing, Traffic: p.traffic, Miss: p.miss}
	if s := p.schedule; s != nil {
		p.handedInAt = cmp.Or(p.handedInAt, now)
		r.Epoch, r.Serial, r.Plan, r.Stage, r.Step, r.Progress = s.Epoch, s.Serial, s.Plan, s.Stage, s.Step, progress
		r.HandIn = &pb.HandIn{Id: 7, Weight: 1 + p.extraWeight, Norm: p.norm, Loss: p.loss, Sketch: p.sketch, AgeMs: uint32(now.Sub(p.handedInAt).Milliseconds())}
	}
	if p.weightless && r.HandIn != nil {
		r.HandIn.Id, r.HandIn.Weight = allreduce.NoData, 0
	}
	if p.unasked {
		r.Hello = nil
	}
	if p.idle {
		r.HandIn = nil
	}
	if p.refused != "" {
		r.Life, r.HandIn = 2, &pb.HandIn{Refused: p.refused, AgeMs: r.HandIn.GetAgeMs()}
	}
	if p.hand != nil {
		p.hand.Fill(r)
	}
	if p.edit != nil {
		p.edit(r)
	}
	return r
}

func (p *scriptedPeer) obey(order *pb.Order) {
	if p.hand != nil {
		p.hand.Obey(order)
	}
	if order.Schedule != nil {
		p.schedule = testkit.Must(allreduce.Read(order.Schedule, vector.ChunkValues)).Schedule
	}
	p.hello.Schedule = p.schedule
}

// hasMember reports whether the outcome counts a seat.
func (s *script) hasMember(seat int) bool {
	return slices.ContainsFunc(s.outcome.GetMembers(), func(m *pb.Receipt_Member) bool { return m.Id == uint64(seat+1) })
}

// holding is the progress of a peer that has the result on disk.
func (s *script) holding(int) *pb.Progress {
	return &pb.Progress{Tag: s.round.Tag(), Digest: make([]byte, len(vector.Digest{})), OnDisk: true}
}

// waiting is the progress of a peer that lacks no parts, and has no results.
func waiting(int) *pb.Progress { return &pb.Progress{ResultsMissing: scriptedChunks} }

// waitingFor is that of one that lacks only an owner's results.
func waitingFor(owner int) *pb.Progress {
	return &pb.Progress{ResultsMissing: 1, Flows: []*pb.Progress_Flow{{Seat: uint32(owner), ResultsMissing: 1}}}
}

// checkAllCount fails unless the first attempt has committed, with everybody in it.
func (s *script) checkAllCount() {
	s.Helper()
	if r := s.outcome; len(r.GetMembers()) != len(s.peers) || r.Attempt != 1 {
		s.Fatalf("the outcome is %v", r)
	}
}

func (s *script) owners() (seats []int) {
	for _, slice := range s.slices {
		seats = append(seats, slice.Owner)
	}
	return slices.Compact(slices.Sorted(slices.Values(seats)))
}

// propose has a plan with the same seats on its way into the ledger.
func (s *script) propose(firstStep uint64, wanted *pb.Controls) *pb.Plan {
	return s.plans.Propose(plans.Placement(s.plan), s.settings, wanted, []plans.Front{{Step: s.step, Unbegun: firstStep}}, nil)
}
