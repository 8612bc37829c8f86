package conductor

import (
	"slices"
	"time"
)

// An archive's machine may stall while its script builds a large model.
const scriptStartsWithin = time.Minute

// MayHaveComputingArchive reports whether an archive may be there whose script makes first weights.
// A run's first conductor begins with its recipe, so it may not have heard the archives that were connected before.
func (c *Conductor) MayHaveComputingArchive(now time.Time, connected []uint64) bool {
	for _, report := range c.archivesHeard(now, scriptStartsWithin) {
		if report.Archive.HasScript {
			return true
		}
	}
	isUnheard := func(id uint64) bool { return c.archives[id].Report == nil }
	return now.Sub(c.bornAt) < archiveSilentAfter && slices.ContainsFunc(connected, isUnheard)
}
