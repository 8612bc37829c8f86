package replica

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// An archive that has started takes less than this to reach the conductor, and the news of it a peer.
const archiveIsHeardIn = 2 * time.Second

// A parting is what the conductor last said of whether the run needs this peer's files.
type parting struct {
	stay, unarchived bool
	willing          bool
	knowsArchive     bool
}

func (p *parting) heed(order *pb.Order) {
	if order.Stay != nil {
		p.stay, p.unarchived = *order.Stay, order.Unarchived
	}
	p.knowsArchive = p.knowsArchive || len(order.Advice.GetArchives()) > 0
}

func (r *Replica) hasFiles() bool { return len(r.shelf.States()) > 0 }

// Part says whether the peer, which is leaving, is willing to stay for as long as the run needs its files.
func (r *Replica) Part(willing bool) { r.willing = willing }

// IsParting reports whether it is willing, and has not been let go.
func (r *Replica) IsParting() bool { return r.willing && r.stay }

// Lingers reports whether a peer that was stopped so long ago should not go yet, though it is let. An archive may have just come back.
func (r *Replica) Lingers(since time.Duration) bool {
	return r.IsUnarchived() && since < archiveIsHeardIn
}

// IsUnarchived reports whether the peer has a state, and no archive can take it.
func (r *Replica) IsUnarchived() bool { return r.unarchived && r.hasFiles() }

// Archives lists those that a peer should dial if it parts or is behind NAT, as they may be unable to dial it.
func (r *Replica) Archives() (ids []uint64) {
	for _, archive := range r.shelf.Advice().GetArchives() {
		ids = append(ids, archive.Holder.GetId())
	}
	return ids
}

// ArchivedBytes changes while an archive takes a state, from whichever peer.
func (r *Replica) ArchivedBytes() (sum uint64) {
	for _, archive := range r.shelf.Advice().GetArchives() {
		sum += archive.FetchedBytes
	}
	return sum
}
