package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A vigil is the organiser's watch over the stages that wait for the archive.
type vigil struct {
	lookedAt      time.Duration
	isArchiveLost bool // for good
}

// endStalls revokes an archive that is gone for good, once a stage waits for it.
func (w *world) endStalls(t *term) {
	const every = 500 * time.Millisecond
	if w.now < w.lookedAt+every {
		return
	}
	w.lookedAt = w.now
	for stage, shown := range t.conductor.Glance(t.clock()).Stages {
		if shown.Awaits == "" {
			continue
		}
		w.say(t.name, "has stage %d wait, as %s", stage, shown.Awaits)
		w.judge.noteStall(uint32(stage), every)
		for id, m := range w.byID {
			isGone := m.id != id || w.isArchiveLost
			if isGone && strings.Contains(shown.Awaits, "revoke "+identity.FormatID(id)) && !slices.Contains(w.revoked, id) {
				w.revoke(id)
			}
		}
	}
}
