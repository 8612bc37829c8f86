package checkpoint

import (
	"cmp"
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Links are measured low more often than high, and leaving an able peer out is worse than a short wait.
const benefitOfDoubt = 1.25

// A peer that is back from a cut has been able for this long by the time that its connections are.
const noticeTakes = 3 * time.Second

// A step waits this long for a peer that was moved to its stage.
const briefWait = 5 * time.Second

// One wait in vain may be the last of some trouble that is over.
const missesToRuleOut = 2

// A move costs a peer a step or two, so it gets this many before the next.
const stepsBetweenMoves = 100

// HasJustMoved reports whether a peer should be left in its stage. The standing may be nil.
func HasJustMoved(s *pb.Standing) bool {
	return s.GetMovedAfter() > 0 && s.Trainer.GetStep() < s.MovedAfter+stepsBetweenMoves
}

// A Lag is how far a peer is behind its stage when a step opens.
type Lag struct {
	// Bytes is what it must download to catch up. StateBytes is the size of the snapshot that it needs, if any.
	Bytes, StateBytes, ResultBytes uint64
	// HandInBytes is the least that it could upload for a step, or 0 if that is as much as a result.
	HandInBytes uint64
	// WholeBytes is the size of the stage's state, whether or not the peer still needs any of it.
	WholeBytes uint64
	// Up and Down are its link's rates in bytes a second, and infinite while no limit has been found.
	Up, Down float64
	// Got is the fastest that it has been fetching, or 0 if that has not been seen.
	Got float64
	// MayPause means that its stage can pause between two steps for it, so that no round need wait in vain.
	MayPause bool
	// HeadStart is how long it had been able to fetch when the stage's last step began. It may be negative.
	HeadStart time.Duration
	Attempts
	// Period is the time from one step to the next in a run whose results leave a downlink room, or 0.
	Period time.Duration
	// Dispensable means that others do its share of the work meanwhile, so a wait for it would only cost time.
	Dispensable bool
	// Moved means that a plan has brought it here, and it has sat one step out for that.
	Moved bool
	// Sourceless means that nobody gives what it needs next. Then no link is fast enough.
	Sourceless bool
	// RolledBack means that the stage's last step took the state from all its trainers at once, so none has had a head start.
	RolledBack bool
}

// pace is the rate at which it may be hoped to catch up. Its holders may be slower than its link.
func (l Lag) pace() float64 {
	if l.Got > 0 && l.Bytes >= l.StateBytes { // a few results are over before they show a rate
		return min(l.Down*benefitOfDoubt, l.Got)
	}
	return l.Down * benefitOfDoubt
}

// uploadS is the least that its hand-in takes. An uplink that has shown no limit is taken for no faster than the downlink.
func (l Lag) uploadS() float64 {
	bytes := float64(cmp.Or(l.HandInBytes, l.ResultBytes))
	if math.IsInf(l.Up, 1) {
		return bytes / (l.Down * benefitOfDoubt)
	}
	return bytes / (l.Up * benefitOfDoubt)
}

// DeadlineNeeded is a deadline with which the peer would get in, or 0 if it may with this one.
//
// Only members get a result while it is made. So however long the steps wait, a peer comes no nearer than one result,
// and must fetch that and hand in within one deadline. Estimates can say that it will not, and so can its attempts.
func (l Lag) DeadlineNeeded(deadline time.Duration) time.Duration {
	fetchS := benefitOfDoubt * float64(l.ResultBytes) / l.pace() // that benefit is worth one wait, but not the several that a state takes
	isHopeless := l.Bytes > l.ResultBytes && !l.gaining && fetchS+benefitOfDoubt*l.uploadS() > deadline.Seconds()
	if l.MayPause && !l.IsLinkTooSlow(deadline) {
		return 0
	}
	if !isHopeless && (l.misses < missesToRuleOut || l.lost < deadline/2 || deadline > l.missedDeadline) {
		return 0
	}
	// Its uplink may never have been tried, and a member's upload may take the whole deadline.
	neededS := max(fetchS, l.missedFetch.Seconds()) + max(benefitOfDoubt*l.uploadS(), deadline.Seconds())
	return time.Duration(math.Ceil(benefitOfDoubt*neededS)) * time.Second
}

// Expected reports whether the step should count on the peer, and so wait for it as for any late hand-in.
//
// No step waits for a peer that has not had the time to fetch the state, and then one whole step for the results.
// But after that one must, or a link that is slower than the steps come would stay behind for ever.
// It does so if the peer can then catch up and hand in within the deadline. If the state takes longer than that,
// several steps must wait. They do so only for a peer that could get in afterwards, and that has had twice the
// time for the state, which is enough for any link that would have gained on the steps at a useful rate.
func (l Lag) Expected(deadline time.Duration) bool {
	if l.Sourceless || l.DeadlineNeeded(deadline) > 0 {
		return false
	}
	if l.Bytes <= l.ResultBytes {
		return true // as is any member that has just been given the last result
	}
	if l.Moved && float64(l.Bytes)/l.pace() < min(briefWait, deadline/2).Seconds() {
		return true // the plan counts on it
	}
	if l.Dispensable || l.gainsAlone() {
		return false
	}
	if l.gaining && !l.MayPause {
		return true
	}
	hadTime := float64(l.StateBytes)/(l.Down*benefitOfDoubt) < l.HeadStart.Seconds() || (l.HeadStart > -noticeTakes && l.StateBytes == 0)
	isStalled := !l.MayPause && 2*float64(max(l.WholeBytes, l.Bytes))/l.pace() < l.HeadStart.Seconds()
	return (hadTime || l.RolledBack) && (float64(l.Bytes)/l.pace()+l.uploadS() < deadline.Seconds() || isStalled)
}

// IsLinkTooSlow reports whether the peer's own link could not fetch a result and hand in within the deadline.
func (l Lag) IsLinkTooSlow(deadline time.Duration) bool {
	return float64(l.ResultBytes)/l.Down+benefitOfDoubt*l.uploadS() > deadline.Seconds()
}

// IsAheadOfTime reports whether the peer lacks something, and came too lately for this step to owe it a wait.
func (l Lag) IsAheadOfTime() bool {
	stateS := float64(l.WholeBytes) / (l.Down * benefitOfDoubt)
	return l.Bytes > 0 && !l.RolledBack && (l.HeadStart+noticeTakes).Seconds() < stateS
}

// gainsAlone reports whether the peer can fetch results so much faster than they come that no step need wait for it.
// That is believed for a few times as long as it should take.
func (l Lag) gainsAlone() bool {
	const room, patience = 0.75, 4
	rate := l.pace() / benefitOfDoubt
	takesS := float64(max(l.WholeBytes, l.Bytes))/rate + l.Period.Seconds()
	return !l.RolledBack && float64(l.ResultBytes)/rate < room*l.Period.Seconds() && l.HeadStart.Seconds() < patience*takesS && l.HeadStart > 0
}

// Attempts are what has come of the steps that waited for a peer since it was last a member.
type Attempts struct {
	// lagBytes is what it lacked when the last step ended. It is gaining if that step waited, and so brought it nearer.
	lagBytes uint64
	gaining  bool
	// fetch is how far into the open step it has lacked something, and missedFetch the same for the last that it missed.
	fetch, missedFetch time.Duration
	// lost adds up those of all that it missed. So a peer that fetches quickly, and is late for other reasons, is not ruled out here.
	lost   time.Duration
	misses int
	// missedDeadline is the last that it missed. The organiser may have set a longer one since.
	missedDeadline time.Duration
}

// SetOut begins the attempts of a peer that is new to its stage, so that its first step can show a gain too.
func SetOut(lag Lag) Attempts { return Attempts{lagBytes: lag.Bytes - min(lag.Bytes, lag.ResultBytes)} }

// Observe takes what the peer lacks at some time into its stage's open step.
func (a *Attempts) Observe(lagBytes uint64, into time.Duration) {
	if lagBytes > 0 {
		a.fetch = into
	} else if a.fetch < a.missedFetch/2 {
		a.lost, a.misses, a.missedFetch = 0, 0, 0 // its link has become faster
	}
}

// EndStep takes a step that went without the peer, and whether it waited for the peer to come in.
// It reports whether the peer has gained so much that the next should wait again. So the waits end, with the peer in or ruled out.
func (a *Attempts) EndStep(lag Lag, waited bool, deadline time.Duration) (gained bool) {
	gained = lag.Bytes+lag.ResultBytes/2 < a.lagBytes
	if waited && !gained && lag.Bytes == 0 {
		a.lost, a.misses, a.missedFetch, a.missedDeadline = a.lost+a.fetch, a.misses+1, a.fetch, deadline
	}
	a.lagBytes, a.gaining, a.fetch = lag.Bytes, gained && waited, 0
	return gained
}
