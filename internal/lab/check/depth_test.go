package check_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/internal/lab/history"
)

func TestAGradientIsNoOlderThanTheDepthAllows(t *testing.T) {
	for depth := 2; depth <= 3; depth++ {
		for base := range uint64(4) {
			r := newPipeline(t)
			r.Work.Overlap, r.Work.Depth = true, depth
			r.event(history.Worked, "uni-0", 3).Passes.Base = &base
			isFound := slices.ContainsFunc(r.judge(t).Violations, func(v check.Violation) bool { return v.Rule == check.WrongMicrobatch })
			if isWrong := base == 3 || (base == 0 && depth == 2); isFound != isWrong {
				t.Errorf("at depth %d, step 3 on the state after step %d is called wrong: %v", depth, base, isFound)
			}
		}
	}
}
