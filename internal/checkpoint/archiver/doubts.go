package archiver

import (
	"math"
	"slices"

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
		s := a.stages[item.Stage]
		return s.isObjected(m.step) || s.Replica.LacksAudit(m.step)
	})
}

// NewestStep is that of the newest whole model, be it in doubt or not, or 0.
func (a *Archive) NewestStep() uint64 { return lastWhole(a.models(a.advised()), math.MaxUint64, false) }
