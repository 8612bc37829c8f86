package conductor

import (
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/rest"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Package rest looks after the peers that a plan idles. This file shows it the seats, and spares sleepers what they do not need.

// restsUnder reports whether the volunteer has no part in the steps of a plan.
func (v *volunteer) restsUnder(plan *pb.Plan) bool { return v.repose.IsUnder(plan, v.id) }

func (s *seat) rests() bool { return !s.guest && s.restsUnder(s.stage.plan) }

// sleeps is false for a newcomer that rests only until it is measured. If it turns out to be fast, it should have the state by then.
func (v *volunteer) sleeps() bool { return v.measured && v.seat != nil && v.seat.rests() }

// isDormant reports whether a sleeper has nothing to send either, so that it need not follow the step's schedules.
func (v *volunteer) isDormant() bool {
	if !v.sleeps() || !v.seat.stage.begun {
		return false
	}
	return !v.repose.IsProbed() && len(v.visits) == 0 && !v.seat.attends()
}

// hasOnlyRested reports whether the volunteer has not worked since its last rest.
func (v *volunteer) hasOnlyRested() bool { return v.repose.Outlasts(v.handedInFor) }

func (s *seat) resting() *pb.Drop {
	return s.dropped(pb.Drop_REASON_RESTING, "it rests")
}

// tendRests comes before the stages' ticks.
func (c *Conductor) tendRests(now time.Time) {
	if c.registrar.LargestBytes() > 0 || c.isPipelined() {
		c.ending.Watch(each(c.stages, func(s *stage) *pb.Receipt { return s.last }), each(c.everybody(), func(v *volunteer) rest.Trainer { return v.trainer(now) }))
	}
	for _, s := range c.stages {
		if len(s.plan.GetIdled())+len(c.plans.Newest().GetIdled()) > 0 && s.phase != recovering {
			s.tendRest(now)
		}
	}
}

func (v *volunteer) trainer(now time.Time) rest.Trainer {
	t := rest.Trainer{Repose: &v.repose, Report: v.last, Member: v.isInRound(), OnlyRested: v.hasOnlyRested()}
	if t.OnlyRested && v.seat != nil {
		t.Stranded = v.silence(now) == nil && !v.seat.stage.mayTrain(now, v.seat)
	}
	return t
}

func (s *stage) tendRest(now time.Time) {
	seats := each(s.seats, func(seat *seat) rest.Seat {
		isUnfit := seat.quarantined || seat.onlyAggregates() || !s.hasMemory(seat.volunteer)
		return rest.Seat{
			Repose: &seat.repose, ID: seat.id, Up: s.up(seat), Down: s.down(seat), Idle: seat.last.GetWork().GetIdle(), Worked: seat.offer().GetWeight() > 0 || seat.stint().HasWorked,
			Reached: seat.last.GetStanding().GetTrainer().GetStep(), Home: seat.isHome(), Stays: s.plans.StageOf(seat.id) == s.index,
			Present: seat.isPresent(now), Able: seat.isThere(now) && !seat.isAway() && !isUnfit, Member: seat.isMember(), Measured: seat.measured,
			Rising: seat.probes.IsRising(now),
		}
	})
	news := rest.Stage{Step: s.step, Plan: s.plan, Newest: s.plans.Newest(), Last: s.last, Seats: seats, Begun: s.begun, Over: s.ending.IsOver()}.Tend(now)
	for _, i := range news.Woken {
		s.log.Info("woken, as its stage is short of replicas", "stage", s.index, "step", s.step, "peer", s.seats[i].name)
	}
	for _, i := range news.ToProbe {
		s.seats[i].probes.Audition(now, outbound, seats[i].Up)
		if seats[i].IsSlowerDown() {
			s.seats[i].probes.Audition(now, inbound, seats[i].Down)
		}
	}
	for _, i := range news.Measured {
		s.seats[i].measured = true
	}
	// A rehearsal's plan is made before anybody has shown a state.
	isExposed := func(seat *seat) bool { return seat.hasStanding() && seat.restsUnder(s.plans.Newest()) }
	if news.WantsPlan || (!s.archives.Any() && !s.archives.AreCountedOn() && s.has(isExposed)) {
		s.surveyor.NoteWorkers()
	}
}

// restOf is what a volunteer is told of its rest, or nil.
func (c *commons) restOf(v *volunteer) *pb.Rest {
	if c.ending.IsOver() && v.hasOnlyRested() {
		return &pb.Rest{Sleeps: true, RunIsOver: true}
	}
	if v.seat == nil || !v.seat.rests() {
		return nil
	}
	return &pb.Rest{Sleeps: v.sleeps(), RunIsOver: v.seat.stage.plan.Controls.GetState() == pb.Controls_STATE_STOPPED}
}

// spares reports whether an order would tell a dormant volunteer nothing that cannot wait for the next heartbeat.
func (c *commons) spares(v *volunteer, now time.Time, order *pb.Order) bool {
	isNews := order.Schedule != nil || order.Receipt != nil || v.hello == nil
	return !isNews && now.Sub(v.orderedAt) < c.beat().remind && v.isDormant()
}

// mayLag reports whether a dormant seat has some schedule of this step, and needs no newer one.
func (s *seat) mayLag() bool {
	r := s.last
	isInStep := r.GetEpoch() == s.stage.epoch && r.GetPlan() == s.stage.plan.Version && r.GetStep() == s.stage.step
	return s.liesDormant() && isInStep
}

// liesDormant is isDormant for the seat whose orders the volunteer gets.
func (s *seat) liesDormant() bool { return s.isHome() && s.isDormant() }

// standing is a volunteer's as the registrar sees it. A sleeper serves the files that it has, and takes on nothing, like one that parts.
func (v *volunteer) standing() *pb.Standing {
	standing := v.last.GetStanding()
	if !v.sleeps() {
		return standing
	}
	if len(standing.GetSaved())+len(standing.GetSaves())+len(standing.GetSpans()) == 0 {
		return nil
	}
	standing = pb.ShallowCopy(standing)
	standing.Parting, standing.Computes, standing.Trainer, standing.MakesFirst, standing.Stuck = true, false, nil, false, false
	return standing
}
