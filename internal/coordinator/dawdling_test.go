package coordinator

import (
	"context"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator/conductor"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// No way is known to make a conductor dawdle, so its watcher is told that a day has passed since its last glance.
func TestALoneCoordinatorReplacesAConductorThatLeavesARoundOpen(t *testing.T) {
	config := ledger.Config{Dir: testkit.Must(os.MkdirTemp("", "run-")), Log: slog.New(slog.DiscardHandler)}
	defer os.RemoveAll(config.Dir)
	settings := &pb.Settings{Values: 1, Stages: 1, GroupMin: 1, GroupMax: 2, DeadlineMs: uint32(time.Hour.Milliseconds())}
	testkit.Check(t, ledger.Init(config.Dir, testkit.CoordinatorAddress(t), settings))
	l := testkit.Must(ledger.Open(t.Context(), config))
	defer l.Close()
	c := &Coordinator{ledger: l, authority: l.Authority(), log: config.Log}
	w := &watcher{Coordinator: c}
	ctx, stop := context.WithCancel(t.Context())
	defer c.running.Wait()
	defer stop()
	testkit.Check(t, c.openRollCall(ctx, true))
	c.running.Go(func() { c.leadWhenElected(ctx) })

	var number uint64
	var current *term
	report := func(handIn *pb.HandIn) *pb.Glance_Stage {
		if current = c.term.Load(); current == nil {
			return nil
		}
		number++
		c.drive(current, func(now time.Time) {
			for id, handIn := range []*pb.HandIn{handIn, nil} {
				report := &pb.Report{Life: 1, Number: number, Step: 1, Hello: &pb.Hello{}, Address: "open:7400", HandIn: handIn}
				current.conductor.Hear(now, conductor.Arrival{ID: uint64(id + 1), Report: report})
			}
		})
		return w.glance(ctx, 0).Stages[0]
	}
	testkit.Eventually(t, "both seated", func() bool { return len(report(nil).GetSeats()) == 2 })
	if w.glance(ctx, 24*time.Hour); current.ctx.Err() != nil {
		t.Fatal("it was replaced for waiting for a hand-in")
	}
	testkit.Eventually(t, "a round open", func() bool {
		stage := report(&pb.HandIn{Id: 1, Weight: 1})
		return stage != nil && stage.ElapsedMs != nil && !stage.Decided
	})
	dawdler := current
	w.glance(ctx, 24*time.Hour)
	if why := context.Cause(dawdler.ctx); why != errDawdled {
		t.Fatal("its term's end is ", why)
	}
	testkit.Eventually(t, "a new term", func() bool { next := c.term.Load(); return next != nil && next.ledger.Epoch > dawdler.ledger.Epoch })
}
