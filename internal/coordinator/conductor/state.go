package conductor

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/coordinator/pursuit"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// pursue follows a volunteer that has a state, and advises it as soon as it must.
func (c *Conductor) pursue(now time.Time, v *volunteer) {
	sight := pursuit.Sight{
		Life: v.last.Life, BeganAt: v.ReportedAt.Add(-time.Duration(v.last.Standing.AgeMs) * time.Millisecond), Goal: c.goalOf(v),
		Sleeps: v.sleeps(), Silent: v.silence(now) != nil, Member: v.isInRound(), Unattended: v.last.Standing.Unattended,
	}
	if sight.Goal != nil {
		sight.Lag, sight.OpenFor = c.lag(v, sight.Goal), now.Sub(c.stages[sight.Goal.Stage].openedAt)
	}
	if v.pursuit.Follow(now, sight) && now.Sub(v.orderedAt) >= viewEvery {
		c.order(v, now, v.reminder(now))
	}
}

// goalOf is nil for a volunteer without a place. One whose plan is not yet in force may prepare.
func (c *Conductor) goalOf(v *volunteer) *pb.Position {
	if stage := c.advisedStage(v); stage >= 0 && !v.sleeps() {
		return c.stages[stage].position()
	}
	return nil
}

func (s *stage) position() *pb.Position {
	return &pb.Position{Stage: uint32(s.index), Step: s.last.GetStep()}
}

// resultBytes is the size of a result that is fetched. With a target, the last stands for them all.
func (s *stage) resultBytes() uint64 {
	if s.last.GetResultBits() == 0 {
		return uint64(s.commons.layout.Bytes())
	}
	return uint64(allreduce.LayoutOf(s.last, s.chunkValues).Bytes())
}

func (c *commons) lag(v *volunteer, goal *pb.Position) checkpoint.Lag {
	limit := func(link bandwidth.Link) float64 {
		if link.Limited {
			return link.Likely
		}
		return math.Inf(1)
	}
	lag := c.registrar.Lag(v.id, v.last.Standing, int(goal.Stage))
	if c.hasTarget() {
		lag.HandInBytes, lag.Period = uint64(c.stages[goal.Stage].leastBytes(outbound)), c.stages[goal.Stage].period()
		lag.Dispensable = c.isPipelined() && len(c.stages[goal.Stage].last.GetMembers()) >= commit.Copies
	}
	lag.Up, lag.Down = limit(c.estimator.Up(v.id)), limit(c.estimator.Down(v.id))
	lag.MayPause = c.mayPauseWith(len(c.stages[goal.Stage].last.GetMembers()))
	v.pursuit.Complete(&lag)
	return lag
}

// isCatchingUp reports whether the step should go on without a seat, because it lacks the stage's state.
func (s *stage) isCatchingUp(seat *seat) bool {
	if !seat.hasStanding() || seat.Known() || s.last == nil {
		return false
	}
	lag := s.lag(seat.volunteer, s.position())
	lastBeganAt := s.openedAt.Add(-time.Duration(s.last.ElapsedMs) * time.Millisecond)
	if seat.pursuit.Credit(&lag, seat.last.Life, s.index, s.step, lastBeganAt) && !s.started() {
		seat.listens = seat.listens || (lag.IsAheadOfTime() && s.mayListen(seat))
	}
	if lag.Bytes > lag.ResultBytes && s.isDoneWithout(seat) {
		return true
	}
	return (seat.listens && lag.Bytes > 0) || !lag.Expected(s.deadline)
}

// noteGain ends a step for a peer that may be catching up.
func (s *stage) noteGain(seat *seat) {
	if !seat.hasStanding() || !seat.isHome() {
		return
	}
	step := pursuit.Step{
		Standing: seat.last.Standing, Lag: s.lag(seat.volunteer, s.position()), OpenedAt: s.openedAt, EndedAt: s.tickedAt, Deadline: s.deadline,
		Member: seat.isMember(), Absent: seat.absent, WasOut: s.wasLeftOut(seat), MayPause: s.mayPauseWith(s.members()),
		Waited: seat.wasDroppedInRound() && seat.isOutFor(pb.Drop_REASON_NO_HAND_IN, pb.Drop_REASON_TOO_SLOW),
	}
	step.Starves = step.MayPause && s.starvesJoiners()
	if seat.pursuit.EndStep(step) {
		seat.absent = false
	}
	seat.returning = seat.returning || (step.Waited && step.WasOut) // slices would take the link that it needs to get in
}

func (s *stage) members() int { return s.count((*seat).isMember) }

// mayPauseWith reports whether a stage of so many members needs a joiner enough for a respite. Only a pipeline's steps can be put off,
// as elsewhere a hand-in begins one.
func (c *commons) mayPauseWith(members int) bool {
	return c.isPipelined() && members > 0 && members < commit.Copies
}

func (s *stage) starvesJoiners() bool {
	var rate, bytes float64
	for _, seat := range s.seats {
		switch {
		case seat.isMember() && !s.up(seat).Limited:
			return false
		case seat.isMember():
			rate += s.up(seat).Likely
		case seat.pursuit.Behind:
			bytes += float64(s.resultBytes())
		}
	}
	return 2*bytes > rate*s.tickedAt.Sub(s.openedAt).Seconds()
}

// whyPausing is empty unless the open step waits for a respite to end.
func (s *stage) whyPausing(now time.Time) string {
	joiner := s.pausesFor(now)
	if joiner == nil || s.isPiping() {
		return ""
	}
	return fmt.Sprintf("%s can catch up with its few members only between steps, and lacks %.1f MB. That lasts ten deadlines at most; `swarmweave revoke %s` ends it",
		joiner.name, float64(s.lag(joiner.volunteer, s.position()).Bytes)/1e6, identity.FormatID(joiner.id))
}

// pausesFor is a joiner for which no further step begins, or nil.
func (s *stage) pausesFor(now time.Time) *seat {
	i := slices.IndexFunc(s.seats, func(seat *seat) bool { return seat.hasStanding() && seat.pursuit.HasRespite(now) })
	if i < 0 || s.holdsEditionUp() {
		return nil
	}
	return s.seats[i]
}

func (s *stage) catchingUp(seat *seat) *pb.Drop {
	lag := s.lag(seat.volunteer, s.position())
	needed := lag.DeadlineNeeded(s.deadline)
	if needed == 0 {
		return seat.dropped(pb.Drop_REASON_CATCHING_UP,
			"it must fetch %.1f MB to have the stage's state; steps will wait for it once it has had the time", float64(lag.Bytes)/1e6)
	}
	drop := seat.dropped(pb.Drop_REASON_CATCHING_UP, "to get in it must fetch one result and hand in within the deadline of %v, "+
		"which its link has been too slow for, so no step waits for it; it needs a faster link, or the organiser's `swarmweave set --deadline %v`", s.deadline, needed)
	drop.DeadlineNeededMs = uint32(needed.Milliseconds())
	return drop
}

// mayTrain reports whether a seat is there and has a way to the state. A silent one with that state gets one deadline to
// come back, as after a loss of power. Whoever a new plan puts there could do nothing without it.
func (s *stage) mayTrain(now time.Time, seat *seat) bool {
	standing := seat.last.GetStanding()
	if !seat.isThere(now) {
		return seat.mayComeBack() && s.hasFile(seat) && now.Sub(seat.lastThereAt()) < s.deadline
	}
	return !standing.GetStuck() || !s.lag(seat.volunteer, s.position()).Sourceless
}

func (s *seat) mayComeBack() bool { return !s.revoked && !s.isElsewhere() && !s.hasMovedOn() }

// hasFile reports whether a seat has a state of the stage on its disk.
func (s *stage) hasFile(seat *seat) bool {
	isOwn := func(file *pb.Snapshot) bool { return file != nil && int(file.Stage) == s.index }
	standing := seat.last.GetStanding()
	return slices.ContainsFunc(standing.GetSaved(), isOwn) || slices.ContainsFunc(standing.GetSaves(), func(save *pb.Save) bool { return isOwn(save.Snapshot) })
}

// awaitsOwner gives a peer that could aggregate until the deadline to catch up or to move in. Only a step without any owner
// waits so, as it would otherwise be lost.
func (s *stage) awaitsOwner(now time.Time) bool {
	return !s.isPastDeadline(now) && s.has(func(seat *seat) bool {
		if seat.isElsewhere() { // however many steps it has left there, which take no longer for this one's waiting
			return seat.aggregates() && !seat.hasMovedOn() && seat.silence(now) == nil
		}
		return seat.drop.GetReason() == pb.Drop_REASON_CATCHING_UP && seat.aggregates() && seat.isThere(now)
	})
}
