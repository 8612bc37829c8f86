package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator/survey"
	"github.com/commonweal/swarmweave/internal/placement"
)

// Package survey decides when to plan, and package placement what. This file shows them the run.

// Survey returns a survey if a new plan may be called for, or nil. Place it, and give it to Propose.
func (c *Conductor) Survey(now time.Time) *survey.Survey {
	if c.plans.IsProposing() || c.isRecovering() || !c.surveyor.IsReady(now, len(c.volunteers)) {
		return nil
	}
	run := survey.Run{
		Plans: c.plans, Controls: c.controls, Stages: each(c.stages, (*stage).surveyed), LedSince: c.bornAt, Begun: c.hasBegun(),
		Pipelined: c.isPipelined(), RehearsesOnce: c.rehearsesOnce(),
		HasOffWork: slices.ContainsFunc(c.everybody(), func(v *volunteer) bool { return v.sitsOut.offWork }),
	}
	hasEnough := each(c.stages, func(s *stage) bool {
		return s.isPipelined() && !s.isNeedy(now) && s.count(func(seat *seat) bool { return seat.isMember() && seat.isPresent(now) }) >= commit.Copies
	})
	answers := each(inOrder(c.everybody()), func(v *volunteer) survey.Answer { return v.answer(now, hasEnough) })
	begun := c.surveyor.Begin(now, run, answers)
	if begun == nil {
		return nil
	}
	newest, churn := c.plans.Newest(), c.pooledChurn() // of the whole run, as a peer would take its risk to another stage
	swarm := survey.Swarm{
		Links: c.estimator, Holders: c.registrar.Holders(), Work: c.work(), Pipeline: controls.Pipeline(c.settings, newest), CountsOnArchive: c.archives.AreCountedOn(),
	}
	swarm.Work.Archived = c.archives.Work(now)
	swarm.Needs = each(c.stages, func(s *stage) placement.Need { return s.plannersNeed(now) })
	swarm.Peers = each(begun.Present, func(id uint64) survey.Peer {
		v := c.volunteers[id]
		return v.surveyed(now, churn.Hazard()*c.allChurn.Frailty(now, &v.life))
	})
	swarm.Resting = slices.DeleteFunc(slices.Clone(newest.GetIdled()), func(id uint64) bool {
		v := c.volunteers[id]
		return v != nil && !v.restsUnder(newest)
	})
	c.surveyor.Describe(now, begun, run, swarm)
	return begun
}

func (c *Conductor) isRecovering() bool {
	return slices.ContainsFunc(c.stages, func(s *stage) bool { return s.phase == recovering })
}

func (c *commons) work() placement.Work {
	return placement.Work{
		Stages: len(c.stages), GroupMin: int(c.settings.GroupMin), GroupMax: int(c.settings.GroupMax),
		VectorBytes: float64(c.layout.Plain().Bytes()), TargetS: controls.TargetS(c.settings, c.plans.Newest()),
		Noise: controls.Noise(c.settings, c.plans.Newest()), StateBytes: float64(c.registrar.LargestBytes()), UnsentBytes: c.unsentBytes,
	}
}

func (s *stage) surveyed() survey.Stage {
	return survey.Stage{
		Front: s.front(), Last: s.last, OpenedAt: s.openedAt, StartedAt: s.round.StartedAt(), Started: s.started(),
		Rehearsing: len(s.seats) > 0 && !s.isRehearsed(), Skipping: s.skipsTo > s.step || s.isAbandoned(s.tickedAt),
		RoundTakes: seconds(s.pacer.Takes.Seconds), UploadsTake: s.pacer.Takes.Uploads, Period: s.period(),
	}
}

func (v *volunteer) answer(now time.Time, hasEnough []bool) survey.Answer {
	return survey.Answer{
		ID: v.id, Present: v.isPresent(now), Unheard: now.Sub(latest(v.ReportedAt, v.ExcusedAt)), IsLeftBehind: v.wasLeftBehind && v.last == nil,
		Barred:  v.revoked || v.suspended != "",
		Leaving: v.last.GetLeaving(), Missed: v.returning, Landmarks: len(v.landmarks),
		IsSpared:  v.seat != nil && !v.seat.rests() && hasEnough[v.seat.stage.index] && !v.last.GetLeaving(),
		IsAwaited: v.seat != nil && !v.seat.rests() && (v.seat.stage.isPipelined() || v.seat.stage.isNeedy(now) || controls.IsChanging(v.seat.stage.controls)),
	}
}

func (v *volunteer) surveyed(now time.Time, hazard float64) survey.Peer {
	peer := survey.Peer{
		ID: v.id, Hello: v.hello, Report: v.last, Stage: -1, Computer: computer.Of(0, v.last.GetHost()), Hazard: hazard, Landmarks: v.landmarks, RoundTrips: v.roundTrip,
		Reachable: v.address() != "", Aggregates: v.aggregates(), Weightless: v.weightless || v.onlyAggregates(),
		OffWork: v.sitsOut.offWork, Silent: v.silence(now) != nil, Measured: v.measured,
	}
	if v.seat != nil {
		peer.Stage = v.seat.stage.index
	}
	if v.pursuit.Behind {
		peer.Pursued = v.pursuit.Goal
	}
	return peer
}
