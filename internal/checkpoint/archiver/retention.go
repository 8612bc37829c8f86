package archiver

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/shelf"
	"github.com/commonweal/swarmweave/internal/pb"
)

// record keeps those that are new, and reports whether it could. One that cannot be written counts for nothing until it comes again.
func (a *Archive) record(records []*pb.Checkpoint) (ok bool) {
	ok = true
	for _, record := range records {
		switch {
		case slices.ContainsFunc(a.records, func(old *pb.Checkpoint) bool { return proto.Equal(old, record) }):
		case a.host.Record(record) == nil:
			a.records = append(a.records, record)
		default:
			ok = false
		}
	}
	return ok
}

// Recover keeps those of the ledger's records that name some states, and reports whether it could.
func (a *Archive) Recover(records []*pb.Checkpoint, states []*pb.Snapshot) bool {
	return a.record(slices.DeleteFunc(records, func(record *pb.Checkpoint) bool {
		return !slices.ContainsFunc(states, func(at *pb.Snapshot) bool { return checkpoint.FileOf(record, at) != nil })
	}))
}

// Settles reports whether a settled record names a state.
func (a *Archive) Settles(at *pb.Snapshot) bool { return a.named(at).GetSettled() }

// named is what the records say of a state, or nil.
func (a *Archive) named(at *pb.Snapshot) (named *pb.Named) {
	for _, record := range a.records {
		if file := checkpoint.FileOf(record, at); file != nil && !named.GetSettled() {
			named = &pb.Named{
				Source: &pb.Source{Snapshot: at}, Sketch: file.Sketch, Settled: record.Settled, Basis: file.Basis,
				Own: file.Basis == pb.Checkpoint_BASIS_ARCHIVE, UnauditedStep: file.UnauditedStep,
			}
		}
	}
	return named
}

// label tells the shelves of the checkpoints that are too old for the advice.
func (a *Archive) label() {
	for _, s := range a.advised() {
		for _, item := range s.states() {
			if item.Named == nil {
				item.Named = a.named(item.Snapshot)
			}
			if item.Named != nil && item.Step < s.Shelf.Floor() && !s.isLastSave(item) {
				item.Save = nil
			}
		}
	}
}

// forget lets the records go that the ledger no longer shows, and whose files are not here.
func (a *Archive) forget() {
	a.records = slices.DeleteFunc(a.records, func(record *pb.Checkpoint) bool {
		isUsed := slices.ContainsFunc(a.stages, func(s *Stage) bool {
			return slices.ContainsFunc(s.advice.GetRecords(), func(shown *pb.Checkpoint) bool { return shown.Step == record.Step }) ||
				slices.ContainsFunc(s.Shelf.States(), func(item *shelf.Item) bool { return checkpoint.FileOf(record, item.Snapshot) != nil })
		})
		if !isUsed {
			a.host.Forget(record)
		}
		return !isUsed
	})
}

// A model is the best files that some stages have of one step.
type model struct {
	step               uint64
	files              []*shelf.Item
	isWhole, isSettled bool
	isBoundary         bool // an edition began on it
}

// models are in order of step. First weights are none.
func (a *Archive) models(stages []*Stage) []*model {
	byStep := map[uint64]*model{}
	for _, s := range stages {
		best, isSettled := map[uint64]*shelf.Item{}, map[uint64]bool{}
		for _, item := range s.states() {
			if named := a.named(item.Snapshot); item.Step > 0 && (named.GetSettled() || !isSettled[item.Step] && (named != nil || a.inherited[item])) {
				best[item.Step], isSettled[item.Step] = item, named == nil || named.Settled
			}
		}
		for step, item := range best {
			m := cmp.Or(byStep[step], &model{step: step, isSettled: true})
			m.files, m.isSettled, byStep[step] = append(m.files, item), m.isSettled && isSettled[step], m
			m.isWhole = len(m.files) == len(stages)
		}
	}
	return slices.SortedFunc(maps.Values(byStep), func(a, b *model) int { return cmp.Compare(a.step, b.step) })
}

// lastWhole is the step of the newest whole model up to a step, or 0.
func lastWhole(models []*model, upTo uint64, mustBeSettled bool) uint64 {
	for _, m := range slices.Backward(models) {
		if m.step <= upTo && m.isWhole && (m.isSettled || !mustBeSettled) {
			return m.step
		}
	}
	return 0
}

// backups are the last two, and those that are being made. Most of the latter have failed, so on a full disk only the newest counts.
func (s *Stage) backups(disk Disk) []*pb.Span {
	reserved := s.advice.BackingUp
	if disk.Full {
		reserved = reserved[max(len(reserved), 1)-1:]
	}
	return slices.DeleteFunc(append(slices.Clone(reserved), s.advice.BackedUpBefore, s.advice.BackedUp), func(backup *pb.Span) bool { return backup == nil })
}

// ways lead to the backups' steps from the models that their ledgers would go on from. That of an older release names no
// checkpoint, so it needs that release's own files, even where a checkpoint has since been made of their step.
func (a *Archive) ways(line []*Stage, s *Stage, models []*model, disk Disk) (ways []*pb.Span, inherited []*shelf.Item) {
	for _, backup := range append(s.backups(disk), a.unpinned(s)...) {
		isOlder := backup.ToStep <= s.advice.InheritedStep
		ways = append(ways, &pb.Span{FromStep: lastWhole(models, backup.FromStep, true), ToStep: backup.ToStep})
		if files := a.lastInherited(line, cmp.Or(backup.FromStep, backup.ToStep)); isOlder && files != nil {
			ways, inherited = append(ways, &pb.Span{FromStep: files[0].Step, ToStep: backup.ToStep}), append(inherited, files...)
		}
	}
	return ways, inherited
}

func covers(ways []*pb.Span, from, to uint64) bool {
	return slices.ContainsFunc(ways, func(way *pb.Span) bool { return way.FromStep <= from && to <= way.ToStep })
}

// review marks what a line can spare, and returns what its older checkpoints take. A shelf still keeps what the run needs.
func (a *Archive) review(line []*Stage, budgetBytes uint64, disk Disk) uint64 {
	models := a.models(line)
	for _, m := range models {
		m.isBoundary = slices.ContainsFunc(line[0].advice.Boundaries, func(step uint64) bool { return lastWhole(models, step, false) == m.step })
	}
	base := lastWhole(models, max(lastWhole(models, math.MaxUint64, true), 1)-1, true)
	pins := []*pb.Span{{FromStep: base, ToStep: math.MaxUint64}}
	if len(a.records) == 0 { // only a checkpoint lets an older release's states go
		pins[0].FromStep = 0
	}
	for _, s := range line {
		ways, inherited := a.ways(line, s, models, disk)
		for _, item := range s.Shelf.Results() {
			a.spare[item] = !covers(ways, item.Step-1, item.Step)
		}
		newest := lastWhole(a.models([]*Stage{s}), math.MaxUint64, true) // the other stages' files of it may yet be mended
		for _, item := range s.Shelf.States() {
			mayBeBackups := a.named(item.Snapshot) == nil && item.Save == nil && covers(ways, item.Step, item.Step) // whose ledger has its record
			a.spare[item] = item.Step > 0 && (item.Step != newest || !item.Named.GetSettled()) && !mayBeBackups && !slices.Contains(inherited, item) && !s.isLastSave(item)
		}
		pins = append(pins, ways...)
		// The organiser may want to go back to the last that it has computed, or audited, or that came before its objection.
		independent := checkpoint.LastIndependent(a.records, s.advice.Advice.Goal.Stage, s.advice.Advice.Rollbacks)
		for _, upTo := range []uint64{independent, max(independent, s.Replica.AuditedStep()), max(s.objectedAt, 1) - 1} {
			step := lastWhole(models, upTo, true)
			pins = append(pins, &pb.Span{FromStep: step, ToStep: step})
		}
		s.follow(base, checkpoint.WayTo(newest))
	}
	kept, keptBytes := choose(models, pins, budgetBytes, disk)
	for _, m := range kept {
		for _, item := range m.files {
			delete(a.spare, item)
		}
	}
	maps.DeleteFunc(a.inherited, func(item *shelf.Item, _ bool) bool { return item.Result() == nil })
	return keptBytes
}

// isLastSave reports whether the script would go on from a state after a restart.
func (s *Stage) isLastSave(item *shelf.Item) bool {
	return item.Save != nil && !slices.ContainsFunc(s.Shelf.Saves(), func(other *shelf.Item) bool { return other.Step > item.Step })
}

// choose thins the settled models first, so that neither a single machine's nor a broken one pushes any of those out.
// A file that cannot be read may come back, and make its model whole.
func choose(models []*model, pins []*pb.Span, budgetBytes uint64, disk Disk) (kept []*model, keptBytes uint64) {
	newest := lastWhole(models, math.MaxUint64, false)
	for _, isSound := range []bool{true, false} {
		var all []keepsake
		for _, m := range models {
			isOfPass, isPinned := isSound == (m.isSettled && (m.isWhole || disk.Unread)), m.step == newest || m.isBoundary || isSound && covers(pins, m.step, m.step)
			if isOfPass || slices.Contains(kept, m) {
				all = append(all, keepsake{model: m, pinned: isPinned || !isOfPass})
			}
		}
		var sizeBytes uint64
		kept, sizeBytes = thin(all, budgetBytes-keptBytes)
		keptBytes += sizeBytes
	}
	return kept, keptBytes
}
