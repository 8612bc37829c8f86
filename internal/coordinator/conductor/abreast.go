package conductor

import (
	"log/slog"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/bandwidth/estimator"
	"github.com/commonweal/swarmweave/internal/checkpoint/registrar"
	"github.com/commonweal/swarmweave/internal/coordinator/churn"
	"github.com/commonweal/swarmweave/internal/coordinator/keepers"
	"github.com/commonweal/swarmweave/internal/coordinator/plans"
	"github.com/commonweal/swarmweave/internal/coordinator/probation"
	"github.com/commonweal/swarmweave/internal/coordinator/rest"
	"github.com/commonweal/swarmweave/internal/coordinator/survey"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A stage's work touches only that stage and the volunteers that it seats, and reads what no stage's work changes.
// So stages can be worked on side by side, which is what lets one conductor serve thousands.

// commons are what the stages of a run share. They lead to none of the conductor's entries.
// A stage changes only what is in shared, and what is kept for it or for its volunteers.
type commons struct {
	settings *pb.Settings
	layout   vector.Layout
	epoch    uint64
	log      *slog.Logger
	// chunkValues is in float32 values, unlike the layout's.
	chunkValues int
	largeStage  int
	unsentBytes float64
	extras      []quantize.Span       // by stage
	recalled    map[uint64]*pb.Intake // by step

	estimator *estimator.Estimator
	registrar *registrar.Registrar
	archives  *keepers.Archives
	// hadArchive says that one worked when the registrar last had a view, by which it lets leavers go.
	hadArchive bool
	plans      *plans.Book
	surveyor   *survey.Surveyor
	allChurn   churn.Tally // as of the last tick
	ending     rest.Ending

	stages      []*stage
	volunteers  map[uint64]*volunteer
	revoked     map[uint64]bool
	suspensions map[uint64]string            // why, by ID
	conducts    map[uint64]probation.Conduct // of those that it has forgotten, or has yet to meet
	controls    *pb.Controls                 // the organiser's latest, which the next plan is to have
	polls       map[uint64]Poll              // see AwaitSettings

	begun        bool      // hasBegun, as the stages last saw it
	bornAt       time.Time // put off by its pauses
	tickedAt     time.Time
	introducedAt time.Time // when a peer with a seat last said hello
	shared       shared
	turns
	piping
}

// shared is all that stages may change besides.
type shared struct {
	mu         sync.Mutex
	out        Output
	serial     uint64
	rehearsals int // in seats
}

// inStages does the same work in some stages. Those that share a volunteer with another take turns.
func (c *Conductor) inStages(stages []*stage, work func(*stage)) {
	c.begun = c.hasBegun()
	var abreast []*stage
	for _, s := range stages {
		if c.abreast == nil || s.entangled || len(stages) == 1 {
			work(s)
		} else {
			abreast = append(abreast, s)
		}
	}
	if len(abreast) > 0 {
		c.abreast(len(abreast), func(i int) { work(abreast[i]) })
	}
}

// share changes what all stages have in common.
func (c *commons) share(change func(*shared)) {
	c.shared.mu.Lock()
	defer c.shared.mu.Unlock()
	change(&c.shared)
}
