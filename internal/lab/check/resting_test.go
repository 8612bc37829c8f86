package check_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/history"
	"github.com/commonweal/swarmweave/internal/lab/scenario"
)

// The peer rests in step 1, which must not excuse it from a step 2 in which it has a part.
func TestAnIdledPeerIsSparedOnlyWithoutMicrobatchesAndSlices(t *testing.T) {
	const peer = "home-0"
	for name, c := range map[string]struct {
		plant   func(*record)
		omitted bool
	}{
		"it does nothing":     {func(*record) {}, false},
		"it owns at first":    {func(r *record) { r.receipt(2).FirstSlices[0].Owner = idOf(peer) }, true},
		"it owns in a repair": {func(r *record) { r.receipt(2).Slices[0].Owner = idOf(peer) }, true},
		"it owns as a guest":  {func(r *record) { r.event(history.Reply, "uni-1", 2).Receipt.Slices[0].Owner = idOf(peer) }, true},
		"it does a microbatch": {func(r *record) {
			passes := &history.Passes{Stages: []int{0}, Plans: []uint64{1}, Backward: []uint64{0}}
			r.add(history.Event{Kind: history.Worked, AtS: startS(2), Name: peer, ID: idOf(peer), Step: 2, Passes: passes})
		}, true},
	} {
		r := newRecord(t, map[uint64][]string{1: {peer}, 2: {peer}}, func(s *scenario.Scenario) { s.Work.Stages = 2 })
		r.Work.MicrobatchTokens = 1000
		r.event(history.LedgerPlan, "coordinator-0", 0).Placement.Idled = []string{idOf(peer)}
		c.plant(r)
		row := r.judge(t).Rounds[2]
		if slices.Contains(row.Omitted, peer) != c.omitted || slices.Contains(row.Idled, peer) == c.omitted {
			t.Errorf("%s: %v are omitted, and %v idled", name, row.Omitted, row.Idled)
		}
	}
}
