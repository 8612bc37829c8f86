package conductor

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/registrar"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/keepers"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Package registrar decides all about checkpoints. This file shows it the peers, and passes on what it says.

const viewEvery = 100 * time.Millisecond

// FirstWeights gives what the ledger has of them. They are checkpoint 0.
func (c *Conductor) FirstWeights(all []*pb.FirstWeights) { c.registrar.FirstWeights(all) }

// Named says that the ledger holds a checkpoint.
func (c *Conductor) Named(now time.Time, record *pb.Checkpoint) { c.registrar.Named(now, record) }

// Unread lists old receipts that a checkpoint needs. Give each to Learn or Miss.
func (c *Conductor) Unread() []*pb.Position { return c.registrar.Unread() }

// Learn takes a receipt that was unread.
func (c *Conductor) Learn(receipt *pb.Receipt) { c.registrar.Learn(receipt) }

// Miss says that a receipt which was unread is too old to be kept.
func (c *Conductor) Miss(at *pb.Position) { c.registrar.Miss(at) }

// Losses are the stages that stall for lack of their states, as a glance would show them.
func (c *Conductor) Losses() []*pb.ArchiveGlance_Loss { return c.registrar.Losses() }

// HasHolder reports whether a peer or an archive that answers has a file on its disk.
func (c *Conductor) HasHolder(now time.Time, file *pb.Snapshot) bool {
	return slices.ContainsFunc(c.view(now).Peers, func(p *registrar.Peer) bool {
		return registrar.Holds(p.Standing, file) && (p.Archive || c.registrar.Believes(now, file.Stage))
	})
}

// tendStates moves the checkpoints on, and tells at once those for whom one waits. A run without state has no standings, and pays one loop.
func (c *Conductor) tendStates(now time.Time) {
	if now.Sub(c.viewedAt) < c.beat().look {
		return
	}
	c.viewedAt = now
	for id := range c.suspensions {
		c.registrar.Revoke(id)
	}
	view := c.view(now)
	c.hadArchive = c.archives.Work(now)
	c.registrar.Tick(now, view)
	for _, v := range inOrder(those(c.everybody(), (*volunteer).hasStanding)) {
		c.pursue(now, v)
	}
	told := map[uint64]bool{}
	for _, p := range view.Peers {
		id := p.Holder.Id
		if told[id] || !c.registrar.Awaits(p) {
			continue
		}
		told[id] = true
		if p.Archive {
			c.orderArchive(id)
		} else if v := c.volunteers[id]; now.Sub(v.orderedAt) >= viewEvery {
			c.order(v, now, v.reminder(now))
		}
	}
}

// A conductor that hears no volunteer calls none dead. But an archive's checkpoint does not wait for them longer than this.
const unheardAfter = registrar.UnheardAfter

func (c *Conductor) view(now time.Time) registrar.View {
	view := registrar.View{Controls: c.controls, AtBoundary: c.isAtBoundary(), Incomplete: now.Sub(c.bornAt) < keepers.SilentAfter}
	view.IsProduction = controls.IsProduction(c.settings, c.controls)
	for _, s := range c.stages {
		view.ResultBytes = append(view.ResultBytes, s.resultBytes())
	}
	for _, v := range c.volunteers {
		if v.hello != nil && !v.hello.NoTrainer && v.silence(now) == nil && !v.last.GetStanding().GetFinishing() {
			view.Staying = append(view.Staying, c.plans.StageOf(v.id))
		}
		if standing := v.standing(); standing != nil && v.serves(now) && now.Sub(v.ReportedAt) < unheardAfter {
			view.Peers = append(view.Peers, &registrar.Peer{
				Standing: standing, Holder: v.way(), Host: v.last.Host, Name: v.name, Person: v.person, Stage: c.advisedStage(v),
				Up: c.estimator.Up(v.id).Likely, Down: c.estimator.Down(v.id).Likely, Unheard: now.Sub(v.ReportedAt), Moving: max(0, c.plans.StageOf(v.id)) != c.advisedStage(v),
			})
		}
	}
	for id, report := range c.archives.Heard(now, keepers.SilentAfter) {
		holder := &pb.Source_Holder{Id: id, Address: report.Address}
		view.Incomplete = view.Incomplete || len(report.Archive.Stages) < len(c.stages)
		for stage, standing := range report.Archive.Stages[:min(len(report.Archive.Stages), len(c.stages))] {
			view.Peers = append(view.Peers, &registrar.Peer{
				Standing: standing, Holder: holder, Host: report.Host, Name: identity.ArchiveName, Stage: stage, Archive: true, Up: boundless, Down: boundless,
			})
		}
	}
	for _, report := range c.archives.Absent(now) {
		for stage := range c.stages {
			last := keepers.StandingIn(report, stage)
			had := &pb.Standing{Saved: last.GetSaved(), Spans: last.GetSpans(), HeldBack: last.GetHeldBack()}
			view.Absent = append(view.Absent, &registrar.Peer{Standing: had, Stage: stage, Archive: true})
		}
	}
	return view
}

// serves reports whether a volunteer's files can be had. Those of one that has left can, while it parts.
// A key that has not introduced itself is in no list of peers, so the organiser could not revoke it.
func (v *volunteer) serves(now time.Time) bool {
	return v.hello != nil && (v.silence(now) == nil || (v.last.GetStanding().GetParting() && !v.revoked && v.suspended == "" && !v.IsSilent(now)))
}

// advisedStage is the one from which a volunteer parts, or else the one that it is in or about to enter, or -1.
func (c *commons) advisedStage(v *volunteer) int {
	standing := v.last.GetStanding()
	if standing.GetParting() && standing.Trainer != nil { // wherever the last plan has moved it, as it will not go there
		return min(int(standing.Trainer.Stage), len(c.stages)-1)
	}
	if v.seat != nil {
		return v.seat.stage.index
	}
	if stage := c.plans.StageOf(v.id); stage >= 0 {
		return stage
	}
	if standing.GetParting() && len(standing.Saves) > 0 {
		newest := slices.MaxFunc(standing.Saves, func(a, b *pb.Save) int { return cmp.Compare(a.Snapshot.GetStep(), b.Snapshot.GetStep()) })
		return min(int(newest.Snapshot.GetStage()), len(c.stages)-1)
	}
	return -1
}

// advise answers a volunteer's standing, and says whether it should wait if it wants to leave. Both are nil until a view has had it.
func (c *commons) advise(now time.Time, v *volunteer) (advice *pb.Advice, stay *bool) {
	standing, stage := v.last.GetStanding(), c.advisedStage(v)
	if standing == nil || v.pursuit.Life != v.last.Life || standing.Parting && (v.hello == nil || v.IsSilent(now)) {
		return nil, nil
	}
	if stage >= 0 && !v.sleeps() {
		advice = c.registrar.Advise(v.id, standing, stage)
	}
	return advice, new(!standing.Parting || v.standing() != nil && v.serves(now) && c.registrar.Needs(v.id))
}

// rollBack ends the open step of a stage whose last steps the organiser gives up, even in a run that is paused or stopped.
func (s *stage) rollBack(now time.Time) {
	rollback, rewinds := s.registrar.Rollback(s.index)
	if rollback == nil || s.plan == nil {
		return
	}
	why := "the organiser has given up steps that nobody who answers has"
	if rewinds {
		why = "the organiser has rewound the run"
	}
	receipt := s.receipt(now)
	receipt.Members, receipt.Slices, receipt.Rollbacks = nil, nil, checkpoint.Rollbacks(receipt.Rollbacks).With(rollback)
	receipt.Aborted = fmt.Sprintf("%s, so the stage goes back to its state after step %d", why, rollback.ToStep)
	s.rollsBack = true
	s.store(now, receipt)
	s.rollsBack = s.isDecided()
}
