package observe

import (
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAnAbortIsShownWithItsAdvice(t *testing.T) {
	why := strings.Repeat("a long reason, ", 30) + "so start an archive"
	if shown := newRound(&pb.Receipt{Aborted: why}).Aborted; shown != why {
		t.Errorf("it is shown as %q", shown)
	}
	if shown := newRound(&pb.Receipt{Aborted: strings.Repeat("\x1b", 1<<20)}).Aborted; len(shown) > 1<<12 || strings.Contains(shown, "\x1b") {
		t.Errorf("a hostile one is shown in %d bytes", len(shown))
	}
}

func TestStepsFromBeforeARestartAreShownButNotCountedAgain(t *testing.T) {
	r := New(&pb.Settings{Stages: 1})
	for _, open := range []uint64{100, 102} {
		r.See(time.Now(), &pb.Glance{Epoch: 1, AgeMs: open, Stages: []*pb.Glance_Stage{{Step: open}}})
		for step, _ := r.LacksReceipts(0); step < open; step++ {
			r.Decided(time.Now(), &pb.Receipt{
				Step: step, Members: []*pb.Receipt_Member{{Id: 1, Weight: 8}}, Dropped: []*pb.Drop{{Id: step, Reason: pb.Drop_REASON_TOO_SLOW}},
			})
		}
	}
	if len(r.rounds) != backfillSteps+2 || r.totals.Committed != 2 || r.totals.Drops["too_slow"] != 2 || r.samples != 16 {
		t.Errorf("it shows %d rounds, and counts %+v and %v samples", len(r.rounds), r.totals, r.samples)
	}
}
