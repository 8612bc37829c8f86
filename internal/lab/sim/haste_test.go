package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestHasteSeeds(t *testing.T) {
	t.Parallel()
	if s := runSeeds(t, Haste, *seeds/10); s.Aborts < s.Seeds {
		t.Errorf("haste cost hardly any steps: %+v", s)
	}
}

func TestOneKeyThatHandsInAtOnceCostsFewSteps(t *testing.T) {
	const steps, mostAborts = 80, 16
	for _, kind := range hastes {
		for _, computing := range []time.Duration{6 * time.Second, 14 * time.Second} {
			t.Run(fmt.Sprint(kind.name, "/", computing), func(t *testing.T) {
				t.Parallel()
				w := newScripted(Averaging, stormy, 4, &pb.Settings{Stages: 1, DeadlineMs: 4000})
				w.hasten(w.machines[0], kind, computing)
				w.after(warmUp, w.openRound)
				for w.ledger.openStep(0) <= steps {
					w.advance()
				}
				var aborted []uint64
				for _, r := range w.ledger.receipts[0] {
					if r.Aborted != "" {
						aborted = append(aborted, r.Step)
					}
				}
				if t.Log("aborted:", aborted); len(aborted) == 0 || len(aborted) > mostAborts {
					t.Errorf("%d of %d steps were aborted", len(aborted), steps)
				}
			})
		}
	}
}
