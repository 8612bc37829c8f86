// Package pursuit follows one peer on its way to its stage's state, and says when a step should expect it.
package pursuit

import (
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A peer that was cut off may have had its link back for this long when it is first heard.
const redialWithin = 4 * time.Second

const mostDoublings = 8

// A Pursuit is a volunteer's progress towards its stage's state.
type Pursuit struct {
	Life   uint64       // in which it was last seen
	Goal   *pb.Position // nil without a place
	Behind bool         // by more than one result

	fetch    checkpoint.FetchTiming
	since    time.Time // when it fell behind, or became able to do something about it
	attempts checkpoint.Attempts
	// reached is its trainer's step and its fetch's bytes when the last step ended, and expectedAt when the last began that expected it.
	reached    [2]uint64
	expectedAt time.Time
	movedIn    uint64 // the first step of its stage since it was last moved, or 0
	chances    int    // see earnsChance
	respites   respites
}

// A Sight is how a peer that has a state stands now.
type Sight struct {
	Life    uint64
	BeganAt time.Time // that life's standing
	Goal    *pb.Position
	// With a goal: what it lacks, and how long that stage's step has been open.
	Lag     checkpoint.Lag
	OpenFor time.Duration

	Sleeps, Silent, Member, Unattended bool
}

// Follow keeps the time from which the peer has been catching up, and reports whether it needs advice at once.
func (p *Pursuit) Follow(now time.Time, s Sight) bool {
	isNewLife := s.Life != p.Life
	isMoved := s.Goal != nil && p.Goal != nil && s.Goal.Stage != p.Goal.Stage
	if isMoved {
		p.movedIn, p.respites = s.Goal.Step+1, respites{}
	}
	if s.Goal != nil {
		if isNewLife || isMoved || p.Goal == nil {
			p.attempts = checkpoint.SetOut(s.Lag)
		}
		p.attempts.Observe(s.Lag.Bytes, s.OpenFor)
	}
	p.followRespite(now, s)
	p.Life, p.Goal, p.Behind = s.Life, s.Goal, s.Lag.Bytes > s.Lag.ResultBytes
	switch {
	case isNewLife:
		p.since = s.BeganAt
		return true
	case s.Sleeps:
		p.since = now
	case s.Goal == nil:
	case s.Silent:
		p.since, p.fetch = now.Add(-redialWithin), checkpoint.FetchTiming{}
	case isMoved, !p.Behind && s.Member:
		p.since, p.fetch = now, checkpoint.FetchTiming{}
	case !p.Behind:
		p.fetch = checkpoint.FetchTiming{} // it keeps its head start until it is back in a step, which may leave it behind again
	default:
		return true
	}
	return false
}

// Receive takes the peer's traffic, which may be nil.
func (p *Pursuit) Receive(traffic *pb.Traffic) {
	if p.respites.open != nil {
		p.respites.open.receivedBytes += traffic.GetReceivedBytes()
	}
	if traffic != nil && p.Behind {
		p.fetch.Observe(1e6 * float64(traffic.ReceivedBytes) / float64(max(1, traffic.IntervalUs)))
	}
}

// Complete adds to a lag what the peer's fetches have shown.
func (p *Pursuit) Complete(lag *checkpoint.Lag) {
	lag.MayPause = lag.MayPause && p.respites.vain < mostVainRespites
	lag.Attempts = p.attempts
	if lag.StateBytes > 0 {
		lag.Got = p.fetch.Got()
	}
}

// Credit adds the head start that the peer had when the round before a step began, if it has pursued that stage in this life.
func (p *Pursuit) Credit(lag *checkpoint.Lag, life uint64, stage int, step uint64, beganAt time.Time) bool {
	if p.Life != life || p.Goal == nil || int(p.Goal.Stage) != stage {
		return false
	}
	lag.Moved, lag.HeadStart = p.movedIn > 0 && step == p.movedIn+1, beganAt.Sub(p.since)
	return true
}

// A Step is how one has ended for the peer.
type Step struct {
	Standing *pb.Standing
	Lag      checkpoint.Lag
	OpenedAt time.Time
	EndedAt  time.Time
	Deadline time.Duration
	Member   bool
	MayPause bool // for a respite
	Starves  bool // by the estimates, the members cannot serve their joiners twice as fast as the steps come
	Waited   bool // in vain
	WasOut   bool // the step before went without it too
	Absent   bool // it has missed a deadline, and is not expected
}

// EndStep reports whether the peer has gained, and so is to be expected again though it was late.
func (p *Pursuit) EndStep(s Step) bool {
	gains := false
	if s.Member {
		p.attempts, p.chances = checkpoint.Attempts{}, 0
	} else {
		gains = p.attempts.EndStep(s.Lag, s.Waited && s.WasOut, s.Deadline)
	}
	p.considerRespite(s)
	gains = gains || p.HasRespite(s.EndedAt)
	was := p.reached
	p.reached = [2]uint64{s.Standing.Trainer.GetStep(), s.Standing.FetchedBytes}
	if gains || s.Waited || !s.Absent {
		p.expectedAt = s.OpenedAt
		return gains
	}
	return p.reached != was && p.earnsChance(s)
}

// earnsChance is for a peer that is at work on catching up. A link that is slower than the steps come gains only in
// one that waits. Each chance takes twice as long to earn, so few steps wait in vain.
func (p *Pursuit) earnsChance(s Step) bool {
	if s.OpenedAt.Sub(p.expectedAt) < 2*s.Deadline<<min(p.chances, mostDoublings) {
		return false
	}
	if !p.Behind && s.Lag.StateBytes == 0 { // a state may weigh less than a result
		return false
	}
	p.chances++
	return true
}
