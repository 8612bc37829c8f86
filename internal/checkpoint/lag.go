package checkpoint

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Links are measured low more often than high, and leaving an able peer out is worse than a short wait.
const benefitOfDoubt = 1.25

// A peer that is back from a cut has been able for this long by the time that its connections are.
const noticeTakes = 3 * time.Second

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
	// WholeBytes is the size of the stage's state, whether or not the peer still needs any of it.
	WholeBytes uint64
	// Up and Down are its link's rates in bytes a second, and infinite while no limit has been found.
	Up, Down float64
	// Got is the fastest that it has been fetching, or 0 if that has not been seen.
	Got float64
	// HeadStart is how long it had been able to fetch when the stage's last step began. It may be negative.
	HeadStart time.Duration
	// Sourceless means that it has no state, can make none, and is offered none. Then no link is fast enough.
	Sourceless bool
}

// Expected reports whether the step should count on the peer, and so wait for it as for any late hand-in.
//
// No step waits for a peer that has not had the time to fetch the state, and then one whole step for the results.
// But after that one must, or a link that is slower than the steps come would stay behind for ever.
// It does so if the peer can then catch up and hand in within the deadline. If the state takes longer than that,
// several steps must wait. They do so only for a peer that could keep up afterwards, and that has had twice the
// time for the state, which is enough for any link that would have gained on the steps at a useful rate.
func (l Lag) Expected(deadline time.Duration) bool {
	if l.Sourceless {
		return false
	}
	if l.Bytes <= l.ResultBytes {
		return true // as is any member that has just been given the last result
	}
	down := l.Down * benefitOfDoubt
	pace := down
	if l.Got > 0 && l.Bytes >= l.StateBytes { // a few results are over before they show a rate
		pace = min(down, l.Got) // its holders may be slower than its link
	}
	hadTime := float64(l.StateBytes)/down < l.HeadStart.Seconds() || (l.HeadStart > -noticeTakes && l.StateBytes == 0)
	left := deadline.Seconds() - float64(l.ResultBytes)/(l.Up*benefitOfDoubt) // for downloading
	isStalled := 2*float64(max(l.WholeBytes, l.Bytes))/pace < l.HeadStart.Seconds()
	return hadTime && (float64(l.Bytes)/pace < left || (isStalled && float64(l.ResultBytes)/pace < left))
}

// HasGained reports whether a step brought a peer so much nearer to its stage that, though it missed the deadline,
// the next step should wait for it again. So the waits end, with the peer in or left behind.
func (l Lag) HasGained(bytesBefore uint64) bool { return l.Bytes+l.ResultBytes/2 < bytesBefore }
