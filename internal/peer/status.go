package peer

import (
	"cmp"
	"math"
	"os"
	"time"

	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/trainer"
)

const outOfTouchAfter = 5 * time.Second

func (p *Peer) status() *trainer.Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	status := &trainer.Status{ID: identity.FormatID(p.credentials.ID), Name: p.credentials.Name, Reachable: p.address != ""}
	status.PID = os.Getpid()
	p.showEdition(status, p.state)
	status.CountedSteps, status.CountedWeight = p.countedSteps, p.countedWeight
	status.TrainerAwayS, status.TrainerMissedSteps = p.state.attendance.away(time.Now()).Seconds(), p.state.attendance.missed
	if p.archivist != nil {
		for _, h := range p.archivist.stages {
			status.TrainerAwayS = max(status.TrainerAwayS, h.attendance.away(time.Now()).Seconds())
		}
	}
	status.Connected = time.Since(p.lines.LastOrderAt()) < outOfTouchAfter
	if p.stranded {
		status.Dropped = errStranded.Message
	}
	status.Dropped = cmp.Or(status.Dropped, p.suspended)
	s := p.member.Schedule()
	if s == nil || status.Dropped != "" {
		return status
	}
	status.Joined, status.Ready = true, p.pace.GetReady() && p.pace.Serial == s.Serial
	status.Plan, status.Stage, status.StagePeers, status.Step, status.Values = s.Plan, int(s.Stage), s.Placed()-int(s.Aggregators), s.Step, s.Values
	status.Paused, status.Stopped = s.RunState == pb.Controls_STATE_PAUSED, s.RunState == pb.Controls_STATE_STOPPED
	status.Alignment, status.LearningRateFactor, status.NeedsLoss = s.Layout.Alignment(), s.LearningRateFactor, s.NeedsLoss
	mine, _ := s.Seat(p.credentials.ID)
	status.Bits, status.ResultBits = s.Codings[mine].MeanBits(), view.WholeBits(s.ResultBits)
	if p.member.IsPast(s.Step) {
		status.Step++
	} else {
		status.Begun = p.pace.GetBegun() && p.pace.Serial == s.Serial
		status.HandedIn, status.Progress, status.Dropped = p.member.HandedIn(s.Step) != 0, p.member.Arrived(), s.Seats[mine].Drop.GetDetail()
	}
	if p.rest != nil {
		status.Idled, status.Dropped = whyIdled, ""
	}
	status.UpMbit, status.DownMbit = inMbit(p.pace.GetEstimate().GetUp()), inMbit(p.pace.GetEstimate().GetDown())
	for _, slice := range s.Slices {
		if slice.Owner == p.credentials.ID {
			status.Share += float64(slice.To-slice.From) / float64(s.Layout.Chunks())
		}
	}
	return status
}

// inMbit converts bytes a second. What JSON cannot carry counts as unknown.
func inMbit(rate float32) float64 {
	if rate > 0 && rate <= math.MaxFloat32 {
		return float64(rate) * 8 / 1e6
	}
	return 0
}

// attendance is what the trainer's calls show of whether it is alive.
type attendance struct {
	open     int
	endedAt  time.Time
	hasEnded bool // it has said Last
	missed   uint64
}

// note counts no aborted step, which shows nothing of whether others have the state.
func (a *attendance) note(receipt *pb.Receipt) {
	if receipt.Aborted == "" {
		a.missed++
	}
}

func (a attendance) away(now time.Time) time.Duration {
	if a.open > 0 || a.hasEnded || a.endedAt.IsZero() {
		return 0
	}
	return now.Sub(a.endedAt)
}

// attend notes a call until it is over.
func (h *holdings) attend(request trainer.Request) (over func()) {
	if request.Op == trainer.OpStatus { // others ask for that too
		return func() {}
	}
	h.peer.mu.Lock()
	defer h.peer.mu.Unlock()
	a := &h.attendance
	a.open++
	a.hasEnded = request.Last || a.hasEnded && request.Op == trainer.OpSave
	return func() {
		h.peer.mu.Lock()
		defer h.peer.mu.Unlock()
		a.open, a.endedAt, a.missed = a.open-1, time.Now(), 0
	}
}
