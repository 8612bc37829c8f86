package peer

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/openfiles"
)

// explainLackOfRoom tells the conductor if it is descriptors that the peer lacks, for as long as a receipt may speak of that.
func (p *Peer) explainLackOfRoom(now time.Time, report *pb.Report) {
	const lasts = time.Minute
	lacksRoom := func(r *pb.Report) bool { return r.Progress.GetPartsFull() || r.Progress.GetDiskFailed() }
	if (lacksRoom(report) || slices.ContainsFunc(report.Duties, lacksRoom)) && openfiles.AreNearlySpent() {
		if now.Sub(p.outOfFilesAt) > lasts {
			p.log.Error("this peer has too many open files; "+openfiles.Remedy, "limit", openfiles.Limit())
		}
		p.outOfFilesAt = now
	}
	report.OutOfFiles = now.Sub(p.outOfFilesAt) <= lasts
}

// remedyFor says what to do about a write that has failed.
func remedyFor(err error) string {
	if openfiles.AreToBlame(err) {
		return openfiles.Remedy
	}
	return "free some space"
}
