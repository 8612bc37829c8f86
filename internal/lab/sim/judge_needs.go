package sim

import "slices"

// Once the faults are over, a run that has enough sound machines, in whichever stages, goes on with no command. So its
// organiser then brings no volunteer and calls no edition off, and the check of progress does the rest.

// isSound reports whether a volunteer's peer runs, and has a trainer that could work in any stage.
func (m *machine) isSound() bool {
	return m.peer != nil && !m.peer.leaving && !m.gone && !m.isForger() && m.habits.hungUntil != never
}

// spareMachines is negative if the run has too few. In production, two compute each stage, and the archive's script is one of them.
func (w *world) spareMachines() int {
	each := 1
	if w.isProduction() && !w.archiveComputes() {
		each = 2
	}
	return w.soundMachines() - each*int(w.settings.Stages)
}

func (w *world) soundMachines() int {
	return len(slices.DeleteFunc(w.volunteers(), func(m *machine) bool { return !m.isSound() }))
}

// trainersOf is a stage's crew without those that have lost theirs for good.
func (w *world) trainersOf(stage uint32) []*peer {
	return slices.DeleteFunc(w.crew(stage), func(p *peer) bool { return p.habits.hungUntil == never })
}
