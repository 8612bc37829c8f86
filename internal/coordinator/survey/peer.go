package survey

import (
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth/estimator"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

// A Peer is what a survey needs to know of one volunteer, besides its links.
type Peer struct {
	ID     uint64
	Hello  *pb.Hello  // nil, like the report, if this leader has yet to hear it
	Report *pb.Report // its latest
	Stage  int        // whose orders it follows, or -1
	Hazard float64
	// Computer is 0 if it has its own.
	Computer uint64

	Reachable, Aggregates bool
	Weightless            bool // its last weight was 0, or it is only there to aggregate
	OffWork, Silent       bool
	Measured              bool
	// Pursued is the state that it is catching up with, or nil.
	Pursued *pb.Position

	Landmarks  map[string]uint32 // round trips in microseconds, by address
	RoundTrips map[uint64]time.Duration
}

func (p Peer) hasState() bool { return p.Report.GetStanding() != nil }

func (p Peer) isIdle() bool { return p.Report.GetWork().GetIdle() }

// placed is the peer in the planner's terms.
func (p Peer) placed(form figures, links *estimator.Estimator, run Run) placement.Peer {
	isBehind := p.Pursued != nil || (run.Pipelined && p.isBoundElsewhere(run.Plans))
	var trained *int
	if at := p.Report.GetStanding().GetTrainer(); at.GetStep() > 0 && int(at.Stage) < len(run.Stages) && !p.Report.Standing.Finishing {
		trained = new(int(at.Stage))
	}
	return placement.Peer{
		Trained: trained,
		ID:      p.ID, Up: form.up, Down: form.down, Compute: form.speed, Untried: !form.measured, Unfilled: !p.hasMetLimit(links), Hazard: p.Hazard,
		Reachable: p.Reachable, Aggregates: p.Aggregates, OffWork: p.OffWork, Silent: p.Silent,
		Computer:    p.Computer,
		MemoryBytes: float64(p.Hello.GetStageMemoryBytes()),
		Contributes: !p.Weightless && !p.OffWork,
		Paused:      p.OffWork && (p.Report.GetHasTrainer() || p.hasState()),
		Keeps:       p.hasState() && !p.Silent,
		Finishing:   p.Report.GetStanding().GetFinishing(),
		Behind:      isBehind,
		JustMoved:   (run.Pipelined && run.Begun && isBehind) || p.wouldFetchTwice() || checkpoint.HasJustMoved(p.Report.GetStanding()),
	}
}

// hasMetLimit reports whether the slower way of the peer's link cannot be far faster than it has shown. The estimator takes a sender's word
// only while its figures are steady. But one slow line that may not rest spoils a whole plan, and one that rests in error is probed again.
func (p Peer) hasMetLimit(links *estimator.Estimator) bool {
	const near = 1.5
	up, down := links.Up(p.ID), links.Down(p.ID)
	return up.Limited || (down.Limited && down.Likely < near*up.Likely) || (p.Measured && links.HasBalked(p.ID))
}

// isBoundElsewhere reports whether a coming plan moves the peer. In a pipeline it has then yet to begin its fetch.
func (p Peer) isBoundElsewhere(book *plans.Book) bool {
	next := book.StageOf(p.ID)
	return min(next, p.Stage) >= 0 && next != p.Stage
}

// wouldFetchTwice reports whether a move may throw away what the peer has fetched: the results that a joiner replays,
// or the state of a new stage, which it may have loaded without having said so yet.
func (p Peer) wouldFetchTwice() bool {
	at := p.Report.GetStanding().GetTrainer()
	if at == nil {
		return false
	}
	isMoving := p.Stage >= 0 && int(at.Stage) != p.Stage
	isReplaying := p.Pursued != nil && at.Step > 0 && at.Stage == p.Pursued.Stage
	return isMoving || isReplaying
}
