package survey

import (
	"cmp"
	"hash/fnv"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/assert"
	"github.com/commonweal/swarmweave/internal/bandwidth/estimator"
	"github.com/commonweal/swarmweave/internal/bandwidth/latency"
	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/placement"
)

// Even a gigabit line needs 8 s for so many bytes of states, and after 5 s a step that waits for the archive may be skipped.
const slowCopyBytes = 1e9

// A Survey is the swarm at one moment, as the planner needs it. It shares nothing with its inputs,
// so Place, which is slow, can run beside the conductor. A surveyor's are placed one at a time.
type Survey struct {
	// Present are the peers to describe.
	Present []uint64

	missing   []uint64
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
	searched  *lastSearch // the surveyor's, which only Place uses
	takenAt   time.Time
	// takesBackAt is the first step of the moves that start is without, or 0.
	takesBackAt uint64

	// These are what Place has found. Only a pipeline has a prediction.
	Placed placement.Plan
	placement.Prediction
}

// A Swarm is what is known of the peers that are present.
type Swarm struct {
	Peers    []Peer
	Resting  []uint64             // those whom the newest plan idles, and nobody has woken
	Links    *estimator.Estimator // it is only read
	Holders  map[uint64]int       // as in placement.Swarm
	Needs    []placement.Need
	Work     placement.Work // without the microbatches
	Pipeline *pb.Pipeline
	// CountsOnArchive says that one keeps the states, though it may be away.
	CountsOnArchive bool
}

// Describe fills in a survey that has just begun.
func (s *Surveyor) Describe(now time.Time, survey *Survey, run Run, swarm Swarm) {
	assert.That(len(swarm.Peers) == len(survey.Present), "all who are present are described")
	survey.work, survey.previous = swarm.Work, plans.Placement(run.Plans.Newest())
	survey.searched, survey.takenAt = &s.searched, now
	survey.priceMoves(swarm.Peers)
	survey.work.NobodyRests = !swarm.CountsOnArchive && slices.ContainsFunc(swarm.Peers, Peer.hasState)
	survey.work.NeedsThrees = swarm.CountsOnArchive && run.Stages[0].Last == nil && survey.work.StateBytes*float64(len(run.Stages)) > slowCopyBytes
	survey.previous.Idled = swarm.Resting
	survey.start, survey.swarm = survey.previous, placement.Swarm{Holders: swarm.Holders, Needs: swarm.Needs, Ports: map[int]placement.Port{}}
	for _, p := range swarm.Peers {
		form := s.forms[p.ID]
		survey.add(p, p.placed(form.steadied(now, p.figures(swarm.Links)), swarm.Links, run), swarm.Links)
		s.forms[p.ID], s.landmarks[p.ID] = form, len(p.Landmarks)
	}
	for _, stage := range run.Stages {
		survey.swarm.Steps = append(survey.swarm.Steps, stage.Step)
	}
	if survey.swarm.HasLaggard() {
		survey.addLags(run, swarm)
	}
	survey.addPipeline(swarm.Pipeline, swarm.Peers, run.Begun)
	if survey.work.Microbatches > 0 && run.Begun && s.followWorkers(now, survey, run.Plans) {
		survey.takeBackMoves(run)
	}
	for i, stage := range run.Stages {
		survey.summon(i, stage.Last.GetTie())
	}
}

// priceMoves says what one costs. A state's size is known only some steps into the run, and the first weights lack the optimizer's
// part. Those may have to be fetched too, but the plans from rehearsals come only seconds apart.
func (s *Survey) priceMoves(peers []Peer) {
	const usualVectors = 3 // the weights, and Adam's two moments
	s.work.MovesAreFree = s.trial
	hasSaved := func(p Peer) bool { return len(p.Report.GetStanding().GetSaves()) > 0 && p.Report.Step > 2 }
	isUnknown := s.work.StateBytes == 0 || !slices.ContainsFunc(peers, hasSaved)
	if isUnknown && slices.ContainsFunc(peers, Peer.hasState) {
		s.work.StateBytes = max(s.work.StateBytes, usualVectors*s.work.VectorBytes)
	}
}

// add takes a peer, with what it has shown of the network.
func (s *Survey) add(p Peer, placed placement.Peer, links *estimator.Estimator) {
	const boundless = 1e15
	placed.Missing = slices.Contains(s.missing, p.ID)
	if up, down, _ := links.Shared(p.ID); up.Limited || down.Limited {
		placed.Port = links.PortOf(p.ID) + 1
		s.swarm.Ports[placed.Port] = placement.Port{Up: min(boundless, up.Likely), Down: min(boundless, down.Likely)}
	}
	s.swarm.Peers = append(s.swarm.Peers, placed)
	for _, address := range slices.Sorted(maps.Keys(p.Landmarks)) {
		hash := fnv.New64()
		hash.Write([]byte(address))
		if !slices.Contains(s.landmarks, hash.Sum64()) {
			s.landmarks = append(s.landmarks, hash.Sum64())
		}
		s.samples = append(s.samples, latency.Sample{A: p.ID, B: hash.Sum64(), RTT: time.Duration(p.Landmarks[address]) * time.Microsecond})
	}
	for to, path := range links.Paths(p.ID) {
		s.limits = append(s.limits, placement.Limit{From: p.ID, To: to, Rate: path.Likely})
	}
	for other, roundTrip := range p.RoundTrips {
		s.samples = append(s.samples, latency.Sample{A: p.ID, B: other, RTT: roundTrip})
	}
}

// addLags tells the planner who could sit in which lagging stage. A peer that waits for one after all is placed anew.
// The only owner stays in one, as it can be no guest of a stage that seats it.
func (s *Survey) addLags(run Run, swarm Swarm) {
	known := run.Plans.Whereabouts()
	owners := slices.DeleteFunc(slices.Clone(swarm.Peers), func(p Peer) bool { return !p.Reachable || !p.Aggregates || p.Silent })
	for i, p := range swarm.Peers {
		peer, home := &s.swarm.Peers[i], run.Plans.StageOf(p.ID)
		peer.Dispensable = !p.hasState() || swarm.CountsOnArchive
		if home >= 0 {
			isOnlyOwner := len(owners) == 1 && owners[0].ID == p.ID
			if isOnlyOwner && p.Stage >= 0 && placement.IsFarBehind(run.Stages[p.Stage].Step, run.Stages[home].Step) {
				s.start = s.start.With(p.ID, p.Stage)
			}
			if p.Stage >= 0 || run.Stages[home].Skipping || run.Plans.SeatsSoon(run.Stages[home].Front, p.ID) {
				continue
			}
			s.start = s.start.Without(p.ID)
		}
		for index, stage := range run.Stages {
			if home >= 0 || !known.MaySit(stage.Front, p.ID, p.Report.GetStep()) {
				peer.Beyond = append(peer.Beyond, index)
			}
		}
	}
}

// addPipeline tells the planner what the microbatches cost. Speeds are relative to the mean of those timed.
func (s *Survey) addPipeline(settings *pb.Pipeline, peers []Peer, begun bool) {
	computeS := 1.0
	if settings.GetMicrobatches() > 0 {
		s.findWorkers(peers)
		computeS = cmp.Or(s.meanComputeS(), computeS)
	}
	if settings.GetRandomPlacement() {
		s.random = !begun
		return // later replans see only the averaging, and so leave the stages as chance made them
	}
	s.work.Microbatches, s.work.ActivationBytes, s.work.ComputeS = int(settings.GetMicrobatches()), float64(settings.GetActivationBytes()), computeS
	s.work.Ring, s.work.Overlap = settings.GetRing(), settings.GetOverlap()
	s.work.Coded = s.work.Noise > 0 // a guess, as the plan comes before the first parcel. A wrong one gives the ends a little to spare.
	for i := range s.swarm.Peers {
		s.swarm.Peers[i].Compute *= computeS
	}
}

// findWorkers goes by what the trainers say. A weight of 0 may only mean that the last step had no microbatch for one.
func (s *Survey) findWorkers(peers []Peer) {
	atWork := slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return p.OffWork })
	// An idle trainer speaks for one step, which cannot end while a stage has nobody. So it counts if just that is lacking.
	needsIdlers := len(atWork) >= s.work.Stages && len(slices.DeleteFunc(atWork, Peer.isIdle)) < s.work.Stages
	for i, p := range peers {
		s.swarm.Peers[i].Contributes = (needsIdlers || !p.isIdle()) && !p.OffWork && !slices.Contains(s.missing, p.ID)
	}
}

// meanComputeS is 0 if no peer has been timed.
func (s *Survey) meanComputeS() float64 {
	var sumS, timed float64
	for _, peer := range s.swarm.Peers {
		if peer.Compute > 0 {
			sumS, timed = sumS+1/peer.Compute, timed+1
		}
	}
	return sumS / max(1, timed)
}

// changesNothing overlooks who has come or gone, unless that is what the survey was for.
func (s *Survey) changesNothing() bool {
	before, after := s.previous.StageOf(), s.Placed.StageOf()
	overlooked := func(id uint64) bool {
		_, was := before[id]
		_, is := after[id]
		return was != is && !s.tidies
	}
	return s.Placed.Except(overlooked).Equal(s.previous.Except(overlooked))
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
		isParty := slices.ContainsFunc(tie, func(party *pb.Volunteer) bool { return party.Id == peer.ID })
		_, isHolder := s.swarm.Holders[peer.ID]
		isFirstNewcomer := !isPlaced && !isHolder && !hasNewcomer
		if !isParty && !isFirstNewcomer {
			continue
		}
		s.swarm.Peers[i].JustMoved, hasNewcomer = true, hasNewcomer || !isPlaced
		if !isPlaced || was != stage {
			s.start = s.start.With(peer.ID, stage)
		}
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
	s.Placed, err = s.search()
	return err
}

// search returns the survey's plan, and notes its prediction.
func (s *Survey) search() (placement.Plan, error) {
	if s.random {
		return placement.Random(s.swarm, s.work, 1)
	}
	plan, err := s.replan()
	if err != nil || s.work.Microbatches == 0 {
		return plan, err
	}
	s.Prediction, err = placement.Predict(plan, s.swarm, s.work)
	return plan, err
}

// MendOnly replaces what has been placed by a plan with no other moves than the stages' needs call for. Any that the newest has are kept.
func (s *Survey) MendOnly(plan, newest placement.Plan) {
	var err error
	s.Placed, err = placement.Mend(plan, newest, s.swarm, s.work)
	assert.That(err == nil, "a swarm that has been placed can be mended")
}

// Log tells what a pipeline's step should take, once that rests on measurements.
func (s *Survey) Log(log *slog.Logger, begun bool) {
	seconds := func(s float64) time.Duration { return time.Duration(min(s, 1e6) * float64(time.Second)) }
	if s.StepS > 0 && (s.trial || begun) {
		log.Info("surveyed", "peers", len(s.Present), "moves", len(s.Placed.Moved(s.previous)), "predicted_step", seconds(s.StepS),
			"of_it_averaging", seconds(s.AveragingS), "spares", len(s.Spares), "bottleneck", s.Bottleneck)
	}
}
