package conductor

import (
	"hash/fnv"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/bandwidth/estimator"
	"github.com/commonweal/swarmweave/internal/bandwidth/latency"
	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

const (
	// With nobody coming or going, the plan is held against the measurements this often.
	surveyEvery = 30 * time.Second
	// A plan sends every peer a new schedule, and the more peers there are, the more often one comes or goes.
	// So surveys are spaced by this much for each.
	surveyGapPerPeer = time.Millisecond
)

// A Survey is the swarm at one moment, as the planner needs it. It shares nothing with the conductor,
// so Place, which is slow, can run beside it.
type Survey struct {
	swarm     placement.Swarm
	work      placement.Work
	previous  placement.Plan
	start     placement.Plan // previous, with the peers that a tie needs in its stage, and without those that wait for a lagging one
	landmarks []uint64
	samples   []latency.Sample
	limits    []placement.Limit
	trial     bool
	tidies    bool // it makes a plan even if that only drops the departed
	random    bool

	// LeadsS is what Place has found, by ID: how long before its stage a peer is to hand in.
	LeadsS     map[uint64]float64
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
	var turned turnover
	changed, sighted := controls.Lacks(c.newestPlan(), c.controls), false
	for _, id := range slices.Sorted(maps.Keys(c.volunteers)) {
		v := c.volunteers[id]
		_, wasPlaced := c.stageByID[id]
		stays := v.hello != nil && v.silence(now) == nil && v.mayBePlaced(now)
		if wasPlaced {
			stays = now.Sub(latest(v.ReportedAt, v.ExcusedAt)) < forgetAfter && !v.revoked && v.suspended == ""
		}
		if stays && v.last.GetLeaving() { // its seat must not keep a newcomer from its stage, but one receipt should say that it left
			if v.returning && wasPlaced {
				turned.departures++
			}
			continue
		}
		if stays && !wasPlaced {
			turned.arrivals++
		} else if wasPlaced && !stays {
			turned.departures, changed = turned.departures+1, changed || v.revoked || v.suspended != ""
		}
		if stays {
			present, sighted = append(present, v), sighted || len(v.landmarks) > v.surveyedLandmarks
		}
	}
	changed = changed || c.callsForPlan(now, turned)
	c.workersChanged, c.departed = c.workersChanged || turned.departures > c.departed, turned.departures
	trial := !changed && !c.settled && !c.hasBegun() && !slices.ContainsFunc(c.stages, func(s *stage) bool {
		return len(s.seats) > 0 && !s.isRehearsed()
	})
	isNewlyTied := func(s *stage) bool { return len(s.last.GetTie()) > 0 && s.openedAt.After(c.surveyedAt) }
	routine := c.hasBegun() && (now.Sub(c.surveyedAt) > surveyEvery || c.workersChanged || c.hasFirstFigures(now) || slices.ContainsFunc(c.stages, isNewlyTied)) && now.Sub(c.bornAt) > commit.SilentAfter
	// A newcomer may be placed before it has timed every coordinator, and a rehearsal finds no port of a wrong site.
	sighted = sighted && !c.hasBegun()
	if len(present) == 0 || (!changed && !trial && !routine && !sighted) {
		return nil
	}
	if changed {
		c.trials, c.settled = 0, false
	}
	c.surveyedAt, c.workersChanged = now, false
	survey := &Survey{previous: placementOf(c.newestPlan()), trial: trial, tidies: changed, work: c.work()}
	survey.work.Archived = c.isArchived(now)
	survey.priceMoves(present)
	survey.previous.Idled = slices.DeleteFunc(slices.Clone(survey.previous.Idled), func(id uint64) bool {
		v := c.volunteers[id]
		return v != nil && !v.restsUnder(c.newestPlan())
	})
	hazard := c.hazard()
	survey.swarm.Holders, survey.swarm.Ports = c.registrar.Holders(), map[int]placement.Port{}
	for _, v := range present {
		survey.add(now, v, v.form.steadied(now, c.figuresOf(v)), c.estimator, hazard*c.frailty(now, v))
		v.surveyedLandmarks = len(v.landmarks)
	}
	survey.start = survey.previous
	for _, s := range c.stages {
		survey.swarm.Steps = append(survey.swarm.Steps, s.step)
	}
	c.noteLags(now, survey, present)
	for _, s := range c.stages {
		survey.summon(s.index, s.last.GetTie())
	}
	survey.addPipeline(controls.Pipeline(c.settings, c.newestPlan()), present, c.hasBegun())
	return survey
}

// priceMoves says what one costs. A state's size is known only some steps into the run, and the first weights lack the optimizer's
// part. Those may have to be fetched too, but the plans from rehearsals come only seconds apart.
func (s *Survey) priceMoves(present []*volunteer) {
	const usualVectors = 3 // the weights, and Adam's two moments
	s.work.MovesAreFree = s.trial
	isUnknown := s.work.StateBytes == 0 || !slices.ContainsFunc(present, func(v *volunteer) bool { return len(v.last.GetStanding().GetSaves()) > 0 && v.last.Step > 2 })
	if isUnknown && slices.ContainsFunc(present, func(v *volunteer) bool { return v.last.GetStanding() != nil }) {
		s.work.StateBytes = max(s.work.StateBytes, usualVectors*s.work.VectorBytes)
	}
}

// changesNothing overlooks who has come or gone, unless that is what the survey was for.
func (s *Survey) changesNothing() bool {
	before, after := s.previous.StageOf(), s.placed.StageOf()
	overlooked := func(id uint64) bool {
		_, was := before[id]
		_, is := after[id]
		return was != is && !s.tidies
	}
	return s.placed.Except(overlooked).Equal(s.previous.Except(overlooked))
}

// hasFirstFigures reports whether a pipeline's first round has just shown what the rehearsals could only hint at.
// The next step begins with its receipt, so a plan that waited for that would come a step late.
func (c *Conductor) hasFirstFigures(now time.Time) bool {
	s := c.stages[0]
	if !c.isPipelined() || s.last != nil || !s.started() {
		return false
	}
	mostlyOver := s.round.StartedAt().Add(seconds(s.pacer.Takes.Seconds * 2 / 3))
	return now.After(mostlyOver) && c.surveyedAt.Before(mostlyOver)
}

func (c *Conductor) work() placement.Work {
	return placement.Work{
		Stages: len(c.stages), GroupMin: int(c.settings.GroupMin), GroupMax: int(c.settings.GroupMax),
		VectorBytes: float64(c.layout.Plain().Bytes()), TargetS: controls.TargetS(c.settings, c.newestPlan()),
		Noise: controls.Noise(c.settings, c.newestPlan()), StateBytes: float64(c.registrar.LargestBytes()),
	}
}

// hazard is the usual peer's chance of dying in one second, over the whole run: it would take its own to another stage.
func (c *Conductor) hazard() float64 {
	var all churn
	for _, s := range c.stages {
		all.deaths, all.peerSeconds = all.deaths+s.churn.deaths, all.peerSeconds+s.churn.peerSeconds
	}
	return all.hazard()
}

// isMoving reports whether a volunteer has yet to say that it has loaded the state of the stage that a plan has given it.
// It may have, and a plan that moved it back would cost it a second fetch.
func (v *volunteer) isMoving() bool {
	at := v.last.GetStanding().GetTrainer()
	return at != nil && v.seat != nil && int(at.Stage) != v.seat.stage.index
}

// isBoundElsewhere reports whether a coming plan moves a volunteer within a pipeline, so that it has yet to begin its fetch.
func (v *volunteer) isBoundElsewhere() bool {
	if v.seat == nil || !v.seat.stage.isPipelined() {
		return false
	}
	stage, isPlaced := v.seat.stage.stageByID[v.id]
	return isPlaced && stage != v.seat.stage.index
}

func (s *Survey) add(now time.Time, v *volunteer, form figures, links *estimator.Estimator, hazard float64) {
	slower := links.Up(v.id)
	if down := links.Down(v.id); down.Limited && down.Likely < slower.Likely {
		slower = down
	}
	s.swarm.Peers = append(s.swarm.Peers, placement.Peer{
		ID: v.id, Up: form.up, Down: form.down, Compute: form.speed, Untried: !form.measured, Unfilled: !slower.Limited, Hazard: hazard,
		Reachable: v.address() != "", Aggregates: v.aggregates(), Contributes: !v.weightless && !v.onlyAggregates() && !v.sitsOut.offWork,
		OffWork: v.sitsOut.offWork, Paused: v.sitsOut.offWork && (v.last.GetHasTrainer() || v.last.GetStanding() != nil),
		Finishing: v.last.GetStanding().GetFinishing(),
		Silent:    v.silence(now) != nil, Behind: v.pursuit.behind || v.isBoundElsewhere(), JustMoved: v.isMoving() || v.isReplayingItsWayIn() || checkpoint.HasJustMoved(v.last.GetStanding()),
	})
	if up, down, _ := links.Shared(v.id); up.Limited || down.Limited {
		port := links.PortOf(v.id) + 1
		s.swarm.Peers[len(s.swarm.Peers)-1].Port = port
		s.swarm.Ports[port] = placement.Port{Up: min(boundless, up.Likely), Down: min(boundless, down.Likely)}
	}
	for _, address := range slices.Sorted(maps.Keys(v.landmarks)) {
		hash := fnv.New64()
		hash.Write([]byte(address))
		if !slices.Contains(s.landmarks, hash.Sum64()) {
			s.landmarks = append(s.landmarks, hash.Sum64())
		}
		s.samples = append(s.samples, latency.Sample{A: v.id, B: hash.Sum64(), RTT: time.Duration(v.landmarks[address]) * time.Microsecond})
	}
	for to, path := range links.Paths(v.id) {
		s.limits = append(s.limits, placement.Limit{From: v.id, To: to, Rate: path.Likely})
	}
	for other, roundTrip := range v.roundTrip {
		s.samples = append(s.samples, latency.Sample{A: v.id, B: other, RTT: roundTrip})
	}
}

// summon keeps the parties to a tie in its stage, or brings them back, and gives it a newcomer if there is one.
// Only their votes can end it.
func (s *Survey) summon(stage int, tie []*pb.Volunteer) {
	if len(tie) == 0 {
		return
	}
	stageOf, hasNewcomer := s.start.StageOf(), false
	for i, peer := range s.swarm.Peers {
		was, isPlaced := stageOf[peer.ID]
		if _, isHolder := s.swarm.Holders[peer.ID]; !isAmong(tie, peer.ID) && (isPlaced || isHolder || hasNewcomer) {
			continue
		}
		if s.swarm.Peers[i].JustMoved, hasNewcomer = true, hasNewcomer || !isPlaced; !isPlaced || was != stage {
			s.start = s.start.With(peer.ID, stage)
		}
	}
}

// addPipeline tells the planner what the microbatches cost. Speeds are relative to the mean of those timed.
func (s *Survey) addPipeline(settings *pb.Pipeline, present []*volunteer, begun bool) {
	var sumS, timed float64
	// An idle trainer speaks for one step, which cannot end while a stage has nobody. So it counts if just that is lacking.
	var atWork, busy int
	for _, v := range present {
		if !v.sitsOut.offWork {
			if atWork++; !v.last.GetShift().GetIdle() {
				busy++
			}
		}
	}
	needsIdlers := busy < s.work.Stages && atWork >= s.work.Stages
	for i, v := range present {
		peer := &s.swarm.Peers[i]
		if peer.MemoryBytes = float64(v.hello.GetStageMemoryBytes()); settings.GetMicrobatches() == 0 {
			continue
		}
		// A weight of 0 may only mean that the last step had no microbatch for it.
		peer.Contributes = (needsIdlers || !v.last.GetShift().GetIdle()) && !v.sitsOut.offWork
		if peer.Compute > 0 {
			sumS, timed = sumS+1/peer.Compute, timed+1
		}
	}
	if s.random = settings.GetRandomPlacement() && !begun; settings.GetRandomPlacement() {
		return // later replans see only the averaging, and so leave the stages as chance made them
	}
	s.work.Microbatches, s.work.ActivationBytes, s.work.ComputeS = int(settings.GetMicrobatches()), float64(settings.GetActivationBytes()), 1
	s.work.Ring, s.work.Overlap = settings.GetRing(), settings.GetOverlap()
	s.work.Coded = s.work.Noise > 0 // a guess, as the plan comes before the first parcel. A wrong one gives the ends a little to spare.
	if timed > 0 {
		s.work.ComputeS = sumS / timed
	}
	for i := range s.swarm.Peers {
		s.swarm.Peers[i].Compute *= s.work.ComputeS
	}
}

// Place works out the plan that the survey calls for.
func (s *Survey) Place() (err error) {
	ids := make([]uint64, len(s.swarm.Peers))
	for i, peer := range s.swarm.Peers {
		ids[i] = peer.ID
	}
	network := latency.Infer(ids, s.landmarks, s.samples)
	s.swarm.RTT = network.RTT
	for i := range s.swarm.Peers {
		s.swarm.Peers[i].Site = network.Site(i)
	}
	s.swarm.Path = placement.PathsOf(s.swarm.Peers, s.limits)
	s.placed, err = s.search()
	return err
}

// search returns the survey's plan, and notes the neighbours that it matches.
func (s *Survey) search() (placement.Plan, error) {
	if s.random {
		return placement.Random(s.swarm, s.work, 1)
	}
	plan, err := placement.Replan(s.start, s.swarm, s.work, 1)
	if err != nil || s.work.Microbatches == 0 {
		return plan, err
	}
	prediction, err := placement.Predict(plan, s.swarm, s.work)
	for _, stage := range prediction.Stages {
		s.matched = append(s.matched, stage.Neighbours...)
	}
	s.prediction, s.LeadsS = prediction, prediction.LeadsS
	return plan, err
}

func (c *Conductor) notePrediction(survey *Survey) {
	if c.matched, c.leadsS, c.spareIDs = survey.matched, survey.LeadsS, survey.prediction.Spares; survey.prediction.StepS > 0 && (survey.trial || c.hasBegun()) {
		c.log.Info("surveyed", "peers", len(survey.swarm.Peers), "moves", len(survey.placed.Moved(survey.previous)),
			"predicted_step", seconds(survey.prediction.StepS), "of_it_averaging", seconds(survey.prediction.AveragingS), "early", len(survey.LeadsS),
			"spares", len(c.spareIDs), "bottleneck", survey.prediction.Bottleneck)
	}
}

// noteSites keeps for each site the name that its peers had, so that what is known of its link outlasts any one of
// them. A site that is new, or has split off, is named after its first peer.
func (c *Conductor) noteSites(peers []placement.Peer) {
	type renaming struct{ site, name int }
	votes := map[renaming]int{}
	var renamings []renaming
	for _, peer := range peers {
		if v := c.volunteers[peer.ID]; v != nil && v.site >= 0 {
			votes[renaming{peer.Site, v.site}]++
			renamings = append(renamings, renaming{peer.Site, v.site})
		}
	}
	slices.SortStableFunc(renamings, func(a, b renaming) int { return votes[b] - votes[a] })
	for _, peer := range peers {
		renamings = append(renamings, renaming{peer.Site, int(peer.ID >> 33)})
	}
	names, taken := map[int]int{}, map[int]bool{}
	for _, r := range renamings {
		if _, named := names[r.site]; !named && !taken[r.name] {
			names[r.site], taken[r.name] = r.name, true
		}
	}
	for _, peer := range peers {
		if name, named := names[peer.Site]; c.volunteers[peer.ID] != nil {
			if !named {
				name = -1
			}
			c.place(c.volunteers[peer.ID], name)
		}
	}
}

// isReplayingItsWayIn reports whether a joiner has fetched results that a move would throw away.
func (v *volunteer) isReplayingItsWayIn() bool {
	at := v.last.GetStanding().GetTrainer()
	return v.pursuit.behind && at.GetStep() > 0 && at.Stage == v.pursuit.goal.GetStage()
}
