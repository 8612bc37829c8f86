package conductor

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

// A peer that a plan idles rests. It keeps its seat, so that it can be measured, relay and be woken without a new plan.
// But it is no member, and no receipt names it. Once its link is known it also sleeps: it fetches nothing, and is told little.

const (
	// A sleeper's uplink is probed after this long, and then four times as seldom each time.
	firstNap, longestNap = time.Minute, 30 * time.Minute
	// A probe that has yet to find the link's limit ends after this long.
	longestAudition = 3 * pacer.ProbeFor
)

// A repose is a volunteer's rest.
type repose struct {
	wokenUpTo  uint64 // it works under the plans up to this version, whatever they say
	finishedAt uint64 // the step that its trainer has called its last, or 0
	restedIn   uint64 // the last step of its rest
	nap        time.Duration
	probedAt   time.Time // when its last probe ended
	probingAt  time.Time // when the present one began
}

// restsUnder reports whether the volunteer has no part in the steps of a plan.
func (v *volunteer) restsUnder(plan *pb.Plan) bool {
	_, idled := slices.BinarySearch(plan.GetIdled(), v.id)
	return idled && v.wokenUpTo < plan.Version
}

func (s *seat) rests() bool { return !s.guest && s.restsUnder(s.stage.plan) }

// sleeps is false for a newcomer that rests only until it is measured. If it turns out to be fast, it should have the state by then.
func (v *volunteer) sleeps() bool { return v.measured && v.seat != nil && v.seat.rests() }

// isDormant reports whether a sleeper has nothing to send either, so that it need not follow the step's schedules.
func (v *volunteer) isDormant() bool {
	return v.sleeps() && v.seat.stage.begun && v.probingAt.IsZero() && len(v.visits) == 0 && !v.seat.attends()
}

// hasOnlyRested reports whether the volunteer has not worked since its last rest.
func (v *volunteer) hasOnlyRested() bool { return v.restedIn > v.handedInFor }

func (s *seat) resting() *pb.Drop {
	return s.dropped(pb.Drop_REASON_RESTING, "it rests")
}

// tendRests comes before the stages' ticks.
func (c *Conductor) tendRests(now time.Time) {
	c.isOver = c.hasEnded(now)
	for _, s := range c.stages {
		if len(s.plan.GetIdled())+len(c.newestPlan().GetIdled()) > 0 && !s.recovering {
			s.wakeWanted()
			s.wakeNeeded(now)
			s.audition(now)
		}
	}
}

// wakeWanted lets those prepare whom a coming plan has at work here. It also finds those that an earlier conductor woke.
func (s *stage) wakeWanted() {
	for _, seat := range s.seats {
		if !seat.rests() {
			continue
		}
		seat.restedIn = s.step
		stage, isPlaced := s.stageByID[seat.id]
		shift := seat.last.GetShift()
		hasWorked := seat.offer().GetWeight() > 0 || (shift.GetPlan() == s.plan.Version && shift.GetLoad().GetTaken() > 0)
		if hasWorked || (s.last.GetPlan() == s.plan.Version && s.isNamed(seat)) || (isPlaced && stage == s.index && !seat.restsUnder(s.newestPlan())) {
			seat.wokenUpTo = s.newestPlan().Version
		}
	}
}

// wakeNeeded keeps as many replicas at work as a result needs disks. Those that have a state come first.
func (s *stage) wakeNeeded(now time.Time) {
	var resting []*seat
	lacking := commit.Copies
	for _, seat := range s.seats {
		switch {
		case seat.absence(now) != nil || seat.quarantined || seat.isAway() || seat.onlyAggregates() || !s.hasMemory(seat.volunteer):
		case seat.rests() || seat.restsUnder(s.newestPlan()):
			resting = append(resting, seat)
		case !seat.last.GetShift().GetIdle():
			lacking--
		}
	}
	if lacking <= 0 || s.isOver {
		return
	}
	reached := func(seat *seat) uint64 { return seat.last.GetStanding().GetTrainer().GetStep() }
	slices.SortStableFunc(resting, func(a, b *seat) int {
		return cmp.Or(cmp.Compare(reached(b), reached(a)), cmp.Compare(s.up(b).Likely, s.up(a).Likely))
	})
	for _, seat := range resting[:min(lacking, len(resting))] {
		seat.wokenUpTo = s.newestPlan().Version
		s.log.Info("woken, as its stage is short of replicas", "stage", s.index, "step", s.step, "peer", seat.name)
	}
}

// audition probes the uplinks of resting newcomers, and now and then a sleeper's.
func (s *stage) audition(now time.Time) {
	probing := s.count(func(seat *seat) bool { return !seat.probingAt.IsZero() })
	for _, seat := range s.seats {
		switch age := now.Sub(seat.probingAt); {
		case !seat.isHome():
		case !seat.rests() || seat.hello == nil || seat.silence(now) != nil:
			seat.probingAt, seat.probedAt, seat.nap = time.Time{}, now, 0
		case seat.probingAt.IsZero():
			isDue := probing == 0 && now.Sub(seat.probedAt) > max(firstNap, seat.nap)
			if s.begun && (isDue || (!seat.measured && probing < pacer.ProbesAtOnce)) {
				seat.probingAt, probing = now, probing+1
			}
		case age > longestAudition || (age > pacer.ProbeFor && s.up(seat).Full) || (!seat.measured && s.outdoesWorkers(seat)):
			s.workersChanged = s.workersChanged || (!seat.measured && (s.outdoesWorkers(seat) || !s.up(seat).Limited))
			seat.probingAt, seat.probedAt, seat.nap, seat.measured = time.Time{}, now, min(4*max(firstNap, seat.nap), longestNap), true
		default:
			seat.probes.Audition(now, s.up(seat))
		}
	}
}

// outdoesWorkers reports whether a seat's uplink has proven nearly as fast as a quarter of those at work in its stage, and so is worth a plan at once.
func (s *stage) outdoesWorkers(newcomer *seat) bool {
	slower := s.count(func(seat *seat) bool {
		return seat.isMember() && placement.NearlyAsFast*s.up(seat).Likely < s.up(newcomer).Proven
	})
	return 4*slower > s.count((*seat).isMember)
}

// hasEnded reports whether the run is over, which nobody announces. Most trainers calling one step their last may only be a site's
// closing time. So resting peers are woken in their place, and it is over once one of those ends there too, or finds no state.
func (c *Conductor) hasEnded(now time.Time) bool {
	if !c.isPipelined() {
		return false
	}
	if last := c.stages[0].last; last.GetAborted() == "" && last.GetStep() != c.committed {
		c.ending = ending{committed: last.GetStep()}
	}
	finished, others, isConfirmed := 0, 0, c.isOver
	for _, v := range c.volunteers {
		if standing := v.last.GetStanding(); standing.GetFinishing() {
			v.finishedAt = max(v.finishedAt, standing.Trainer.GetStep())
		} else if !v.last.GetLeaving() {
			v.finishedAt = 0
		}
		switch hasFinished := v.finishedAt >= max(1, c.committed); {
		case v.hasOnlyRested():
			isStranded := v.seat != nil && v.silence(now) == nil && !v.seat.stage.mayTrain(now, v.seat)
			isConfirmed = isConfirmed || hasFinished || isStranded
		case hasFinished:
			finished++
		case v.seat != nil && v.seat.isMember():
			others++
		}
	}
	c.finishers = max(c.finishers, finished)
	return isConfirmed && c.finishers > others && c.finishers >= len(c.stages)
}

// An ending is what has been seen of the run's end since its last committed step.
type ending struct {
	committed uint64
	finishers int // those that have left are soon forgotten
	isOver    bool
}

// restOf is what a volunteer is told of its rest, or nil.
func (c *Conductor) restOf(v *volunteer) *pb.Rest {
	if c.isOver && v.hasOnlyRested() {
		return &pb.Rest{Sleeps: true, RunIsOver: true}
	}
	if v.seat == nil || !v.seat.rests() {
		return nil
	}
	return &pb.Rest{Sleeps: v.sleeps(), RunIsOver: v.seat.stage.plan.Controls.GetState() == pb.Controls_STATE_STOPPED}
}

// spares reports whether an order would tell a dormant volunteer nothing that cannot wait for the next heartbeat.
func (c *Conductor) spares(v *volunteer, now time.Time, order *pb.Order) bool {
	return order.Schedule == nil && order.Receipt == nil && v.hello != nil && now.Sub(v.orderedAt) < c.remindEvery() && v.isDormant()
}

// mayLag reports whether a dormant seat has some schedule of this step, and needs no newer one.
func (s *seat) mayLag() bool {
	r := s.last
	return s.isHome() && s.isDormant() && r.GetEpoch() == s.stage.epoch && r.GetPlan() == s.stage.plan.Version && r.GetStep() == s.stage.step
}

// standing is a volunteer's as the registrar sees it. A sleeper serves the files that it has, and takes on nothing, like one that parts.
func (v *volunteer) standing() *pb.Standing {
	standing := v.last.GetStanding()
	if standing == nil || !v.sleeps() {
		return standing
	}
	if len(standing.Saved)+len(standing.Saves)+len(standing.Spans) == 0 {
		return nil
	}
	standing = pb.ShallowCopy(standing)
	standing.Parting, standing.Computes, standing.Trainer, standing.MakesFirst, standing.Stuck = true, false, nil, false, false
	return standing
}
