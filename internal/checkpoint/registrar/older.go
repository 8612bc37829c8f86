package registrar

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// The older checkpoints that the organiser may want to go back to.

// noteArchived remembers what each archive has, for when it is away. One that is still reading may have more than it says.
func (s *stage) noteArchived() {
	for _, p := range s.peers {
		if p.Archive && (!p.Unread || s.archived[p.id()] == nil) {
			s.archived[p.id()] = p.Saved
		}
	}
}

func (s *stage) isArchived(step uint64) bool {
	for _, files := range s.archived {
		if slices.ContainsFunc(files, func(file *pb.Snapshot) bool { return file.Step == step }) {
			return true
		}
	}
	return false
}

// isArchivedWhole reports whether one archive has all the files of a step's checkpoint. It pins no part of a model.
func (l *line) isArchivedWhole(step uint64) bool {
	for id := range l.members[0].archived {
		if !slices.ContainsFunc(l.members, func(s *stage) bool { return !Holds(&pb.Standing{Saved: s.archived[id]}, s.fileAt(step)) }) {
			return true
		}
	}
	return false
}

// boundarySteps are those of the checkpoints on which the last editions began, in order.
func (l *line) boundarySteps() (steps []uint64) {
	for _, boundary := range l.view.Controls.GetBoundaries() {
		if step := l.lastBefore(boundary + 1); step > 0 {
			steps = append(steps, step)
		}
	}
	return slices.Compact(steps)
}

// lastBefore is the step of the last checkpoint before a step, or 0.
func (l *line) lastBefore(step uint64) uint64 {
	if i, _ := slices.BinarySearchFunc(l.present, step, byStep); i > 0 {
		return l.present[i-1].Step
	}
	return 0
}

// listBoundaries has the volunteers stand in for an archive. It takes two, as undoing an edition begins one more.
func (s *stage) listBoundaries() {
	const kept = 2
	steps := s.boundarySteps()
	steps = slices.DeleteFunc(steps[max(len(steps), kept)-kept:], func(step uint64) bool { return !s.at(step).Settled })
	s.boundaries = s.unkept(steps)
	s.chooseBest()
	s.bestListed = s.unkept(slices.DeleteFunc(slices.Clone(s.best), func(step uint64) bool { return slices.Contains(steps, step) }))
}

// unkept lists the checkpoints of some steps that are neither among the last nor in an archive.
func (s *stage) unkept(steps []uint64) (all []listing) {
	for _, step := range steps {
		isListed := slices.ContainsFunc(s.listed, func(l listing) bool { return l.record.GetStep() == step })
		if !isListed && !s.isArchivedWhole(step) {
			all = append(all, s.listingOf(s.at(step)))
		}
	}
	return all
}
