package check_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/lab/check"
	"github.com/commonweal/swarmweave/trainer"
)

func TestACommitWithTooLittleOfItsStage(t *testing.T) {
	slow := []string{"home-0", "home-1", "home-2", "zero-0", "nat-0", "uni-3", "uni-2"}
	for name, c := range map[string]struct {
		absent map[uint64][]string
		broken bool
	}{
		"a few are slow":         {map[uint64][]string{2: slow[:4]}, false},
		"most are slow":          {map[uint64][]string{2: slow}, true},
		"they are all newcomers": {map[uint64][]string{1: slow, 2: slow}, false},
	} {
		r := newRecord(t, c.absent, twoRounds)
		for _, name := range c.absent[2] {
			r.handInInVain(name, 2)
			r.receipt(2).Dropped = append(r.receipt(2).Dropped, trainer.Drop{ID: idOf(name), Name: name, Reason: "too_slow"})
		}
		violations := r.judge(t).Violations
		if slices.ContainsFunc(violations, func(v check.Violation) bool { return v.Rule == check.TooLittleWeight }) != c.broken {
			t.Errorf("%s: got %v", name, violations)
		}
	}
}
