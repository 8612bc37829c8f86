package conductor

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A peer that was cut off may have had its link back for this long when it is first heard.
const redialWithin = 4 * time.Second

// A pursuit is a volunteer's progress towards its stage's state.
type pursuit struct {
	life     uint64
	goal     *pb.Position
	fetch    checkpoint.FetchTiming
	behind   bool      // by more than one result
	since    time.Time // when it fell behind, or became able to do something about it
	attempts checkpoint.Attempts
	// reached is its trainer's step and its fetch's bytes when the last step ended, and expectedAt when the last began that expected it.
	reached    [2]uint64
	expectedAt time.Time
	movedIn    uint64 // the first step of its stage since it was last moved, or 0
	chances    int    // see earnsChance
}

// pursue keeps the time from which a volunteer has been catching up, and tells it as soon as it must.
func (c *Conductor) pursue(now time.Time, v *volunteer) {
	p, was := &v.pursuit, v.pursuit
	p.life, p.goal = v.last.Life, c.goalOf(v)
	if p.behind = false; p.goal != nil {
		lag := c.lag(v, p.goal)
		if p.life != was.life || was.goal == nil || was.goal.Stage != p.goal.Stage {
			p.attempts = checkpoint.SetOut(lag)
		}
		if was.goal != nil && was.goal.Stage != p.goal.Stage {
			p.movedIn = p.goal.Step + 1
		}
		p.behind = lag.Bytes > lag.ResultBytes
		p.attempts.Observe(lag.Bytes, now.Sub(c.stages[p.goal.Stage].openedAt))
	}
	switch {
	case p.life != was.life:
		p.since = v.ReportedAt.Add(-time.Duration(v.last.Standing.AgeMs) * time.Millisecond)
	case v.sleeps():
		p.since = now
		return
	case p.goal == nil:
		return
	case v.silence(now) != nil:
		p.since, p.fetch = now.Add(-redialWithin), checkpoint.FetchTiming{}
		return
	case was.goal != nil && was.goal.Stage != p.goal.Stage, !p.behind && v.seat != nil && v.seat.isMember():
		p.since, p.fetch = now, checkpoint.FetchTiming{}
		return
	case !p.behind:
		p.fetch = checkpoint.FetchTiming{} // it keeps its head start until it is back in a step, which may leave it behind again
		return
	}
	if now.Sub(v.orderedAt) >= viewEvery {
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
		return uint64(s.Conductor.layout.Bytes())
	}
	return uint64(allreduce.LayoutOf(s.last, s.chunkValues).Bytes())
}

func (c *Conductor) lag(v *volunteer, goal *pb.Position) checkpoint.Lag {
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
	lag.Up, lag.Down, lag.Attempts = limit(c.estimator.Up(v.id)), limit(c.estimator.Down(v.id)), v.pursuit.attempts
	if lag.StateBytes > 0 {
		lag.Got = v.pursuit.fetch.Got()
	}
	return lag
}

// isCatchingUp reports whether the step should go on without a seat, because it lacks the stage's state.
func (s *stage) isCatchingUp(seat *seat) bool {
	if seat.last.GetStanding() == nil || seat.Known() || s.last == nil {
		return false
	}
	lag, p := s.lag(seat.volunteer, s.position()), seat.pursuit
	if lag.Bytes > lag.ResultBytes && s.isDoneWithout(seat) {
		return true
	}
	if p.life == seat.last.Life && p.goal != nil && int(p.goal.Stage) == s.index {
		lag.Moved = p.movedIn > 0 && s.step == p.movedIn+1
		lag.HeadStart = s.openedAt.Sub(p.since) - time.Duration(s.last.ElapsedMs)*time.Millisecond
		seat.listens = seat.listens || (lag.IsAheadOfTime() && !s.started() && s.mayListen(seat))
	}
	return (seat.listens && lag.Bytes > 0) || !lag.Expected(s.deadline)
}

// noteGain ends a step for a peer that may be catching up. One that gains is expected again, though it was late.
func (s *stage) noteGain(seat *seat) {
	if seat.last.GetStanding() == nil || !seat.isHome() {
		return
	}
	p, reason := &seat.pursuit, seat.drop.GetReason()
	waited := seat.wasDroppedInRound() && (reason == pb.Drop_REASON_NO_HAND_IN || reason == pb.Drop_REASON_TOO_SLOW)
	wasOut := s.wasLeftOut(seat)
	if seat.isMember() {
		p.attempts, p.chances = checkpoint.Attempts{}, 0
	} else if p.attempts.EndStep(s.lag(seat.volunteer, s.position()), waited && wasOut, s.deadline) {
		seat.absent = false
	}
	if s.earnsChance(seat, waited) {
		seat.absent = false
	}
	seat.returning = seat.returning || (waited && wasOut) // slices would take the link that it needs to get in
}

// earnsChance reports whether a peer that has missed a deadline is expected again, as it is at work on catching up. A link that is
// slower than the steps come gains only in one that waits. Each chance takes twice as long to earn, so few steps wait in vain.
func (s *stage) earnsChance(seat *seat, waited bool) bool {
	const mostDoublings = 8
	p, standing := &seat.pursuit, seat.last.Standing
	was := p.reached
	if p.reached = [2]uint64{standing.Trainer.GetStep(), standing.FetchedBytes}; waited || !seat.absent {
		p.expectedAt = s.openedAt
		return false
	}
	if p.reached == was || s.openedAt.Sub(p.expectedAt) < 2*s.deadline<<min(p.chances, mostDoublings) {
		return false
	}
	if !p.behind && s.lag(seat.volunteer, s.position()).StateBytes == 0 { // a state may weigh less than a result
		return false
	}
	p.chances++
	return true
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
	if seat.absence(now) != nil {
		return s.hasFile(seat) && !seat.revoked && !seat.isElsewhere() && !seat.hasMovedOn() && now.Sub(seat.lastThereAt()) < s.deadline
	}
	return !standing.GetStuck() || !s.lag(seat.volunteer, s.position()).Sourceless
}

// hasFile reports whether a seat has a state of the stage on its disk.
func (s *stage) hasFile(seat *seat) bool {
	isOwn := func(file *pb.Snapshot) bool { return file != nil && int(file.Stage) == s.index }
	standing := seat.last.GetStanding()
	return slices.ContainsFunc(standing.GetSaved(), isOwn) || slices.ContainsFunc(standing.GetSaves(), func(save *pb.Save) bool { return isOwn(save.Snapshot) })
}

// awaitsOwner gives a peer that could aggregate until the deadline to catch up or to move in. Only a step without any owner
// waits so, as it would otherwise be lost.
func (s *stage) awaitsOwner(now time.Time) bool {
	return s.elapsed(now) <= s.deadline && slices.ContainsFunc(s.seats, func(seat *seat) bool {
		if seat.isElsewhere() { // however many steps it has left there, which take no longer for this one's waiting
			return seat.aggregates() && !seat.hasMovedOn() && seat.silence(now) == nil
		}
		return seat.drop.GetReason() == pb.Drop_REASON_CATCHING_UP && seat.aggregates() && seat.absence(now) == nil
	})
}
