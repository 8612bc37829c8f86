package exporter

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestARewindOfAnyStageGivesAnExportUp(t *testing.T) {
	verdict := Verdict{Last: []*pb.Receipt{{Step: 50}, {Step: 50, Rollbacks: []*pb.Rollback{{ToStep: 32, AtStep: 50}}}}}
	for step, want := range map[uint64]bool{32: false, 48: true} {
		if got := (entry{Step: 16, Marks: []mark{{Step: 16}, {Step: step}}}).isLost(verdict); got != want {
			t.Errorf("with the second stage at step %d, it is lost: %v", step, got)
		}
	}
}
