package checkpoint

import (
	"fmt"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Evidence is what is known of a stage's state. All but the file may be missing.
type Evidence struct {
	File *pb.Snapshot
	// Disputes are the ledger's.
	Disputes  []*pb.Checkpoints_Dispute
	Rollbacks Rollbacks

	// The rest is what an archive knows by itself. Named is the file's entry in its record.
	Named                                *pb.Checkpoint_File
	Footing                              *pb.Footing
	IsObjected, LacksAudit, IsProduction bool
}

// Doubt says why a state leaves the run only if the organiser names its step, or is empty. The command, the schedule,
// publishing and `status` all go by it.
func (e Evidence) Doubt() string {
	if e.IsObjected && !Same(e.File, e.Footing.GetAudited()) { // or else a mended script has borne it out
		return "the archive's own script has computed other weights than the volunteers did"
	}
	for _, d := range e.Disputes {
		if d.Stage == e.File.Stage && d.BorneOutStep < e.File.Step && !e.isVoid(d) {
			return fmt.Sprintf("%s, so all after step %d is in doubt", causeOf(d), d.BorneOutStep)
		}
	}
	switch astray, found, missed := e.Named.GetSketch().GetAstrayStep(), e.Footing.GetAstrayStep(), e.Footing.GetMissedStep(); {
	case astray > 0:
		return fmt.Sprintf("step %d was computed on wrong weights, and its gradient is in that state (`swarmweave rewind` takes it out)", astray)
	case found > 0 && found <= e.File.Step && !e.Rollbacks.Undid(found):
		return fmt.Sprintf("the archive's script has found that step %d was computed on wrong weights (`swarmweave rewind` takes it out, "+
			"and an archive that is started with --trust-step %[1]d accepts it)", found)
	case e.IsProduction && RestsOnOneMachine(e.Footing, e.File, e.Named):
		return "only one machine has computed it, and a production run needs two (have one more volunteer, or the archive's script beside a volunteer, " +
			"replay that step, and keep the archive running until `swarmweave status` names it)"
	case e.LacksAudit && missed > 0:
		return fmt.Sprintf("the archive could not audit the steps up to %d (if you trust the volunteers for those, start it with --trust-step %[1]d)", missed)
	case e.LacksAudit:
		return "the archive's script has yet to bear it out (keep the archive running until `swarmweave status` names that step)"
	}
	return ""
}

// isVoid wants a rewind to have taken all of a harm's steps out. An archive that has objected audits again what is left.
func (e Evidence) isVoid(d *pb.Checkpoints_Dispute) bool {
	if d.Cause == pb.Checkpoints_Dispute_CAUSE_UNSPECIFIED {
		return e.Rollbacks.Undid(d.Step)
	}
	return e.Rollbacks.Undid(d.BorneOutStep + 1)
}

func causeOf(d *pb.Checkpoints_Dispute) string {
	switch d.Cause {
	case pb.Checkpoints_Dispute_CAUSE_WRONG_WEIGHTS:
		return "steps were computed on wrong weights (see `swarmweave status`)"
	case pb.Checkpoints_Dispute_CAUSE_HARM:
		return "the guard has paused the run, as a volunteer may have harmed the model (see `swarmweave status`)"
	default:
		return fmt.Sprintf("an archive's script has computed other weights of stage %d than the volunteers did", d.Stage)
	}
}

// Disputes lists what the objections and an unanswered harm put in doubt. Any of those may be nil. A harm is of all stages,
// as each has learnt from the others' work.
func Disputes(objections []*pb.Verdict, harm *pb.Harm, stages uint32) (all []*pb.Checkpoints_Dispute) {
	for _, v := range objections {
		if v != nil {
			all = append(all, &pb.Checkpoints_Dispute{Stage: v.Compared.GetStage(), Step: v.Compared.GetStep(), BorneOutStep: v.BorneOutStep})
		}
	}
	if harm == nil {
		return all
	}
	cause := pb.Checkpoints_Dispute_CAUSE_HARM
	if harm.AstrayStage != nil {
		cause = pb.Checkpoints_Dispute_CAUSE_WRONG_WEIGHTS
	}
	for stage := range stages {
		all = append(all, &pb.Checkpoints_Dispute{Stage: stage, Step: harm.Step, BorneOutStep: harm.GoodStep, Cause: cause})
	}
	return all
}
