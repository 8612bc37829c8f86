package station

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/step"
	"github.com/commonweal/swarmweave/internal/step/message"
)

// Report is the station's account for the leader. It is nil in a run that only averages.
func (s *Station) Report(now time.Time) *pb.WorkReport {
	if s.order == nil && len(s.sittings) == 0 && s.trainer.steadyS == 0 && !s.trainer.isIdle {
		return nil
	}
	s.excusePause(now)
	account := s.worker.Report()
	account.Pulse = s.pulse()
	for i := range account.Steps {
		a := &account.Steps[i]
		queued, onOthers := s.queued(now, a.Key)
		a.Queued, a.OnOthers = a.Queued+queued, onOthers
	}
	s.withholdOutbox(account.Steps)
	report := message.FromReport(account)
	for i, a := range account.Steps {
		report.Steps[i].Awaited = s.worker.AwaitedIn(a.Key, a.Seat)
		report.Steps[i].Sightings = s.sightings.under(a.Entry)
	}
	for _, d := range s.sittings {
		if !s.member.IsPast(d.step) {
			report.Asks = append(report.Asks, d.ask())
		}
	}
	report.Idle, report.Leaving, report.SealKey = s.trainer.isIdle, s.isLeaving, s.sealKey.PublicKey().Bytes()
	report.ComputeS, report.Link = float32(s.trainer.steadyS), float32(s.link())
	report.OverdueS = float32(s.trainer.overdueS(now))
	if computeS := s.trainer.computeS(now); computeS > 0 && s.place != nil { // before its first step, the leader knows better what a stage asks of a link
		report.Rate = float32(s.capacity(computeS) * (1 - s.trainer.failing))
	}
	return report
}

// withholdOutbox has the accounts count only the passes whose parcels have left.
func (s *Station) withholdOutbox(accounts []step.Account) {
	for i := range accounts {
		at := s.At(accounts[i].Step)
		isLast := !at.GetShape().GetRing() && at.GetStage()+1 == at.GetShape().GetStages()
		for _, p := range s.outbox {
			if p.Key == accounts[i].Key {
				accounts[i].Withhold(p.IsGradient, isLast)
			}
		}
	}
}
