package registrar

import (
	"slices"
)

// This file finds the first checkpoint of a run that an older release began.

// isMigrating reports whether the run comes from a release without checkpoints, and has had none since.
func (l *line) isMigrating() bool {
	return l.members[0].last.LastInherited() > 0 && len(l.present) == 0
}

// inheritedStep is the newest of which an archive has every stage's state from such a release, or 0.
func (l *line) inheritedStep() (newest uint64) {
	if !l.isMigrating() {
		return 0
	}
	for _, p := range those(l.members[0].peers, func(p *Peer) bool { return p.Archive }) {
		for _, save := range p.Saves {
			step := save.Snapshot.GetStep()
			lacks := func(s *stage) bool {
				return !slices.ContainsFunc(s.peers, func(p *Peer) bool { return p.Archive && s.saveOf(p, step).GetInherited() })
			}
			if step < l.inheritedBelow && !l.rollbacks().Undid(step) && !slices.ContainsFunc(l.members, lacks) {
				newest = max(newest, step)
			}
		}
	}
	return newest
}
