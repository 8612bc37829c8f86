package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

// A stoppedClock stands still from stop until its conductor's term ends. So that one keeps turning, and no deadline comes.
type stoppedClock struct {
	slog.Handler
	at atomic.Pointer[time.Time]
}

func (c *stoppedClock) stop() { c.at.Store(new(time.Now())) }

func (c *stoppedClock) now() time.Time {
	if at := c.at.Load(); at != nil {
		return *at
	}
	return time.Now()
}

func (c *stoppedClock) Handle(ctx context.Context, record slog.Record) error {
	if record.Message == "stopped conducting" {
		c.at.Store(nil)
	}
	return c.Handler.Handle(ctx, record)
}

// With real peers, of which one stops handing in. Only a deadline can end that round.
func TestAConductorThatLeavesARoundOpenIsReplacedAndTheStepDecided(t *testing.T) {
	t.Parallel()
	for _, count := range []int{1, 3} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			const deadline = 2 * time.Second
			dir := testkit.Must(os.MkdirTemp("", "run-"))
			defer os.RemoveAll(dir)
			var running sync.WaitGroup
			defer running.Wait()
			ctx, stop := context.WithTimeout(t.Context(), testkit.Patience)
			defer stop()
			start := func(daemon func() error) {
				running.Go(func() {
					if err := daemon(); err != nil {
						t.Error(err)
					}
				})
			}
			logs, folder := slog.NewTextHandler(t.Output(), nil), func(i int) string { return filepath.Join(dir, fmt.Sprint(i)) }
			address := testkit.CoordinatorAddress(t)
			testkit.Check(t, ledger.Init(folder(0), address, &pb.Settings{
				Values: 1, Stages: 1, GroupMin: 1, GroupMax: 2, DeadlineMs: uint32(deadline.Milliseconds()), Coordinators: uint32(count),
			}))
			token, clocks := testkit.Must(ledger.ReadToken(folder(0))), make([]stoppedClock, count)
			for i := range clocks {
				clocks[i].Handler = logs
				config := ledger.Config{Dir: folder(i), Log: slog.New(&clocks[i])}
				if i > 0 {
					config.Address, config.JoinToken = testkit.CoordinatorAddress(t), token.Encode()
				}
				start(func() error { return run(ctx, config, clocks[i].now) })
			}
			var trainers []trainer.Client
			for i := range 2 {
				config := peer.Config{
					Invite: identity.Invite{Coordinators: []string{address}, Pin: token.Authority.Pin(), Ticket: token.Authority.SignTicket(time.Time{}, 0)},
					Dir:    folder(count + i), Name: fmt.Sprint("peer-", i), Log: slog.New(logs), UpLimit: 1 << 22, DownLimit: 1 << 22, MemoryBytes: 1 << 30,
				}
				start(func() error { return peer.Run(ctx, config) })
				trainers = append(trainers, trainer.Client{Socket: filepath.Join(config.Dir, trainer.SocketName)})
			}
			testkit.Eventually(t, "both placed", func() bool {
				status, err := trainers[0].Status(ctx)
				return err == nil && status.StagePeers == 2 && status.Reachable
			})
			input := filepath.Join(dir, "input")
			testkit.Check(t, os.WriteFile(input, make([]byte, 4), 0o600))
			decide := func(step uint64) *trainer.Receipt {
				reply, err := trainers[0].Average(ctx, step, input, 1)
				if reply.Receipt == nil {
					t.Fatalf("step %d is not decided: %v", step, err)
				}
				return reply.Receipt
			}
			first := &trainer.Receipt{}
			for len(first.Members) < 2 { // Only a member of one step is waited for in the next.
				step := first.Step + 1
				running.Go(func() { _, _ = trainers[1].Average(ctx, step, input, 1) })
				first = decide(step)
			}
			testkit.Eventually(t, "a conductor", func() bool {
				for i := range clocks {
					var status Status
					if local.GetJSON(ctx, filepath.Join(folder(i), SocketName), "/status", &status) == nil && status.Peers == 2 {
						clocks[i].stop()
						return true
					}
				}
				return false
			})
			if second := decide(first.Step + 1); second.Epoch == first.Epoch {
				t.Error("the conductor did not dawdle")
			}
			decide(first.Step + 2)
		})
	}
}

func TestNoConductorIsReplacedForARoundOfWhichItHearsNoPeer(t *testing.T) {
	for _, unheard := range []bool{false, true} {
		glance := &pb.Glance{Stages: []*pb.Glance_Stage{{Step: 7, ElapsedMs: new(uint32(500)), Unheard: unheard}}}
		d := dawdling{}
		if d.look(time.Second, time.Second, glance); d.look(time.Hour, time.Second, glance) == unheard {
			t.Errorf("it hears no peer: %v, and the round has lasted %v", unheard, d[0].lasted)
		}
	}
}
