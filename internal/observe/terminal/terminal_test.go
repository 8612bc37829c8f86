package terminal

import (
	"context"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/ledger/credit"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/staged"
	"github.com/commonweal/swarmweave/trainer"
)

func TestNoPeerCanSteerATable(t *testing.T) {
	const hostile = "a\x1b[2J\tb\nc"
	run := staged.New(1, 3)
	run.Glance.Stages[0].Seats[0].Name = hostile
	run.Work(44)
	run.Decide("")
	var out strings.Builder
	testkit.Check(t, Run(&out, run.Overview()))
	run.WithRecord(func(r *observe.Record) { testkit.Check(t, Peers(&out, r.Standings())) })
	testkit.Check(t, Receipts(&out, []trainer.Receipt{{Aborted: hostile, Dropped: []trainer.Drop{{Name: hostile}}}}))
	testkit.Check(t, Volunteer(&out, Machine{trainer.Status{Name: hostile, Connected: true, Joined: true, Dropped: hostile}, &credit.Standing{Name: hostile, Unit: hostile, Machines: 1}}))
	if text := out.String(); strings.ContainsAny(text, "\x1b\t") || strings.Count(text, "a\ufffd[2J\ufffdb\ufffdc") != 9 {
		t.Error(text)
	}
}

func TestTheLineStaysBelowTheLog(t *testing.T) {
	const shown = "stage 2 | step 7 | share 12.5% | [##########..........]  50%"
	var out strings.Builder
	line := &Line{to: &out, width: func() int { return len(shown) + 1 }}
	ctx, stop := context.WithCancel(t.Context())
	line.Follow(ctx, func() (Machine, error) {
		if out.Len() > 0 && ctx.Err() == nil {
			testkit.Must(line.Write([]byte("news\n")))
			stop()
		}
		return Machine{Status: trainer.Status{Connected: true, Joined: true, Stage: 2, Step: 7, Share: 0.125, HandedIn: true, Progress: 0.5}}, nil
	})
	if blank := "\r" + strings.Repeat(" ", len(shown)) + "\r"; out.String() != shown+blank+"news\n"+shown+blank {
		t.Errorf("got %q", &out)
	}
}
