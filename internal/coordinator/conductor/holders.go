package conductor

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/pb"
)

// HasHolder reports whether a peer or an archive that answers has a snapshot on its disk.
func (c *Conductor) HasHolder(now time.Time, snapshot *pb.Snapshot) bool {
	isIt := func(saved *pb.Snapshot) bool { return checkpoint.Same(saved, snapshot) }
	for _, v := range c.volunteers {
		if slices.ContainsFunc(v.last.GetStanding().GetSaved(), isIt) && v.serves(now) {
			return true
		}
	}
	return slices.ContainsFunc(c.archives.Peers(now), func(p checkpoint.Peer) bool { return slices.ContainsFunc(p.Standing.Saved, isIt) })
}
