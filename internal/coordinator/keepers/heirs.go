package keepers

import (
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// An archive that has said goodbye so lately may only be restarting.
const restartTakes = 15 * time.Second

// Absent has the last reports of the archives that are silent, and may yet come for a leaver's files.
// That of one which only an earlier leader has heard is nil.
func (a *Archives) Absent(now time.Time) (reports []*pb.Report) {
	for _, id := range slices.Sorted(maps.Keys(a.counted)) {
		if h := a.heard[id]; !a.revoked[id] && !h.answers(now, SilentAfter) && (a.counted[id] || now.Sub(h.at) < restartTakes) {
			reports = append(reports, h.Report)
		}
	}
	return reports
}
