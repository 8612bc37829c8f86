// Package observe keeps a bounded record of a run for people to look at, and says what it means: whether the run is
// healthy, and who or what sets its pace. It is pure. It is fed the conductor's glances and the ledger's
// receipts and plans, and nothing in the protocol depends on it.
package observe

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// What a record keeps. With the peers that are present, these bound its memory.
const (
	mostRounds   = 400    // of all stages together
	mostLanes    = 32_000 // of all timelines together
	mostPlans    = 64
	mostNotes    = 40
	mostDeparted = 1000

	// backfillSteps is how far back a record that has missed steps reads the ledger.
	backfillSteps = 24
)

// A Record is not safe for concurrent use, and what it returns is good only until it is next fed.
type Record struct {
	settings *pb.Settings
	glance   *pb.Glance // the latest; nil until there is one
	seenAt   time.Time
	activeAt time.Time // when a round or a microbatch was last under way
	haltedAt time.Time // when an edition was last called for
	// isFinished outlasts the conductor that saw the trainers end.
	isFinished bool

	rounds    []*Round    // in the order in which their receipts came
	latest    []*Round    // by stage; nil until it has one
	guards    []*pb.Guard // by stage, of its last receipt
	timelines map[turn]*Timeline
	peers     map[uint64]*Peer
	plans     []Plan
	lastPlan  *pb.Plan
	counted   *pb.Receipt // as much of the last as a step's size follows from
	notes     []Note
	traffic   traffic
	totals    Totals
	// firstOpen is, by stage, the step that was open at the first glance. Earlier ones are shown, but not counted again.
	firstOpen []uint64

	samples        float64
	lossCurve      []Loss
	whole          wholeRun
	speeds         []Speed
	trend          trend
	contributions  []Contribution
	contributionOf map[string]int // by ID
}

// A turn is one step of one stage.
type turn struct {
	stage int
	step  uint64
}

// Totals count the steps that have ended since a record began, though it may have forgotten the details.
type Totals struct {
	Committed int `json:"committed"`
	Aborted   int `json:"aborted"`
	Repaired  int `json:"repaired"`
	// Drops are by reason. A peer that stays out for one reason counts once.
	Drops map[string]int `json:"drops"`
	// In a pipeline: Causes counts the aborted steps, and Faults the peers whose microbatches others took over.
	Causes map[string]int `json:"causes,omitempty"`
	Faults map[string]int `json:"faults,omitempty"`
}

func (t *Totals) count(round *Round) {
	for _, repair := range round.Repairs {
		t.Faults[repair.Fault]++
	}
	if round.Cause != "" && round.Stage == 0 {
		t.Causes[round.Cause]++
	}
	if round.Aborted != "" {
		t.Aborted++
		return
	}
	t.Committed++
	if round.Attempts > 1 || len(round.Repairs) > 0 {
		t.Repaired++
	}
}

// A Note is something that went wrong.
type Note struct {
	AtMs  int64  `json:"at_ms,omitempty"`
	Stage int    `json:"stage"`
	Step  uint64 `json:"step"`
	Who
	Text string `json:"text"`
}

// New returns an empty record.
func New(settings *pb.Settings) *Record {
	return &Record{
		settings: settings, latest: make([]*Round, settings.Stages), timelines: map[turn]*Timeline{},
		guards: make([]*pb.Guard, settings.Stages), peers: map[uint64]*Peer{}, totals: Totals{Drops: map[string]int{}, Causes: map[string]int{}, Faults: map[string]int{}},
		firstOpen: make([]uint64, settings.Stages),
	}
}

// Every is how often to glance at a swarm. It grows with the swarm, so that watching costs the same at any size.
func Every(last *pb.Glance) time.Duration {
	const least, perPeer = 250 * time.Millisecond, 750 * time.Microsecond
	peers := len(last.GetWaiting())
	for _, stage := range last.GetStages() {
		peers += len(stage.Seats)
	}
	return max(least, time.Duration(peers)*perPeer)
}

// See takes a glance, unless it has a newer one. It never changes the glance.
func (r *Record) See(now time.Time, glance *pb.Glance) {
	if old := r.glance; len(glance.Stages) != len(r.latest) || glance.Epoch < old.GetEpoch() ||
		(glance.Epoch == old.GetEpoch() && glance.AgeMs <= old.GetAgeMs()) {
		return
	}
	isFirst := r.glance == nil
	r.isFinished = glance.Finished || r.isFinished && glance.Stages[0].Step == r.glance.Stages[0].Step
	r.glance, r.seenAt = glance, now
	for index, stage := range glance.Stages {
		if isFirst {
			r.firstOpen[index] = stage.Step
		}
		if stage.ElapsedMs != nil || stage.PipingMs != nil {
			r.activeAt = now
		}
		if at := (turn{index, stage.Step}); len(stage.Seats) > 0 && stage.Step > r.lastStep(index) {
			if r.timelines[at] == nil {
				r.timelines[at] = &Timeline{Round: Round{Stage: index, Step: stage.Step}}
			}
			r.timelines[at].see(glance, stage)
		}
	}
	r.seePeers(now)
	r.seeTraffic(now)
	r.forgetTimelines()
}

// push appends to a list that keeps only its newest items.
func push[T any](list []T, item T, most int) []T {
	if len(list) >= most {
		list = slices.Delete(list, 0, len(list)-most+1)
	}
	return append(list, item)
}
