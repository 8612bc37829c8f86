package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A probe of a state has several savers read all of theirs. So a key may make one only where it has had a place, and no
// more often than it could fetch that state at this rate. An honest one waits twice as long for its finding.
const probedBytesPerSecond = 25e6

// A comparing is a key's probe that the savers are asked for, and when it may make another.
type comparing struct {
	probe  *pb.Probe
	nextAt time.Time
}

// standingToCount is a volunteer's standing, without a probe that it may not make yet.
func (c *Conductor) standingToCount(now time.Time, v *volunteer) *pb.Standing {
	standing, own := v.last.Standing, &v.comparing
	probe := standing.Probe
	at := probe.GetSnapshot()
	hasPlace := at != nil && v.serves(now) && (int(at.Stage) == v.pursuit.placed || slices.Contains(v.past.seatedIn, int(at.Stage)))
	if !hasPlace || probe.Seed != own.probe.GetSeed() || at.GivenBy != own.probe.GetSnapshot().GetGivenBy() || !checkpoint.Same(at, own.probe.GetSnapshot()) {
		own.probe = nil
	}
	if hasPlace && own.probe == nil && !now.Before(own.nextAt) {
		own.probe, own.nextAt = probe, now.Add(seconds(float64(c.leastSaved(at, v))/probedBytesPerSecond))
	}
	if probe != nil && own.probe == nil {
		standing = pb.ShallowCopy(standing)
		standing.Probe = nil
	}
	return standing
}

// leastSaved is the size of the smallest state of a step that others report, or 0. No liar can make that larger.
func (c *Conductor) leastSaved(at *pb.Snapshot, but *volunteer) (least uint64) {
	for _, v := range c.volunteers {
		for _, saved := range v.last.GetStanding().GetSaved() {
			if v != but && saved.Stage == at.Stage && saved.Step == at.Step && (least == 0 || saved.SizeBytes < least) {
				least = saved.SizeBytes
			}
		}
	}
	return least
}
