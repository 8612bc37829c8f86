package conductor

import (
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/netmap"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
	"github.com/commonweal/swarmweave/internal/state"
)

const (
	// With nobody coming or going, the plan is held against the measurements this often.
	surveyEvery = 30 * time.Second
	// Before the first step, a rehearsal may lead to a better plan, which is rehearsed in turn.
	mostTrials = 2
	// A plan sends every peer a new schedule, and the more peers there are, the more often one comes or goes.
	// So surveys are spaced by this much for each.
	surveyGapPerPeer = time.Millisecond
)

// planFor returns the plan in force for a step, or nil.
func (c *Conductor) planFor(step uint64) *pb.Plan {
	for _, plan := range slices.Backward(c.plans) {
		if plan.FirstStep <= step {
			return plan
		}
	}
	return nil
}

func (c *Conductor) newestPlan() *pb.Plan {
	if len(c.plans) == 0 {
		return nil
	}
	return c.plans[len(c.plans)-1]
}

// newestStage is a peer's stage in the newest plan, which need not be in force yet.
func (c *Conductor) newestStage(id uint64) (stage int, ok bool) {
	stage, ok = c.stageByID[id]
	return stage, ok
}

// waitingFor is where the stage stands in which a coming plan seats a volunteer, or nil.
func (c *Conductor) waitingFor(v *volunteer) *pb.Position {
	if stage, ok := c.newestStage(v.id); ok && v.seat == nil {
		return c.stages[stage].position()
	}
	return nil
}

// hasBegun reports whether the run has seen a hand-in.
func (c *Conductor) hasBegun() bool {
	return slices.ContainsFunc(c.stages, func(s *stage) bool { return s.last != nil || s.started() }) ||
		(c.dealer != nil && c.dealer.HasBegun())
}

// A Survey is the swarm at one moment, as the planner needs it. It shares nothing with the conductor,
// so Place, which is slow, can run beside it.
type Survey struct {
	swarm     placement.Swarm
	work      placement.Work
	previous  placement.Plan
	landmarks []uint64
	samples   []netmap.Sample
	ports     map[uint64]placement.Port // by the peers behind them
	trial     bool
	random    bool

	placed     placement.Plan
	matched    [][2]uint64
	prediction placement.Prediction
}

// Survey returns a survey if a new plan may be called for, or nil.
func (c *Conductor) Survey(now time.Time) *Survey {
	if c.proposal != nil || slices.ContainsFunc(c.stages, func(s *stage) bool { return s.recovering }) {
		return nil
	}
	if now.Sub(c.surveyedAt) < time.Duration(len(c.volunteers))*surveyGapPerPeer {
		return nil
	}
	var present []*volunteer
	changed, sighted := false, false
	for _, id := range slices.Sorted(maps.Keys(c.volunteers)) {
		v := c.volunteers[id]
		_, wasPlaced := c.stageByID[id]
		stays := v.hello != nil && v.silence(now) == nil
		if wasPlaced {
			stays = now.Sub(latest(v.reportedAt, v.excusedAt)) < forgetAfter && !v.revoked
		}
		if changed = changed || stays != wasPlaced; stays {
			present, sighted = append(present, v), sighted || len(v.landmarks) > v.surveyedLandmarks
		}
	}
	trial := !changed && !c.settled && !c.hasBegun() && !slices.ContainsFunc(c.stages, func(s *stage) bool {
		return len(s.seats) > 0 && !s.isRehearsed()
	})
	routine := c.hasBegun() && now.Sub(c.surveyedAt) > surveyEvery && now.Sub(c.bornAt) > silentAfter
	// A newcomer may be placed before it has timed every coordinator, and a rehearsal finds no port of a wrong site.
	sighted = sighted && !c.hasBegun()
	if len(present) == 0 || (!changed && !trial && !routine && !sighted) {
		return nil
	}
	if changed {
		c.trials, c.settled = 0, false
	}
	c.surveyedAt = now
	survey := &Survey{previous: placementOf(c.newestPlan()), trial: trial, ports: map[uint64]placement.Port{}, work: c.work()}
	survey.work.MovesAreFree = trial
	survey.swarm.Holders = c.census.Holders()
	for _, v := range present {
		survey.add(v)
		v.surveyedLandmarks = len(v.landmarks)
	}
	survey.addPipeline(c.settings.Pipeline, present, c.hasBegun())
	return survey
}

func (c *Conductor) work() placement.Work {
	return placement.Work{
		Stages: len(c.stages), GroupMin: int(c.settings.GroupMin), GroupMax: int(c.settings.GroupMax),
		VectorBytes: float64(c.layout.Bytes()), GradientBytes: float64(c.layout.Plain().Bytes()),
		StateBytes: float64(c.census.LargestBytes()),
	}
}

func (s *Survey) add(v *volunteer) {
	s.swarm.Peers = append(s.swarm.Peers, placement.Peer{
		ID: v.id, Up: v.up.Sure(), Down: v.down.Sure(),
		Reachable: v.address() != "", Aggregates: v.aggregates(), Contributes: !v.weightless,
		JustMoved: state.HasJustMoved(v.last.GetStanding()),
	})
	if v.seat != nil {
		if p := v.seat.stage.ports[v.site]; p != nil {
			s.ports[v.id] = placement.Port{Up: min(boundless, v.seat.stage.planned(p.up)), Down: min(boundless, v.seat.stage.planned(p.down))}
		}
	}
	for _, address := range slices.Sorted(maps.Keys(v.landmarks)) {
		hash := fnv.New64()
		hash.Write([]byte(address))
		if !slices.Contains(s.landmarks, hash.Sum64()) {
			s.landmarks = append(s.landmarks, hash.Sum64())
		}
		s.samples = append(s.samples, netmap.Sample{A: v.id, B: hash.Sum64(), RTT: time.Duration(v.landmarks[address]) * time.Microsecond})
	}
	for other, roundTrip := range v.roundTrip {
		s.samples = append(s.samples, netmap.Sample{A: v.id, B: other, RTT: roundTrip})
	}
}

// Place works out the plan that the survey calls for.
func (s *Survey) Place() (err error) {
	ids := make([]uint64, len(s.swarm.Peers))
	for i, peer := range s.swarm.Peers {
		ids[i] = peer.ID
	}
	network := netmap.Infer(ids, s.landmarks, s.samples)
	s.swarm.RTT, s.swarm.Ports = network.RTT, map[int]placement.Port{}
	for i := range s.swarm.Peers {
		peer := &s.swarm.Peers[i]
		peer.Site = network.Site(i)
		if port, ok := s.ports[peer.ID]; ok {
			peer.Port = peer.Site + 1
			s.swarm.Ports[peer.Port] = port
		}
	}
	s.placed, err = s.search()
	return err
}

// Propose takes a placed survey, and returns the plan to store, or nil if the old one stays.
// Call PlanStored when the ledger has it, or discard the conductor.
func (c *Conductor) Propose(survey *Survey) *pb.Plan {
	c.noteSites(survey.swarm.Peers)
	c.notePrediction(survey)
	same := survey.placed.Equal(survey.previous)
	if survey.trial {
		c.trials++
		same = same || c.trials > mostTrials || c.hasBegun()
		c.settled = same
	}
	if same {
		return nil
	}
	// A plan begins at a step that no stage has started, so no round in flight is lost to it.
	plan := &pb.Plan{Version: c.newestPlan().GetVersion() + 1, FirstStep: c.newestPlan().GetFirstStep()}
	for _, s := range c.stages {
		if plan.FirstStep = max(plan.FirstStep, s.step); s.started() || s.decided || s.isPiping() {
			plan.FirstStep = max(plan.FirstStep, s.step+1)
		}
	}
	for _, groups := range survey.placed.Stages {
		stage := &pb.Plan_Stage{}
		for _, peers := range groups {
			stage.Groups = append(stage.Groups, &pb.Plan_Group{Peers: peers})
		}
		plan.Stages = append(plan.Stages, stage)
	}
	c.proposal = plan
	return plan
}

// noteSites names each site after one of its peers, so that the name outlasts the survey.
func (c *Conductor) noteSites(peers []placement.Peer) {
	names := map[int]int{}
	for _, peer := range peers {
		if _, named := names[peer.Site]; !named {
			names[peer.Site] = int(peer.ID >> 33)
		}
		if v := c.volunteers[peer.ID]; v != nil {
			v.site = names[peer.Site]
		}
	}
}

// PlanStored says that the ledger holds the proposed plan. Only now is it announced.
func (c *Conductor) PlanStored(now time.Time) {
	plan := c.proposal
	c.plans, c.proposal, c.stageByID = append(c.plans, plan), nil, placementOf(plan).StageOf()
	c.log.Info("planned", "version", plan.Version, "first_step", plan.FirstStep, "peers", len(c.stageByID))
	oldest := plan.FirstStep
	for _, s := range c.stages {
		if oldest = min(oldest, s.step); s.step >= plan.FirstStep {
			s.endRehearsal(now)
			s.open(now)
		}
	}
	if first := slices.Index(c.plans, c.planFor(oldest)); first > 0 {
		c.plans = c.plans[first:]
	}
	for _, v := range c.volunteers {
		maps.DeleteFunc(v.roundTrip, func(other uint64, _ time.Duration) bool { return c.volunteers[other] == nil })
	}
	c.rehome()
	c.Tick(now)
}

func placementOf(plan *pb.Plan) placement.Plan {
	var placed placement.Plan
	for _, stage := range plan.GetStages() {
		var groups [][]uint64
		for _, group := range stage.Groups {
			groups = append(groups, group.Peers)
		}
		placed.Stages = append(placed.Stages, groups)
	}
	return placed
}
