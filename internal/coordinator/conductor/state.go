package conductor

import (
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	censusEvery = 100 * time.Millisecond
	// A peer that was cut off may have had its link back for this long when it is first heard.
	redialWithin = 4 * time.Second
)

// A pursuit is a volunteer's progress towards its stage's state.
type pursuit struct {
	placed   int // its stage in the newest plan, or -1
	life     uint64
	goal     *pb.Position
	fetch    fetchTiming
	behind   bool      // by more than one result
	since    time.Time // when it fell behind, or became able to do something about it
	attempts checkpoint.Attempts
	// currentAt is the stage's last step when the trainer was last no more than one behind it, or set out.
	currentAt uint64
	// reached is its trainer's step and its fetch's bytes when the last step ended, and expectedAt when the last began that expected it.
	reached    [2]uint64
	expectedAt time.Time
	chances    int // see earnsChance
}

// takeCensus finds out who holds which snapshot. A run without state has no standings, and pays one loop.
func (c *Conductor) takeCensus(now time.Time) {
	if now.Sub(c.countedAt) < censusEvery {
		return
	}
	c.countedAt = now
	c.notePasts()
	heirlooms := c.allHeirlooms()
	var peers []checkpoint.Peer
	for _, v := range c.volunteers {
		if v.last.GetStanding() == nil {
			continue
		}
		stage, ok := c.stageByID[v.id]
		if !ok {
			stage = -1
		}
		v.pursuit.placed = stage
		peers = append(peers, checkpoint.Peer{
			ID: v.id, Name: v.name, Address: v.address(), Relay: v.relay(), Up: c.estimator.Up(v.id).Likely, Stage: stage, Silent: !v.serves(now),
			Standing: c.standingToCount(now, v), SeatedIn: v.past.seatedIn, CountedIn: v.past.countedIn, Revoked: v.revoked, HasLeft: v.last.Leaving,
			Heirlooms: heirlooms, IsLongGone: now.Sub(v.ReportedAt) > forgetAfter, HasOnlySeat: v.seat != nil && len(v.seat.stage.seats) == 1 && v.seat.stage.index == stage,
		})
	}
	last := make([]*pb.Receipt, len(c.stages))
	for i, s := range c.stages {
		last[i] = s.last
	}
	peers = slices.Concat(peers, c.archives.Peers(now), c.unheardReplicas(now))
	peers = append(peers, c.revokedWitnesses(peers)...)
	c.census = checkpoint.TakeSparing(c.largeStateBytes, len(c.stages) > 1 && !c.isPipelined(), peers, last) // which sorts them, so that the orders below go out in the same sequence each time
	c.archives.Watch(now, c.census)
	c.noteHeirlooms()
	for _, s := range c.stages {
		s.noteSlack()
	}
	c.losses.Watch(now, c.census, &c.archives, c.revoked, c.stages[0].deadline)
	for _, peer := range peers {
		if v := c.volunteers[peer.ID]; !peer.Archive && v != nil && v.last.GetStanding() != nil {
			c.pursue(now, v)
		}
	}
}

// unheardReplicas lists the placed peers whose standing is unknown, as it is to a new conductor.
// Without them, a stage of several would pass for a stage of one, for which one copy is enough.
func (c *Conductor) unheardReplicas(now time.Time) (peers []checkpoint.Peer) {
	for id, stage := range c.stageByID {
		if v := c.volunteers[id]; v == nil || v.hasUnknownState() {
			peers = append(peers, checkpoint.Peer{
				ID: id, Stage: stage, Silent: true, IsUnheard: true, IsLongGone: now.Sub(c.bornAt) > forgetAfter, Revoked: c.revoked[id], Standing: &pb.Standing{},
			})
		}
	}
	return peers
}

// hasUnknownState reports whether this conductor has yet to learn what state a volunteer has, if any.
func (v *volunteer) hasUnknownState() bool { return v.hello == nil && v.last.GetStanding() == nil }

// pursue keeps the time from which a volunteer has been catching up, and tells it as soon as it must.
func (c *Conductor) pursue(now time.Time, v *volunteer) {
	p, was := &v.pursuit, v.pursuit
	p.life, p.goal = v.last.Life, c.goalOf(v)
	if p.behind = false; p.goal != nil {
		lag := c.lag(v, p.goal)
		if p.life != was.life || was.goal == nil || was.goal.Stage != p.goal.Stage {
			p.attempts, p.currentAt = checkpoint.SetOut(lag), p.goal.Step
		}
		if at := v.last.Standing.Trainer; at != nil && at.Stage == p.goal.Stage && at.Step+1 >= p.goal.Step {
			p.currentAt = p.goal.Step
		}
		p.behind = lag.Bytes > lag.ResultBytes
		p.attempts.Observe(lag.Bytes, now.Sub(c.stages[p.goal.Stage].openedAt))
	}
	switch {
	case p.life != was.life:
		p.since = v.ReportedAt.Add(-time.Duration(v.last.Standing.AgeMs) * time.Millisecond)
	case p.goal == nil:
		return
	case v.silence(now) != nil:
		p.since, p.fetch = now.Add(-redialWithin), fetchTiming{}
		return
	case was.goal != nil && was.goal.Stage != p.goal.Stage, !p.behind && v.seat != nil && v.seat.isMember():
		p.since, p.fetch = now, fetchTiming{}
		return
	case !p.behind:
		p.fetch = fetchTiming{} // it keeps its head start until it is back in a step, which may leave it behind again
		return
	}
	if now.Sub(v.orderedAt) >= censusEvery {
		c.order(v, now, v.reminder(now))
	}
}

// goalOf is nil for a volunteer without a place. One whose plan is not yet in force may prepare.
func (c *Conductor) goalOf(v *volunteer) *pb.Position {
	switch {
	case v.seat != nil:
		return v.seat.stage.position()
	case v.pursuit.life != 0 && v.pursuit.placed >= 0:
		return c.stages[v.pursuit.placed].position()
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

// advise answers a volunteer's standing, once a census has counted it.
func (c *Conductor) advise(v *volunteer) *pb.Advice {
	if v.last.GetStanding() == nil || v.pursuit.life != v.last.Life {
		return nil
	}
	goal := c.goalOf(v)
	if goal == nil || c.census.AwaitsReplicas(goal.Stage) {
		return nil
	}
	s := c.stages[goal.Stage]
	if _, isCurrent := c.census.Dispute(s.last); !isCurrent && len(s.last.GetTie()) > 0 {
		return nil // the census may be from before the tie, and offer one side's state
	}
	advice := c.census.Advise(v.last.Standing, goal, s.resultBytes())
	c.census.KeepWay(v.id, advice)
	advice.Tied = len(s.last.GetTie()) > 0
	for _, other := range c.stages {
		if _, isCurrent := c.census.Dispute(other.last); !isCurrent && other.last.Rollback() != nil {
			advice.SafeStep, advice.Spare = 0, nil // what the census has found safe may just have been given up
		}
	}
	return advice
}

func (c *Conductor) lag(v *volunteer, goal *pb.Position) checkpoint.Lag {
	limit := func(link bandwidth.Link) float64 {
		if link.Limited {
			return link.Likely
		}
		return math.Inf(1)
	}
	lag := c.census.Lag(v.last.Standing, goal, c.stages[goal.Stage].resultBytes())
	if c.hasTarget() {
		lag.HandInBytes, lag.Period = uint64(c.stages[goal.Stage].leastBytes(outbound)), c.stages[goal.Stage].period()
	}
	lag.Up, lag.Down, lag.Attempts = limit(c.estimator.Up(v.id)), limit(c.estimator.Down(v.id)), v.pursuit.attempts
	if lag.StateBytes > 0 {
		lag.Got = v.pursuit.fetch.got()
	}
	return lag
}

// isCatchingUp reports whether the step should go on without a seat, because it lacks the stage's state.
func (s *stage) isCatchingUp(seat *seat) bool {
	if seat.last.GetStanding() == nil || seat.Known() || s.last == nil {
		return false
	}
	lag, p := s.lag(seat.volunteer, s.position()), seat.pursuit
	if p.life == seat.last.Life && p.goal != nil && int(p.goal.Stage) == s.index {
		lag.HeadStart = s.openedAt.Sub(p.since) - time.Duration(s.last.ElapsedMs)*time.Millisecond
	}
	return !lag.Expected(s.deadline)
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
		isOwn := func(saved *pb.Snapshot) bool { return int(saved.Stage) == s.index }
		return slices.ContainsFunc(standing.GetSaved(), isOwn) && !seat.isElsewhere() && !seat.hasMovedOn() && now.Sub(seat.lastThereAt()) < s.deadline
	}
	return !standing.GetStuck() || !s.lag(seat.volunteer, s.position()).Sourceless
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
