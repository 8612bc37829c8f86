package core

import (
	"cmp"
	"encoding/hex"
	"math"
	"time"

	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/trainer"
)

const outOfTouchAfter = 5 * time.Second

// Status is what a trainer is told of its peer, but for the names of that.
func (c *Core) Status(now time.Time) *trainer.Status {
	status := &trainer.Status{Reachable: c.Address != ""}
	c.State.ShowEdition(now, status)
	status.CountedSteps, status.CountedWeight = c.countedSteps, c.countedWeight
	stuck, isSilent := c.Station.TrainerStuck()
	status.TrainerAwayS, status.TrainerSilent = max(c.State.Away(now), stuck).Seconds(), isSilent
	status.TrainerMissedSteps = c.State.attendance.missed
	status.AwaitsTrainer, status.StateOnDisk = c.State.attendance.isUnbegun(), c.State.HasStateOnDisk()
	if c.archive != nil {
		for _, h := range c.archive.stages {
			status.TrainerAwayS = max(status.TrainerAwayS, h.Away(now).Seconds())
		}
	}
	status.Connected = now.Sub(c.lines.LastOrderAt()) < outOfTouchAfter
	if c.stranded {
		status.Dropped = ErrStranded.Message
	}
	status.Dropped = cmp.Or(status.Dropped, c.suspended)
	s := c.Member.Schedule()
	if s == nil || status.Dropped != "" {
		return status
	}
	status.Joined, status.Ready = true, c.pace.GetReady() && c.pace.Serial == s.Serial
	status.Plan, status.Stage, status.StagePeers, status.Step, status.Values = s.Plan, int(s.Stage), s.Placed()-int(s.NotTraining), s.Step, s.Values
	status.Paused, status.Stopped = s.RunState == pb.Controls_STATE_PAUSED, s.RunState == pb.Controls_STATE_STOPPED
	status.Alignment, status.LearningRateFactor, status.NeedsLoss = s.Layout.Alignment(), known(s.LearningRateFactor), s.NeedsLoss
	status.Protocol, status.Trained = int(s.Protocol), view.Trained(s.Intake)
	mine, _ := s.Seat(c.config.ID)
	status.Bits, status.ResultBits = s.Codings[mine].MeanBits(), view.WholeBits(s.ResultBits)
	if c.Member.IsPast(s.Step) {
		status.Step++
	} else {
		status.Begun = c.pace.GetBegun() && c.pace.Serial == s.Serial
		status.HandedIn, status.Progress, status.Dropped = c.Member.HandedIn(s.Step) != 0, c.Member.Arrived(), s.Seats[mine].Drop.GetDetail()
	}
	status.Unfit = c.whyUnfit
	if c.rest != nil {
		status.Idled, status.Dropped = cmp.Or(c.whyUnfit, whyIdled), ""
	}
	status.UpMbit, status.DownMbit = inMbit(c.pace.GetEstimate().GetUp()), inMbit(c.pace.GetEstimate().GetDown())
	for _, slice := range s.Slices {
		if slice.Owner == c.config.ID {
			status.Share += float64(slice.To-slice.From) / float64(s.Layout.Chunks())
		}
	}
	return status
}

// ShowEdition completes the status for one trainer.
func (h *Holdings) ShowEdition(now time.Time, status *trainer.Status) {
	if controls := h.core.controls; controls != nil {
		wanted := h.WantedEdition(now)
		status.Edition = &trainer.Edition{Number: wanted.Number, Code: hex.EncodeToString(wanted.Code)}
		status.ComingCode = hex.EncodeToString(controls.Coming.GetCode())
	}
}

// inMbit converts bytes a second.
func inMbit(rate float32) float64 { return known(float64(rate)) * 8 / 1e6 }

// known is 0 for a figure that makes no sense, or that JSON cannot carry.
func known(figure float64) float64 {
	if figure > 0 && figure <= math.MaxFloat64 {
		return figure
	}
	return 0
}
