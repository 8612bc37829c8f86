package check

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// A Report is the verdict on a run, and its score.
type Report struct {
	Scenario   string      `json:"scenario"`
	Seed       uint64      `json:"seed"`
	Violations []Violation `json:"violations"`
	// Overloaded says that an emulator fell behind: the promises are still checked, but times mean nothing.
	Overloaded bool        `json:"overloaded"`
	Summary    Summary     `json:"summary"`
	Rounds     []Round     `json:"rounds"`
	Steps      []Step      `json:"steps,omitempty"`
	Costs      []Cost      `json:"costs,omitempty"`
	Pace       *Pace       `json:"pace,omitempty"`
	Household  []Household `json:"household,omitempty"`
	// Job is nil unless the run is the real job.
	*Job
	Links   []Link   `json:"links,omitempty"`
	Joiners []Joiner `json:"joiners,omitempty"`
	// ArchiveBehind has, for each step, how many the archive lacked as it ended.
	ArchiveBehind []uint64     `json:"archive_behind,omitempty"`
	Checkpoints   []Checkpoint `json:"checkpoints,omitempty"`
	Ejected       []Ejection   `json:"ejected"`
	Misbehaved    []Misconduct `json:"misbehaved,omitempty"`
	// MissedFaults found nobody.
	MissedFaults []scenario.Fault `json:"missed_faults,omitempty"`
}

// A Household is how one competing flow fared.
type Household struct {
	Peer       string              `json:"peer"`
	Round      int                 `json:"round"`
	Direction  scenario.Direction  `json:"direction"`
	Congestion scenario.Congestion `json:"congestion"`
	// Share is the flow's part of the link during the ContestedS in which the peer moved vectors the same way.
	Share      Figure `json:"share"`
	ContestedS Figure `json:"contested_s"`
}

// A Round is the score of one step in one stage.
type Round struct {
	Round     uint64   `json:"round"`
	Stage     int      `json:"stage"`
	Committed bool     `json:"committed"`
	Aborted   string   `json:"aborted,omitempty"`
	Plan      uint64   `json:"plan"`
	Attempts  int      `json:"attempts"`
	Eligible  int      `json:"eligible"`
	Members   []string `json:"members"`
	// Omitted are the eligible peers that the receipt leaves out. Dropped has the system's own reasons.
	Omitted []string          `json:"omitted"`
	Dropped map[string]string `json:"dropped"`
	// Idled are the members that the plan gave no microbatches, and that handed in weight 0.
	Idled []string `json:"idled"`
	// Shares are how much of a vector each owner had in the first attempt. They sum to 1 for each group.
	Shares       map[string]float64 `json:"shares"`
	SentMB       map[string]float64 `json:"sent_mb"`
	WaitS        Figure             `json:"wait_s"`
	ForecastS    Figure             `json:"forecast_s"`
	DecidedS     Figure             `json:"decided_s"`
	FloorS       Figure             `json:"floor_s"`
	Ratio        Figure             `json:"ratio"`
	StepS        Figure             `json:"step_s"`
	Microbatches int                `json:"microbatches"`
	// Precision is nil without a target.
	*Precision
	// Contested says that a flow competed with an eligible peer.
	Contested bool `json:"contested,omitempty"`
}

// A Step is the score of one whole step of a pipeline.
type Step struct {
	Round uint64 `json:"round"`
	Plan  uint64 `json:"plan"`
	// StepS is the slowest stage's, or in the real job the time since the last step's end. PipelineS is the part of it before every stage has a hand-in.
	StepS     Figure `json:"step_s"`
	PipelineS Figure `json:"pipeline_s"`
	// Ratio is StepS over the sum of the two floors, which are those of the peers that ran when the step began.
	PipelineFloorS  Figure `json:"pipeline_floor_s"`
	AveragingFloorS Figure `json:"averaging_floor_s"`
	Ratio           Figure `json:"ratio"`
	// PredictedS is what the planner's model gives for the plan in force, on the scenario's true links.
	PredictedS Figure `json:"predicted_s"`
	// FreshS is the step that it predicts for a new plan of all the peers that ran, without their faults.
	FreshS Figure `json:"fresh_s"`
	// Microbatches is the fewest that any stage committed, and Lost the rest.
	Microbatches     int    `json:"microbatches"`
	Lost             int    `json:"lost"`
	MicrobatchesPerS Figure `json:"microbatches_per_s"`
	// Working is the share of the running peers that finished a microbatch. Computing is the share of the step that they spent on passes.
	Working   Figure `json:"working"`
	Computing Figure `json:"computing"`
	// ActivationError and BackError are the worst of any microbatch. Spoilt says why the real job's StepS is infinite.
	ActivationError float64 `json:"activation_error"`
	BackError       float64 `json:"back_error"`
	Spoilt          string  `json:"spoilt,omitempty"`
	Time            Phases  `json:"time"`
}

// A Summary has the figures of a whole run, with and without the rounds in which it settles.
type Summary struct {
	All        Spreads `json:"all"`
	FromRound3 Spreads `json:"from_round_3"`
	// Contested sums up the contested rounds among those from round 3 on.
	Contested Spreads   `json:"contested,omitzero"`
	Machines  []Machine `json:"machines"`
	// PlanChanges shows that the fourth promise was put to the test.
	PlanChanges PlanChanges `json:"plan_changes"`
}

// PlanChanges counts the rounds that began under a new plan, and the faults that met them.
type PlanChanges struct {
	Rounds int `json:"rounds"`
	// PeersPaused slept while such a round began. CoordinatorsLost were struck after its plan was stored, and before that.
	PeersPaused      int `json:"peers_paused"`
	CoordinatorsLost int `json:"coordinators_lost"`
}

// Spreads sum up a number of stage-rounds.
type Spreads struct {
	Rounds int    `json:"rounds"`
	WaitS  Spread `json:"wait_s"`
	Ratio  Spread `json:"ratio"`
}

// A Spread sums up one figure.
type Spread struct {
	Median Figure `json:"median"`
	P99    Figure `json:"p99"`
	Worst  Figure `json:"worst"`
}

// A Machine is one that ran the lab, and how hard it worked.
type Machine struct {
	Name           string  `json:"name"`
	Cores          int     `json:"cores"`
	MeanCPUPercent float64 `json:"mean_cpu_percent"`
	PeakCPUPercent float64 `json:"peak_cpu_percent"`
	StolenPercent  float64 `json:"stolen_percent,omitempty"`
	Packets        uint64  `json:"packets"`
	LatePackets    uint64  `json:"late_packets"`
}

// Err is nil only if no promise was broken, every round committed, and no fault missed.
func (r *Report) Err() error {
	var errs []error
	if n := len(r.Violations); n > 0 {
		errs = append(errs, fmt.Errorf("%d violations, all listed in %s; the first: %s", n, ReportName, r.Violations[0]))
	}
	for _, f := range r.MissedFaults {
		errs = append(errs, fmt.Errorf("the fault %s of round %d found nobody for %q, so the run was easier than its scenario; choose another who", f.Do, f.Round, f.Who))
	}
	open := 0
	for _, round := range r.Rounds {
		if !round.Committed {
			open++
		}
	}
	if open > 0 {
		errs = append(errs, fmt.Errorf("%d of %d rounds did not commit; see the logs", open, len(r.Rounds)))
	}
	return errors.Join(errs...)
}

// A Figure is a number that may be infinite, which JSON writes as null.
type Figure float64

func (f Figure) finite() bool { return !math.IsInf(float64(f), 0) && !math.IsNaN(float64(f)) }

func (f Figure) String() string {
	if !f.finite() {
		return "-"
	}
	return fmt.Sprintf("%.2f", float64(f))
}

// MarshalJSON keeps four decimals.
func (f Figure) MarshalJSON() ([]byte, error) {
	if !f.finite() {
		return []byte("null"), nil
	}
	return strconv.AppendFloat(nil, float64(f), 'f', 4, 64), nil
}

// UnmarshalJSON reads null as infinite.
func (f *Figure) UnmarshalJSON(text []byte) error {
	*f = Figure(never)
	return json.Unmarshal(text, (*float64)(f))
}
