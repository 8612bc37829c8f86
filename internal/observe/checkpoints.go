package observe

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A Checkpoint is one stage's file of one.
type Checkpoint struct {
	Stage int    `json:"stage"`
	Step  uint64 `json:"step"`
	// Basis is why it is believed. Unless it is Settled, only the machine that computed it loads it.
	Basis      string   `json:"basis"`
	Settled    bool     `json:"settled"`
	ComputedBy []string `json:"computed_by"`
	Bytes      uint64   `json:"bytes"`
	Digest     string   `json:"digest"`
	// UnauditedStep is that of a volunteers' checkpoint from which an archive has computed it, without an audit.
	UnauditedStep uint64 `json:"unaudited_step,omitempty"`
	// Held says that somebody who answers has the file. The ledger does not know that.
	Held bool `json:"held"`
}

// CheckpointsIn lists the ledger's that are of the present history, given each stage's last receipt or nil.
func CheckpointsIn(firsts []*pb.FirstWeights, records []*pb.Checkpoint, last []*pb.Receipt) []Checkpoint {
	all := []Checkpoint{}
	for _, first := range firsts {
		at := first.Snapshot
		all = append(all, Checkpoint{
			Stage: int(at.GetStage()), Basis: basisOf(pb.Checkpoint_BASIS_FIRST), Settled: true, ComputedBy: []string{Printable(first.Author)},
			Bytes: at.GetSizeBytes(), Digest: hex.EncodeToString(at.GetDigest()),
		})
	}
	for _, record := range records {
		for _, file := range record.Files {
			if checkpoint.Rollbacks(last[file.Stage].GetRollbacks()).Undid(record.Step) {
				continue
			}
			shown := Checkpoint{
				Stage: int(file.Stage), Step: record.Step, Basis: basisOf(file.Basis), Settled: record.Settled, Bytes: file.SizeBytes, Digest: hex.EncodeToString(file.Digest),
				UnauditedStep: file.UnauditedStep,
			}
			for _, computer := range file.ComputedBy {
				shown.ComputedBy = append(shown.ComputedBy, Printable(computer.Name))
			}
			all = append(all, shown)
		}
	}
	return all
}

func basisOf(basis pb.Checkpoint_Basis) string {
	return strings.ToLower(strings.TrimPrefix(max(basis, pb.Checkpoint_BASIS_FIRST).String(), "BASIS_"))
}

// Checkpointing is how one stage's checkpoints stand.
type Checkpointing struct {
	// Step is the newest one's. SettledStep is that of the newest which anybody may load, and Copies how many disks have that.
	Step        uint64 `json:"step"`
	Basis       string `json:"basis"`
	SettledStep uint64 `json:"settled_step"`
	Copies      int    `json:"copies"`
	// FloorStep is the one since which all results are kept, and NextStep that of the checkpoint which is being made.
	FloorStep uint64 `json:"floor_step"`
	NextStep  uint64 `json:"next_step"`
	// HeldSteps are those of the checkpoints whose files somebody who answers has.
	HeldSteps []uint64 `json:"held_steps"`
	// Disagreeing names those whose computations have differed since the newest.
	Disagreeing []string `json:"disagreeing,omitempty"`
	// UnauditedStep is that of a volunteers' checkpoint from which an archive has gone on without an audit.
	UnauditedStep uint64 `json:"unaudited_step,omitempty"`
	// Objected says that an archive has computed another state than the volunteers.
	Objected bool    `json:"objected,omitempty"`
	Text     string  `json:"text"`
	Rewind   *Rewind `json:"rewind,omitempty"`
}

// A Rewind is one that the organiser has asked for. With neither an offer nor a refusal, a holder is reading its files.
type Rewind struct {
	ID          uint64 `json:"id,string"`
	OfferedAtMs uint64 `json:"offered_at_ms,omitempty"`
	Refusal     string `json:"refusal,omitempty"`
}

func (r *Record) checkpointing() (all []Checkpointing) {
	for _, g := range r.glance.GetArchive().GetStages() {
		c := Checkpointing{
			Step: g.NewestStep, Basis: basisOf(g.Basis), SettledStep: g.SettledStep, Copies: int(g.Copies), NextStep: g.AppointedStep, HeldSteps: g.HeldSteps,
			FloorStep: g.FloorStep, Objected: g.Objection != nil, UnauditedStep: g.UnauditedStep,
		}
		if back := g.Rewind; back != nil {
			c.Rewind = &Rewind{ID: back.Id, OfferedAtMs: back.OfferedAtMs, Refusal: back.Refusal}
		}
		for _, name := range g.Disagreeing {
			c.Disagreeing = append(c.Disagreeing, Printable(name))
		}
		c.Text = fmt.Sprintf("step %d, on %s", c.SettledStep, counted(c.Copies, "disk"))
		if c.Step > c.SettledStep {
			c.Text += fmt.Sprintf("; step %d from one machine", c.Step)
		}
		if c.UnauditedStep > 0 {
			c.Text += fmt.Sprintf("; the archive's rest on the volunteers' step %d", c.UnauditedStep)
		}
		all = append(all, c)
	}
	return all
}

// IsLive reports whether trainers that save states are known to be at work.
func (r *Record) IsLive(now time.Time) bool {
	return !r.isBlind(now) && slices.ContainsFunc(r.glance.GetArchive().GetStages(), (*pb.ArchiveGlance_Stage).GetLive)
}

// lacksSecond reports whether a production run's newest checkpoint of a stage is one machine's, and no archive's script has borne it out.
func (r *Record) lacksSecond(g *pb.ArchiveGlance_Stage) bool {
	isLone := g.Basis == pb.Checkpoint_BASIS_SINGLE || g.Basis == pb.Checkpoint_BASIS_ONCE
	exportsIt := func(a *pb.ArchiveGlance_Archive) bool { return a.GetExportStep() >= g.NewestStep }
	return isLone && controls.IsProduction(r.settings, r.lastPlan.GetControls()) && !slices.ContainsFunc(r.glance.Archive.Archives, exportsIt)
}

// checkpointStrains names the stages whose checkpoints do not get made, and who is in the way.
func (r *Record) checkpointStrains() (strains []string) {
	const mostStrains, overdueIntervals, newsSteps = 3, 4, 1000
	for index, g := range r.glance.GetArchive().GetStages() {
		if len(g.InDoubt) > 0 {
			strains = append(strains, fmt.Sprintf("In stage %d, the weights of %s are in doubt and cannot be computed again, so no gradient comes from there. Bring back a peer that has "+
				"the last checkpoint and the results since, or run `swarmweave rollback`. To go on from one side's weights, revoke the other, and run `swarmweave rollback --accept`.",
				index, Printable(strings.Join(g.InDoubt, " and "))))
		}
		switch isOverdue := r.lastStep(index) > g.NewestStep+overdueIntervals*g.Interval; {
		case len(g.Disagreeing) > 0:
			strains = append(strains, fmt.Sprintf("Stage %d has no checkpoint since step %d, as the computations of %s have differed (%s). They replay, and others are tried. "+
				"If that recurs, one has a faulty loop or faulty hardware: add a volunteer or run the script in the archive, or revoke the one at fault.",
				index, g.NewestStep, Printable(strings.Join(g.Disagreeing, " and ")), Printable(g.Difference)))
		case len(g.InDoubt) > 0:
		case r.lacksSecond(g):
			strains = append(strains, fmt.Sprintf("Only one machine has computed stage %d's checkpoint of step %d, so this production run exports nothing after step %d, and begins no edition. "+
				"Add a volunteer, or run the script in the archive beside one.", index, g.NewestStep, g.SettledStep))
		case isOverdue && len(g.Failing) > 0:
			strains = append(strains, fmt.Sprintf("Stage %d has no checkpoint since step %d, as %s did not give one in time, so results pile up on the disks. "+
				"Add a volunteer or run the script in the archive, or consider `swarmweave revoke`.", index, g.NewestStep, Printable(strings.Join(g.Failing, " and "))))
		case 0 < g.IndependentStep && g.IndependentStep < g.UnauditedStep && r.lastStep(index) < g.UnauditedStep+newsSteps:
			strains = append(strains, fmt.Sprintf("The archive could not audit stage %d's checkpoint of step %d, as results that lead to it are gone, so all since rests on volunteers. "+
				"It keeps its own of step %d. If you do not trust them, %s.",
				index, g.UnauditedStep, g.IndependentStep, r.wayBackTo(g.IndependentStep)))
		}
	}
	return strains[:min(len(strains), mostStrains)]
}

// Objections has, by stage, an archive's finding against the volunteers' states, or nil.
func (r *Record) Objections() (all []*pb.Verdict) {
	for _, g := range r.glance.GetArchive().GetStages() {
		all = append(all, g.Objection)
	}
	return all
}

// objections say what those are, and what the organiser can do.
func (r *Record) objections() (concerns []string) {
	for index, v := range r.Objections() {
		if v != nil {
			concerns = append(concerns, fmt.Sprintf("The archive has computed another state of stage %d after step %d than the volunteers (%s), so all after step %d is in doubt. "+
				"If its script, its settings and its hardware are sound, theirs is wrong: revoke who computed the later steps (see `swarmweave checkpoints`), "+
				"and %s. Otherwise start the archive again with the volunteers' script, or with none. Then run `swarmweave resume`.",
				index, v.Compared.GetStep(), Printable(v.Detail), v.BorneOutStep, r.wayBackTo(v.BorneOutStep)))
		}
	}
	return concerns
}

// wayBackTo names the newest checkpoint, up to a step, of which somebody has every stage's file.
func (r *Record) wayBackTo(step uint64) string {
	stages := r.glance.GetArchive().GetStages()
	if len(stages) > 0 {
		for _, held := range slices.Backward(stages[0].HeldSteps) {
			lacks := func(g *pb.ArchiveGlance_Stage) bool { return !slices.Contains(g.HeldSteps, held) }
			if held <= step && !slices.ContainsFunc(stages, lacks) {
				return fmt.Sprintf("go back with `swarmweave rewind --to %d`", held)
			}
		}
	}
	return fmt.Sprintf("rewind to a checkpoint of step %d or an earlier one, which only an archive would still have", step)
}
