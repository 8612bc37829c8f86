package registrar

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// LacksBackup reports whether an archive has no way from a backup's checkpoint to its last step.
func (r *Registrar) LacksBackup(standing *pb.Standing, stage int, backup *pb.Span) bool {
	file := r.stages[stage].fileAt(backup.GetFromStep())
	return backup != nil && file != nil && file.Step == backup.FromStep && standing != nil && !standing.Unread &&
		!r.stages[stage].rollbacks().Undid(backup.ToStep) &&
		!slices.ContainsFunc(standing.Spans, func(has *pb.Span) bool { return has.FromStep == backup.FromStep && has.ToStep >= backup.ToStep })
}

// AdviseBackups has an archive copy those ways from the others, so that it can replace them.
func (r *Registrar) AdviseBackups(id uint64, standing *pb.Standing, stage int, advice *pb.ArchiveAdvice) {
	s := r.stages[stage]
	for _, backup := range []*pb.Span{advice.BackedUp, advice.BackedUpBefore} {
		if !r.LacksBackup(standing, stage, backup) || backup.FromStep >= s.floor || !s.isHeld(backup.FromStep) {
			continue
		}
		named := &pb.Named{Source: s.source(s.fileAt(backup.FromStep)), Settled: true, Basis: pb.Checkpoint_BASIS_FIRST}
		if record := s.at(backup.FromStep); record != nil {
			named, advice.Records = s.nameFor(id, standing, s.listingOf(record)), append(advice.Records, record)
		}
		advice.Advice.Boundaries = append(advice.Advice.Boundaries, named)
		advice.Advice.HeldBack = cmp.Or(advice.Advice.HeldBack, backup)
	}
}
