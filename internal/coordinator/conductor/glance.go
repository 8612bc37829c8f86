package conductor

import (
	"cmp"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

// Glance shows the run to those who watch it. It changes nothing, and leaves all reckoning to them.
func (c *Conductor) Glance(now time.Time) *pb.Glance {
	glance := &pb.Glance{
		Epoch: c.epoch, AgeMs: uint64(now.Sub(c.bornAt).Milliseconds()), NewestPlan: c.plans.Newest().GetVersion(),
		VectorBytes: uint64(c.stages[0].resultsBytes(c.layout.Chunks())), Archive: c.glanceAtStates(now),
	}
	glance.Relay = c.glanceAtRelay(now)
	for _, s := range c.stages {
		glance.Stages = append(glance.Stages, s.glance(now))
	}
	glance.Stopped = c.controls.GetState() == pb.Controls_STATE_STOPPED
	if c.controls.GetIsHarmUnanswered() {
		glance.Harm = c.controls.Harm
	}
	glance.Finished = c.ending.IsFinished()
	glance.AllFinished = glance.Finished && c.ending.Others() == 0
	for _, v := range c.volunteers {
		if v.seat != nil && v.onlyAggregates() && v.silence(now) == nil {
			glance.WithoutTrainers++
		}
		if v.seat == nil && v.hello != nil {
			glance.Waiting = append(glance.Waiting, c.glanceAtPeer(now, v))
		}
	}
	c.glanceAtPipeline(now, glance)
	return glance
}

func (c *Conductor) glanceAtPipeline(now time.Time, glance *pb.Glance) {
	p, counted := c.oldest(), 0
	for _, seat := range p.seats {
		if seat.Stage == 0 {
			counted += seat.Owed - seat.Left
		}
	}
	for i, stage := range glance.Stages[:len(p.crews)] {
		if p.isComputing() {
			stage.PipingMs, glance.MicrobatchesDone = new(uint32(now.Sub(p.openedAt).Milliseconds())), uint32(counted/c.stages[0].visits())
		}
		stage.HoldsUp = c.isHeldUpBy(now, i)
		for _, open := range c.passages {
			stage.Repairs = append(stage.Repairs, c.repairsOf(open, i)...)
		}
	}
}

func (c *commons) glanceAtPeer(now time.Time, v *volunteer) *pb.Glance_Seat {
	up, down := c.estimator.Up(v.id), c.estimator.Down(v.id)
	seat := &pb.Glance_Seat{
		Version: v.hello.GetVersion(), NeededMemoryBytes: c.neededMemoryBytes(v),
		Id: v.id, Name: v.name, Up: glanceAt(up, "uplink"), Down: glanceAt(down, "downlink"), Measured: v.measured || up.Limited || down.Limited,
		Reachable: v.address() != "", Aggregates: v.aggregates(), Silent: v.last.GetLeaving() || now.Sub(v.ReportedAt) > commit.SilentAfter,
	}
	if intervalUs := uint64(v.traffic.GetIntervalUs()); intervalUs > 0 && now.Sub(v.trafficAt) < commit.QuietAfter {
		seat.Up.UsedRate, seat.Down.UsedRate = 1e6*v.traffic.DeliveredBytes/intervalUs, 1e6*v.traffic.ReceivedBytes/intervalUs
	}
	if v.isAsking() && pipeline.IsPositive(v.last.Work.Rate) {
		seat.MicrobatchesPerS = v.last.Work.Rate
	}
	if v.seat != nil && v.silence(now) == nil && !controls.Halts(v.seat.stage.plan) {
		seat.Benched = v.form.WhyIdle(now)
	}
	return seat
}

func glanceAt(link bandwidth.Link, name string) *pb.Glance_Link {
	if link.Likely > boundless {
		return &pb.Glance_Link{}
	}
	causes := map[bandwidth.Cause]string{bandwidth.Household: "shares its " + name + " with other traffic", bandwidth.Fallen: "has had a much faster " + name}
	return &pb.Glance_Link{Rate: uint64(link.Likely), Cause: causes[link.Cause]}
}

func (s *stage) glanceAtPrecision(now time.Time, glance *pb.Glance_Stage) {
	situation := s.precisions(now)
	noise, byPeer := situation.Noise(s.choice())
	for i, seat := range s.seats {
		g := glance.Seats[i]
		g.Bits, g.Noise, g.VectorBytes = float32(seat.Coding().MeanBits()), float32(byPeer[i]), uint64(situation.PartBytes(i))*uint64(situation.Chunks)
	}
	situation.Target *= 2
	longer, _ := situation.Noise(situation.Most())
	glance.Precision = &pb.Glance_Precision{
		ResultBits: uint32(s.round.ResultBits()), Noise: float32(noise), LongerNoise: float32(min(noise, longer)), LeastTargetS: float32(min(s.leastTarget, boundless)),
	}
}

func (s *stage) glance(now time.Time) *pb.Glance_Stage {
	glance := &pb.Glance_Stage{Step: s.step, Plan: s.plan.GetVersion(), Attempt: s.round.Attempt(), Rehearsing: s.rehearsing(), Decided: s.isDecided(), Slices: s.schedule.GetSlices()}
	if s.isProduction() || s.has(func(seat *seat) bool { return seat.last.GetHasTrainer() }) {
		glance.Awaits = s.awaits
	}
	glance.Awaits = cmp.Or(s.whyNoSettings(now), glance.Awaits, s.whyStranded(now), s.whyPausing(now))
	intoRound := func(at time.Time) uint32 { return uint32(max(0, at.Sub(s.round.StartedAt()).Milliseconds())) }
	if s.started() {
		glance.ElapsedMs, glance.Early, glance.Unheard = new(intoRound(now)), s.isEarly(), s.phase == recovering && s.legacy.reachedAt.IsZero()
	}
	links, portOf := s.links(), map[int]uint32{}
	for _, seat := range s.peers {
		shared := links.Shared[seat.index]
		if shared > 0 && portOf[shared] == 0 {
			glance.Ports = append(glance.Ports, &pb.Glance_Port{Up: glanceAt(links.All[shared], ""), Down: glanceAt(links.All[shared+1], "")})
			portOf[shared] = uint32(len(glance.Ports))
		}
		g := s.glanceAtPeer(now, seat.volunteer)
		g.Idled = seat.rests()
		g.Group, g.Port, g.Contributes, g.Drop = uint32(seat.group), portOf[shared], seat.contributes(), seat.drop
		g.Guest = seat.guest
		if s.started() && seat.Known() {
			g.HandedInMs = new(intoRound(seat.handedInAt))
		}
		if s.started() && seat.drop != nil {
			g.DroppedMs = intoRound(seat.droppedAt)
		}
		glance.Seats = append(glance.Seats, g)
	}
	if s.round.ResultBits() != 0 {
		s.glanceAtPrecision(now, glance)
	}
	s.glanceAtFlows(glance)
	return glance
}

// glanceAtFlows adds what each link, port and thin path carries.
func (s *stage) glanceAtFlows(glance *pb.Glance_Stage) {
	for _, f := range s.pacer.Flows {
		from, to, size := glance.Seats[f.From], glance.Seats[f.To], s.bytesOf(f)
		bytes, left := uint64(size.All), uint64(size.Left(f.Rate))
		carry := func(link *pb.Glance_Link) { link.Bytes, link.BytesLeft = link.Bytes+bytes, link.BytesLeft+left }
		carry(from.Up)
		carry(to.Down)
		for id, path := range s.paths(s.peers[f.From]) {
			if id == to.Id && path.Likely >= 1 && float64(bytes)*float64(from.Path.GetRate()) >= float64(from.Path.GetBytes())*path.Likely {
				from.Path = &pb.Glance_Link{Rate: uint64(path.Likely), Bytes: bytes, BytesLeft: left, Cause: "has a thin path to " + to.Name}
			}
		}
		if from.Port != to.Port && from.Port > 0 {
			carry(glance.Ports[from.Port-1].Up)
		}
		if from.Port != to.Port && to.Port > 0 {
			carry(glance.Ports[to.Port-1].Down)
		}
	}
}
