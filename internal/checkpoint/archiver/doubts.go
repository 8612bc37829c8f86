package archiver

import (
	"cmp"
	"math"
	"slices"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Objections lists the checkpoints' files that any archive's objection puts in doubt.
func (a *Archive) Objections() (all []*pb.Snapshot) {
	for _, s := range a.advised() {
		for _, record := range a.records {
			for _, f := range record.Files {
				if f.Stage == s.advice.Advice.Goal.Stage && s.isObjected(record.Step) {
					all = append(all, &pb.Snapshot{Stage: f.Stage, Step: record.Step, History: f.History, Digest: f.Digest, SizeBytes: f.SizeBytes})
				}
			}
		}
	}
	return all
}

// isObjected goes back to the last step that was borne out, as the error may have been made in any since.
func (s *Stage) isObjected(step uint64) bool {
	return slices.ContainsFunc([]*pb.Verdict{s.Replica.Objection(), s.advice.Objection}, func(v *pb.Verdict) bool {
		return v != nil && step > v.BorneOutStep && !s.Shelf.Rollbacks().Undid(v.Compared.GetStep())
	})
}

// isInDoubt reports whether only the organiser's word would have a model exported.
func (a *Archive) isInDoubt(m *model) bool {
	return slices.ContainsFunc(m.files, func(item *shelf.Item) bool {
		s, named := a.stages[item.Stage], (*pb.Checkpoint_File)(nil)
		for _, record := range a.records {
			named = cmp.Or(named, checkpoint.FileOf(record, item.Snapshot))
		}
		return checkpoint.Evidence{
			File: item.Snapshot, Named: named, Footing: s.Replica.Footing(),
			IsObjected: s.isObjected(m.step), LacksAudit: s.Replica.LacksAudit(m.step), IsProduction: a.isProduction,
		}.Doubt() != ""
	})
}

// Progress is the step of the newest whole model, be it in doubt or not, or 0. Stages that are no pipeline need no step in
// common, and so theirs are added up.
func (a *Archive) Progress() (steps uint64) {
	stages := a.advised()
	if len(stages) < 2 || stages[0].advice.Pipelined {
		return lastWhole(a.models(stages), math.MaxUint64, false)
	}
	for i := range stages {
		newest := lastWhole(a.models(stages[i:i+1]), math.MaxUint64, false)
		steps += newest
		if newest == 0 {
			return 0
		}
	}
	return steps
}
