package sim

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAStageThatHangsBetweenTwoTasksKeepsItsShares(t *testing.T) {
	t.Parallel()
	testkit.KnownBug(t, "a-trainer-that-wakes-sheds-all", "more than the calm")
	const lasts = 25 * time.Second
	p := newPaced(t, mostStages, 2, 512, &pb.Pipeline{Microbatches: 40, ActivationBytes: 50_000, Overlap: true})
	calm := p.commit(1)
	p.after(4*time.Second, func() {
		for _, m := range p.stages[1] {
			hang(m.w, m, m.w.now+lasts)
		}
	})
	if cost := p.commit(3) - calm; cost > lasts+3*time.Second {
		t.Errorf("a step takes %v more than the calm %v", cost, calm)
	}
}
