package crowd

import (
	"context"
	"log/slog"
	"math"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Under the race detector, this also shows that stages which work side by side share nothing unguarded.
func TestARealCoordinatorCommitsACrowdsRounds(t *testing.T) {
	const stages = 4
	dir := testkit.Must(os.MkdirTemp("", "crowd-")) // t.TempDir may be too long for a socket
	defer os.RemoveAll(dir)
	settings := &pb.Settings{Values: 1e6, Stages: stages, GroupMin: 2, GroupMax: 4, DeadlineMs: 60_000}
	testkit.Check(t, ledger.Init(dir, testkit.CoordinatorAddress(t), settings))
	token := testkit.Must(ledger.ReadToken(dir))
	ctx, stop := context.WithTimeout(t.Context(), testkit.Patience)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() {
		if err := coordinator.Run(ctx, ledger.Config{Dir: dir, Log: slog.New(slog.DiscardHandler)}); err != nil {
			t.Error(err)
		}
	})

	script := Script{Start: time.Now(), Volunteers: 24, Rounds: 1000, Every: time.Second, Transfer: time.Second / 2, Churn: 50}
	c := newCrowd(script, identity.Invite{Coordinators: token.Coordinators, Pin: token.Authority.Pin(), Ticket: token.Authority.SignTicket(time.Time{}, 0)})
	running.Go(func() { _ = c.run(ctx, 0, 1) }) // It ends by being cancelled.
	testkit.Eventually(t, "four commits in every stage", func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		var commits [stages]int
		for _, o := range c.outcomes {
			if o.Told > 0 {
				commits[o.Stage]++
			}
		}
		return min(commits[0], commits[1], commits[2], commits[3]) >= 4
	})
}

func TestChurnIsAsScripted(t *testing.T) {
	script := Script{Start: time.Unix(1e9, 0), Volunteers: 10_000, Rounds: 60, Every: 10 * time.Second, Churn: 1}
	deaths := 0.0
	for slot := range script.Volunteers {
		for l := (life{slot: slot}); script.death(l).Before(script.end()); l.generation++ {
			deaths++
		}
	}
	if math.Abs(deaths-1000) > 100 {
		t.Errorf("%v of 10,000 die in ten minutes", deaths)
	}
}

func TestTheJudgeGoesByTheLastMemberOfAnyProcess(t *testing.T) {
	script := &Script{Start: time.Unix(1e9, 0), Volunteers: 2, Rounds: 2, Every: 10 * time.Second}
	at := func(ms time.Duration) time.Time { return script.Start.Add(ms * time.Millisecond) }
	records := []Record{
		{Script: script, Outcomes: []Outcome{{Step: 1, Told: 1, FinishedAt: at(4100), ToldAt: at(4200)}, {Step: 2, Told: 2, ToldAt: at(16_500)}}},
		{Script: script, Outcomes: []Outcome{{Step: 1, Told: 1, FinishedAt: at(4000), ToldAt: at(4800)}}},
		{KilledAt: at(14_000)},
	}
	var out strings.Builder
	testkit.Check(t, Judge(&out, records))
	for _, want := range []string{"2 of 2 steps committed", "last digest 1 0.70", "leader's death 1 2.50"} {
		if !strings.Contains(strings.Join(strings.Fields(out.String()), " "), want) {
			t.Errorf("no %q in\n%s", want, &out)
		}
	}
	if Judge(&out, records[1:]) == nil {
		t.Error("a step without a receipt passes")
	}
	last := &records[0].Outcomes[1]
	for _, last.Retried = range []bool{false, true} {
		if last.ToldAt = at(21_000); (Judge(&out, records) == nil) != last.Retried {
			t.Errorf("a step outlasts the script, and is judged wrongly if it was retried: %v", last.Retried)
		}
	}
}
