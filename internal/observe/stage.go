package observe

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A Stage is one stage at its open step.
type Stage struct {
	Step uint64 `json:"step"`
	// Phase is "empty", "idle", "measuring", "microbatches", "averaging", "repairing" or "committing".
	Phase    string  `json:"phase"`
	ElapsedS float64 `json:"elapsed_s"`
	Progress float64 `json:"progress"` // from 0 to 1
	Seats    int     `json:"seats"`
	Members  int     `json:"members"`
	Owners   int     `json:"owners"`
	Slowest  *Pace   `json:"slowest,omitempty"`
	// NeedsS is the time that each member's links need, longest first. In a large stage it is a sample.
	NeedsS    []float64  `json:"needs_s,omitempty"`
	Last      *Round     `json:"last,omitempty"`
	Precision *Precision `json:"precision,omitempty"`
	// Repairs are those of a pipeline's open steps.
	Repairs []Repair `json:"repairs,omitempty"`

	decided, holdsUp, isPiping bool
	awaits                     string
}

func (r *Record) stage(index int, glance *pb.Glance_Stage) Stage {
	links := newLinks(glance, r.glance.VectorBytes)
	stage := Stage{
		Step: glance.Step, Phase: "idle", Seats: len(slices.DeleteFunc(slices.Clone(glance.Seats), (*pb.Glance_Seat).GetGuest)), Members: len(links.seats), Owners: len(sharesOf(glance.Slices)),
		Slowest: links.slowest(), NeedsS: links.needsS(), Last: r.latest[index], Precision: r.precision(glance.Precision, links),
		decided: glance.Decided, holdsUp: glance.HoldsUp, awaits: glance.Awaits, Repairs: repairsOf(glance.Repairs),
	}
	switch {
	case glance.ElapsedMs != nil:
		stage.Phase, stage.ElapsedS, stage.Progress = "averaging", inSeconds(*glance.ElapsedMs), links.progress()
		if glance.Attempt > 1 {
			stage.Phase = "repairing"
		}
	case glance.PipingMs != nil:
		stage.isPiping = true
		pipeline := controls.PipelineAt(r.settings, func(uint64) *pb.Plan { return r.lastPlan }, r.counted, r.counted.GetStep()+1)
		done := float64(r.glance.MicrobatchesDone) / max(1, float64(pipeline.GetMicrobatches()))
		stage.Phase, stage.ElapsedS, stage.Progress = "microbatches", inSeconds(*glance.PipingMs), rounded(min(1, done))
	case glance.Rehearsing:
		stage.Phase = "measuring"
	case len(glance.Seats) == 0:
		stage.Phase = "empty"
	}
	switch isUnderWay := glance.ElapsedMs != nil || glance.PipingMs != nil; {
	case isUnderWay && glance.Decided:
		stage.Phase = "committing"
	case isUnderWay && len(stage.Repairs) > 0:
		stage.Phase = "repairing"
	}
	return stage
}
