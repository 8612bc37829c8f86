package controls

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/coreos/go-semver/semver"

	"github.com/commonweal/swarmweave/internal/pb"
)

// The microbatches and the precision only shape a step's result, which its receipt names. So a replay needs neither.

// The limits of a run's settings.
const (
	MostMicrobatches = 1_000_000
	LeastNoise       = 0.001
)

func (c Change) checkSettings() error {
	switch {
	case c.Edition != nil && c.BackTo != nil:
		return errors.New("--recipe-from makes a new edition, and --edition goes back to an old one: give one of them")
	case c.Microbatches != nil && (*c.Microbatches < 1 || *c.Microbatches > MostMicrobatches):
		return errors.New("--microbatches must be from 1 to a million")
	case c.Noise != nil && c.Target != nil:
		return errors.New("--noise and --target both choose the precision: give one of them")
	case c.Noise != nil && !(*c.Noise >= LeastNoise && *c.Noise <= 1):
		return errors.New("--noise must be a share from 0.001 to 1, such as 0.05")
	case c.Target != nil && c.Target.Milliseconds() < 1:
		return errors.New("--target must be 1ms or more")
	case c.LeastVersion != nil && parseVersion(*c.LeastVersion) == nil:
		return fmt.Errorf("--least-version is %.40q: give three numbers, such as 1.4.0. 0.0.0 lets all in", *c.LeastVersion)
	}
	return nil
}

// Fit says why a run with these settings and controls cannot take a change that has passed its Check.
func (c Change) Fit(run *pb.Settings, old *pb.Controls) error {
	switch isLossy := run.TargetMs > 0 || run.Noise > 0; {
	case c.Microbatches != nil && run.Pipeline.GetMicrobatches() == 0:
		return errors.New("this run was created without --microbatches, so its trainers choose their own batches")
	case (c.Noise != nil || c.Target != nil) && !isLossy:
		return errors.New("this run was created with neither --noise nor --target, so its vectors are not laid out for coding: that takes a new run")
	case c.Target != nil && *c.Target > *cmp.Or(c.Deadline, new(Deadline(run, &pb.Plan{Controls: old}))):
		return errors.New("--target must not be longer than the deadline")
	}
	return cmp.Or(c.fitTerms(run), c.fitEdition(old))
}

func (c Change) changeSettings(next *pb.Controls) {
	if c.Microbatches != nil {
		next.Microbatches = *c.Microbatches
	}
	if c.Target != nil {
		next.TargetMs, next.Noise = uint32(c.Target.Milliseconds()), 0
	}
	if c.Noise != nil {
		next.TargetMs, next.Noise = 0, *c.Noise
	}
	if c.Terms != nil {
		next.Terms = *c.Terms
	}
	if c.LeastVersion != nil {
		next.LeastVersion = parseVersion(*c.LeastVersion).String()
	}
}

// Pipeline is that of the steps under a plan once its batch has grown, or nil.
func Pipeline(run *pb.Settings, plan *pb.Plan) *pb.Pipeline {
	count := plan.GetControls().GetMicrobatches()
	if count == 0 {
		return run.GetPipeline()
	}
	pipeline := pb.ShallowCopy(run.Pipeline)
	pipeline.Microbatches, pipeline.Surplus, pipeline.Growth = count, plan.Surplus, nil
	return pipeline
}

// byNumber is PipelineAt as protocol 10 has it, in which all the steps before one count.
func byNumber(run *pb.Settings, plan *pb.Plan, step uint64) *pb.Pipeline {
	grown := Pipeline(run, plan)
	if len(grown.GetGrowth()) == 0 {
		return grown
	}
	pipeline := pb.ShallowCopy(grown)
	var steps, microbatches uint64 // of the phases that are over
	for _, phase := range grown.Growth {
		if step <= phase.LastStep {
			pipeline.Microbatches = phase.Microbatches
			break
		}
		steps, microbatches = phase.LastStep, microbatches+(phase.LastStep-steps)*uint64(phase.Microbatches)
	}
	pipeline.Surplus, pipeline.Growth = int64(microbatches-steps*uint64(pipeline.Microbatches)), nil
	return pipeline
}

// CheckGrowth refuses phases that are out of order, or in which the batch does not grow.
func CheckGrowth(pipeline *pb.Pipeline) error {
	const mostPhases, mostSteps = 256, 1 << 40
	var last *pb.Pipeline_Phase
	for i, phase := range pipeline.GetGrowth() {
		isRising := phase.LastStep > last.GetLastStep() && phase.Microbatches > last.GetMicrobatches()
		last = phase
		if !isRising || phase.Microbatches >= pipeline.Microbatches || phase.LastStep > mostSteps || i >= mostPhases {
			return errors.New("--growth takes up to 256 pairs such as 100:8,300:16, in which both numbers rise from 1 up, and the second stays below --microbatches")
		}
	}
	return nil
}

// MicrobatchesBefore counts those of all steps before one, given that step's pipeline.
func MicrobatchesBefore(pipeline *pb.Pipeline, step uint64) uint64 {
	return uint64(pipeline.GetSurplus()) + (step-1)*uint64(pipeline.GetMicrobatches())
}

// Surplus is that of a plan, given the one before, which may be nil. It counts until the run has an intake.
func Surplus(run *pb.Settings, last, next *pb.Plan) int64 {
	had := MicrobatchesBefore(byNumber(run, last, next.FirstStep), next.FirstStep)
	return int64(had - (next.FirstStep-1)*uint64(Pipeline(run, next).GetMicrobatches()))
}

type precision interface {
	GetTargetMs() uint32
	GetNoise() float64
}

func precisionOf(run *pb.Settings, plan *pb.Plan) precision {
	if set := plan.GetControls(); set.GetTargetMs() > 0 || set.GetNoise() > 0 {
		return set
	}
	return run
}

// TargetS is that of the steps under a plan, or 0.
func TargetS(run *pb.Settings, plan *pb.Plan) float64 {
	return float64(precisionOf(run, plan).GetTargetMs()) / 1000
}

// Noise is the bound for the steps under a plan, or 0.
func Noise(run *pb.Settings, plan *pb.Plan) float64 { return precisionOf(run, plan).GetNoise() }

// CheckVersion refuses a release that is older than the controls allow.
func CheckVersion(controls *pb.Controls, version string) error {
	least := parseVersion(controls.GetLeastVersion())
	if least == nil || !cmp.Or(parseVersion(version), &semver.Version{}).LessThan(*least) {
		return nil
	}
	return fmt.Errorf("this is swarmweave %s, and the organiser asks for %s or newer: install that, and start again with the same folder", version, least)
}

func parseVersion(text string) *semver.Version {
	const longest = 64
	version, err := semver.NewVersion(strings.TrimPrefix(strings.TrimSpace(text), "v"))
	if err != nil || len(text) > longest {
		return nil
	}
	return version
}
