package registrar

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// copyable is the part of a backup's steps that one archive can copy from another, or nil. Steps that were given up are set aside,
// and an older release's backup names no checkpoint.
func (s *stage) copyable(backup *pb.Span, inheritedStep uint64) *pb.Span {
	if file := s.fileAt(backup.GetFromStep()); file == nil || backup.GetToStep() <= inheritedStep || file.Step != backup.FromStep {
		return nil
	}
	way := pb.ShallowCopy(backup)
	way.ToStep = s.rollbacks().Kept(way.ToStep)
	if way.ToStep < way.FromStep {
		return nil
	}
	return way
}

func hasWay(standing *pb.Standing, way *pb.Span) bool {
	return way != nil && slices.ContainsFunc(standing.GetSpans(), func(has *pb.Span) bool { return has.FromStep == way.FromStep && has.ToStep >= way.ToStep })
}

func lacksWay(standing *pb.Standing, way *pb.Span) bool {
	return way != nil && standing != nil && !standing.Unread && !hasWay(standing, way)
}

// LacksBackups reports whether one of all the archives may lack what the last backup needs, or has yet to copy the one before.
func (r *Registrar) LacksBackups(own *pb.Standing, all []*pb.Standing, stage int, pins *pb.ArchiveAdvice) bool {
	s := r.stages[stage]
	last, before := s.copyable(pins.BackedUp, pins.InheritedStep), s.copyable(pins.BackedUpBefore, pins.InheritedStep)
	// No report shows who has the rest. A lone archive has kept it, but of several, the organiser might delete the wrong one.
	isUnprovable := last.GetToStep() < pins.BackedUp.GetToStep() && s.newest() != nil
	return lacksWay(own, last) || isUnprovable && len(all) > 1 ||
		lacksWay(own, before) && slices.ContainsFunc(all, func(other *pb.Standing) bool { return hasWay(other, before) })
}

// AdviseBackups has an archive copy those ways from the others, so that it can replace them.
func (r *Registrar) AdviseBackups(id uint64, standing *pb.Standing, stage int, advice *pb.ArchiveAdvice) {
	s := r.stages[stage]
	for _, backup := range []*pb.Span{advice.BackedUp, advice.BackedUpBefore} {
		way := s.copyable(backup, advice.InheritedStep)
		if !lacksWay(standing, way) || way.FromStep >= s.floor || !s.isHeld(way.FromStep) {
			continue
		}
		named := &pb.Named{Source: s.source(s.fileAt(way.FromStep)), Settled: true, Basis: pb.Checkpoint_BASIS_FIRST}
		if record := s.at(way.FromStep); record != nil {
			named, advice.Records = s.nameFor(id, standing, s.listingOf(record)), append(advice.Records, record)
		}
		advice.Advice.Boundaries = append(advice.Advice.Boundaries, named)
		advice.Advice.HeldBack = cmp.Or(advice.Advice.HeldBack, way)
	}
}
