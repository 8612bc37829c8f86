package observe

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/checkpoint/registrar"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// An Archive says how much of the run would outlast all its volunteers. Of several archives it describes the best, and lists the rest.
type Archive struct {
	// Running says that one answers, and Whole that it has a copy of every stage.
	Running bool `json:"running"`
	Whole   bool `json:"whole"`
	// Computes says that it runs the training script.
	Computes bool `json:"computes"`
	// Step is the last that it has of the hindmost stage. The stage that lacks most lacks StepsBehind, for AgeS now.
	Step        uint64  `json:"step"`
	StepsBehind uint64  `json:"steps_behind"`
	AgeS        float64 `json:"age_s"`
	// ExportStep is that of its newest model which it does not doubt, if there is one.
	ExportStep *uint64 `json:"export_step,omitempty"`
	// ExportedUpTo is the last step after which the run still had that model: any between have aborted, or been given up.
	ExportedUpTo uint64 `json:"exported_up_to,omitempty"`
	// Spans are the first and last steps of each stretch whose states it can make, by stage.
	Spans map[uint32][][2]uint64 `json:"spans,omitempty"`
	// Text says all that in a sentence. Warning is empty unless the organiser should act.
	Text    string     `json:"text"`
	Warning string     `json:"warning,omitempty"`
	ID      string     `json:"id,omitempty"`
	Others  []*Archive `json:"others,omitempty"`
}

// archive is nil in a run that has nothing to archive.
func (r *Record) archive(now time.Time) *Archive {
	glance := r.glance.GetArchive()
	if glance == nil {
		return nil
	}
	var all []*Archive
	for _, archive := range glance.Archives {
		all = append(all, r.describeArchive(now, archive))
	}
	if len(all) == 0 {
		return &Archive{
			Text:    "No archive answers.",
			Warning: "The run has no archive, so its weights are only on the volunteers' disks: start one with `swarmweave archive`.",
		}
	}
	warnings := func(a *Archive) int { return min(1, len(a.Warning)) }
	slices.SortStableFunc(all, func(a, b *Archive) int {
		return cmp.Or(cmp.Compare(warnings(a), warnings(b)), cmp.Compare(a.StepsBehind, b.StepsBehind))
	})
	var texts, concerns []string
	for _, a := range all {
		if texts = append(texts, r.ofArchive(a.ID, a.Text)); a.Warning != "" {
			concerns = append(concerns, r.ofArchive(a.ID, a.Warning))
		}
	}
	best := all[0]
	best.Text, best.Warning, best.Others = strings.Join(texts, " "), strings.Join(concerns, " "), all[1:]
	return best
}

// ofArchive says which one is meant, if there are several.
func (r *Record) ofArchive(id, text string) string {
	if len(r.glance.Archive.Archives) == 1 {
		return text
	}
	return fmt.Sprintf("Archive %s: %s", id, text)
}

// exportLags reports whether the run has made several checkpoints since the newest that an archive would export.
func (r *Record) exportLags(shown *pb.ArchiveGlance_Archive) bool {
	return slices.ContainsFunc(r.glance.Archive.Stages, func(g *pb.ArchiveGlance_Stage) bool {
		return g.SettledStep > shown.GetExportStep()+4*max(registrar.Interval, g.Interval)
	})
}

// awaitedTrust is the last step that was taken without an audit, if an archive has it and yet would not export it. Otherwise it is 0.
func (r *Record) awaitedTrust(shown *pb.ArchiveGlance_Archive) (step uint64) {
	for _, at := range shown.Copies {
		if stages := r.glance.Archive.Stages; int(at.Stage) < len(stages) {
			if unaudited := stages[at.Stage].UnauditedStep; shown.GetExportStep() < unaudited && unaudited <= at.Step {
				step = max(step, unaudited)
			}
		}
	}
	return step
}

// hasWithdrawn reports whether a disagreement has cost the ledger the checkpoint of an archive's step.
func (r *Record) hasWithdrawn(step uint64) bool {
	return slices.ContainsFunc(r.glance.Archive.Stages, func(g *pb.ArchiveGlance_Stage) bool { return g.NewestStep < step && len(g.Disagreeing) > 0 })
}

// isDisputed reports whether the ledger puts some stage's state after a step in doubt.
func (r *Record) isDisputed(step uint64) bool {
	disputes := checkpoint.Disputes(r.Objections(), r.glance.GetHarm(), uint32(len(r.glance.Stages)))
	return slices.ContainsFunc(disputes, func(d *pb.Checkpoints_Dispute) bool {
		return checkpoint.Evidence{File: &pb.Snapshot{Stage: d.Stage, Step: step}, Disputes: disputes}.Doubt() != ""
	})
}

func (r *Record) describeArchive(now time.Time, shown *pb.ArchiveGlance_Archive) *Archive {
	stages := r.glance.Stages
	a := &Archive{Running: !shown.Silent, Whole: len(shown.Copies) == len(stages), ExportStep: shown.ExportStep, ExportedUpTo: shown.ExportedUpTo}
	a.ID, a.Spans, a.Computes = identity.FormatID(shown.Id), byStage(shown.Spans), shown.Computes
	for index, stage := range stages {
		var step uint64
		if i := slices.IndexFunc(shown.Copies, func(at *pb.Position) bool { return int(at.Stage) == index }); i >= 0 {
			step = shown.Copies[i].Step
		}
		if index == 0 || step < a.Step {
			a.Step = step
		}
		a.StepsBehind, a.AgeS = max(a.StepsBehind, max(stage.Step, step+1)-step-1), max(a.AgeS, r.secondsSinceNext(now, index, step))
	}
	switch {
	case !a.Whole:
		a.Text = fmt.Sprintf("The archive has a copy of %d of %s.", len(shown.Copies), counted(len(stages), "stage"))
	case a.StepsBehind == 0:
		a.Text = fmt.Sprintf("The archive is up to date, at step %d.", a.Step)
	default:
		a.Text = fmt.Sprintf("The archive's copy is of step %d, which is %s and %s old.", a.Step, counted(int(a.StepsBehind), "step"), Duration(a.AgeS))
	}
	areIndependent := r.settings.GetPipeline().GetMicrobatches() == 0 && len(stages) > 1
	lags := a.Whole && !areIndependent && r.exportLags(shown)
	if isApart := shown.ExportStep == nil || a.Step > *shown.ExportStep+4*registrar.Interval; a.Whole && isApart && areIndependent {
		a.Text += " The stages are apart: `export --latest` takes each one's newest state."
	} else if lags || r.awaitedTrust(shown) > 0 || r.hasWithdrawn(shown.GetExportStep()) || r.isDisputed(shown.GetExportStep()) {
		a.Text += " An export needs your word."
	} else if a.ExportStep != nil && shown.DoubtedStep > 0 {
		a.Text += fmt.Sprintf(" Step %d is not borne out, so `export` refuses without a --step, such as %d.", shown.DoubtedStep, *a.ExportStep)
	} else if a.ExportStep != nil && a.ExportedUpTo > *a.ExportStep {
		a.Text += fmt.Sprintf(" An export would be of step %d, which is also the state after step %d.", *a.ExportStep, a.ExportedUpTo)
	} else if a.ExportStep != nil {
		a.Text += fmt.Sprintf(" An export would be of step %d.", *a.ExportStep)
	}
	if a.Computes {
		a.Text += " It computes the checkpoints itself."
	}
	switch {
	case !a.Running:
		a.Warning = "The archive does not answer, so it copies no new steps: start it again."
	case a.StepsBehind > registrar.Interval:
		a.Warning = fmt.Sprintf("The archive is %d steps behind: check its log, its link and its disk.", a.StepsBehind)
	case !shown.Reachable && a.Whole:
		a.Warning = "Nothing can dial the archive, so no volunteer could go on from it: open its port."
	case shown.Trouble.GetLacksBackup():
		a.Warning = "The archive is not known to have the weights of the last two backups: leave any other archive running until this has copied them. If that does not end this, make a new backup."
	case lags && r.awaitedTrust(shown) == 0:
		a.Warning = fmt.Sprintf("The archive has borne out nothing after step %d, so it exports nothing newer: see its log. "+
			"If its script cannot catch up, give `export` a --step, or start the archive without the script.", shown.GetExportStep())
	case shown.Exports.GetTrouble() != "":
		a.Warning = fmt.Sprintf("A scheduled export has failed (%s): see the archive's log.", Printable(shown.Exports.Trouble))
	}
	return a
}

func byStage(spans []*pb.Span) map[uint32][][2]uint64 {
	all := map[uint32][][2]uint64{}
	for _, span := range spans {
		all[span.Stage] = append(all[span.Stage], [2]uint64{span.FromStep, span.ToStep})
	}
	return all
}

// secondsSinceNext is how long a stage has been beyond a step, as far as the record reaches back.
func (r *Record) secondsSinceNext(now time.Time, stage int, step uint64) float64 {
	for _, round := range r.rounds {
		if round.Stage == stage && round.Step > step && round.EndedAtMs > 0 {
			return rounded(now.Sub(time.UnixMilli(round.EndedAtMs)).Seconds())
		}
	}
	return 0
}

// archiveStrains has what is wrong with the audit or the disk of any archive that answers.
func (r *Record) archiveStrains() (strains []string) {
	for _, archive := range r.glance.GetArchive().GetArchives() {
		trouble := archive.Trouble
		if archive.Silent {
			continue
		}
		say := func(format string, details ...any) {
			strains = append(strains, r.ofArchive(identity.FormatID(archive.Id), fmt.Sprintf(format, details...)))
		}
		if step := r.awaitedTrust(archive); step > 0 {
			say("The archive could not audit the steps up to %d, and exports nothing newer. If you trust the volunteers for those, start it with `--trust-step %[1]d`.", step)
		}
		if trouble.GetWriteError() != "" {
			say("The archive cannot write to its disk, so it copies nothing new (%s): free some space.", trouble.WriteError)
		} else if seconds := trouble.GetFillsInS(); seconds > 0 {
			say("The archive's disk %s, or lower its --history-gb.", fillsIn(float64(seconds)))
		}
		if trouble.GetDamagedFiles() == 0 {
			continue
		}
		outlook := "It has replaced what it needs. Check the disk, and then delete the folder set-aside/damaged."
		const unreplaced = "One was %s of step %d, and no peer has replaced it yet: keep the folder set-aside/damaged, and have volunteers start their peers again."
		switch {
		case trouble.DamagedStep > archive.GetExportStep():
			outlook = fmt.Sprintf(unreplaced, "a state", trouble.DamagedStep)
		case trouble.LacksResult > 0:
			outlook = fmt.Sprintf(unreplaced, "the result", trouble.LacksResult)
		case trouble.LacksBackup:
			outlook = "It has no way to the last backup's step: make a new backup, and keep the folder set-aside/damaged until that has succeeded."
		}
		say("The archive's disk has damaged %s. %s", counted(int(trouble.DamagedFiles), "file"), outlook)
	}
	return strains
}

// TraceWarnings says if a model of some step may not be the run's, given what history.Trace says of each stage's state.
func TraceWarnings(step uint64, traces []error) (warnings []string) {
	for stage, err := range traces {
		if errors.Is(err, history.ErrLost) {
			warnings = append(warnings, fmt.Sprintf("this is not the run's step %d: stage %d's state comes from steps that were lost when the run was "+
				"restored or forced. For the run's own model, start the archive again, and export once `status` names a step.", step, stage))
		} else if err != nil {
			warnings = append(warnings, fmt.Sprintf("stage %d's state is older than the ledger's receipts, so nothing shows that the run went on from it.", stage))
		}
	}
	return warnings
}

// LastTrained is the last step whose result is in the state after a receipt, as far as that shows. It may be nil.
func LastTrained(last *pb.Receipt) uint64 {
	step := last.GetStep() - min(last.GetStep(), last.Aborts())
	for _, r := range slices.Backward(last.GetRollbacks()) {
		if r.AtStep == step {
			step = r.ToStep
		}
	}
	return step
}

// ToExportTheLastStep says what to do when no checkpoint has an ended run's last step.
const ToExportTheLastStep = "See that the archive runs, and export once `status` names that step. If it never does, start the archive with the script, " +
	"or the last volunteers' trainers in their old folders with nothing left to train, or two new trainers for each stage. " +
	"A production run needs two of these machines. In a trial, one volunteer that is left of several is believed once you `swarmweave revoke` the others"

// ExportWarnings says how a model of some step differs from all that was trained, given each stage's last receipt.
func ExportWarnings(step uint64, last []*pb.Receipt) (warnings []string) {
	reached := step
	for _, receipt := range last {
		reached = max(reached, LastTrained(receipt))
		for _, r := range receipt.GetRollbacks() {
			warnings = append(warnings, fmt.Sprintf("stage %d gave up %s, at the organiser's word.", receipt.Stage, StepsAfter(r.ToStep, r.AtStep-1)))
		}
	}
	if reached > step {
		warnings = append(warnings, fmt.Sprintf("the run has reached step %d. If it has ended there: %s.", reached, ToExportTheLastStep))
	}
	return warnings
}
