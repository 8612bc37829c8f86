// Package endtoend_test runs real coordinators, peers and trainers' clients in one process, on loopback.
// Its tests judge answers, never times. Faults on a shaped network are the lab's business.
package endtoend_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/trainer"
)

const (
	values = 50_000 // twelve chunks and a short one
	// Without a limit, rehearsals on loopback would take every core.
	limitBytesPerSecond = 1e6
)

// A swarm is a run, with one coordinator unless a test starts its own.
type swarm struct {
	*testing.T
	ctx        context.Context
	dir        string
	log        *slog.Logger
	founder    ledger.Config
	token      identity.Token
	stages     uint32
	volunteers []*volunteer
}

// A volunteer is one peer through its restarts, and its trainer.
type volunteer struct {
	trainer.Client
	config peer.Config
	id     string
	stop   func()
	// isToBeRevoked lets it end with that error.
	isToBeRevoked atomic.Bool
}

func newSwarm(t *testing.T, groupMax uint32, changes ...func(*pb.Settings)) *swarm {
	s := newRun(t, groupMax, changes...)
	s.coordinate(s.founder)
	return s
}

// newRun starts no coordinator.
func newRun(t *testing.T, groupMax uint32, changes ...func(*pb.Settings)) *swarm {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*testkit.Patience)
	t.Cleanup(cancel)
	s := &swarm{T: t, ctx: ctx, dir: testkit.Must(os.MkdirTemp("", "swarm-"))} // t.TempDir may be too long for a socket
	logFile := testkit.Must(os.Create(filepath.Join(s.dir, "log")))
	s.log = slog.New(slog.NewTextHandler(logFile, nil))
	t.Cleanup(func() {
		if logFile.Close(); t.Failed() {
			t.Logf("%s", testkit.Must(os.ReadFile(logFile.Name())))
		}
		os.RemoveAll(s.dir)
	})

	s.founder = ledger.Config{Dir: filepath.Join(s.dir, "coordinator"), Address: testkit.CoordinatorAddress(t), Log: s.log}
	settings := &pb.Settings{Values: values, Stages: 1, GroupMin: 1, GroupMax: groupMax, DeadlineMs: uint32(testkit.Patience.Milliseconds())}
	for _, change := range changes {
		change(settings)
	}
	testkit.Check(t, ledger.Init(s.founder.Dir, s.founder.Address, settings))
	s.token, s.stages = testkit.Must(ledger.ReadToken(s.founder.Dir)), settings.Stages
	return s
}

func (s *swarm) coordinate(config ledger.Config) (stop func()) {
	return s.background(func(ctx context.Context) error { return coordinator.Run(ctx, config) })
}

// background runs a daemon until it is stopped, or the test ends.
func (s *swarm) background(run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	running.Go(func() {
		if err := run(ctx); err != nil {
			s.Error(err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	s.Cleanup(stop)
	return stop
}

func (s *swarm) peerConfig(name string) peer.Config {
	authority := s.token.Authority
	return peer.Config{
		Invite: identity.Invite{Coordinators: s.token.Coordinators, Pin: authority.Pin(), Ticket: authority.SignTicket(time.Time{}, 0)},
		Dir:    filepath.Join(s.dir, name), Name: name, Log: s.log.With("self", name),
		UpLimit: limitBytesPerSecond, DownLimit: limitBytesPerSecond, MemoryBytes: 1 << 30,
	}
}

// add starts some peers, each with the same changes to its configuration.
func (s *swarm) add(count int, changes ...func(*peer.Config)) []*volunteer {
	for range count {
		v := &volunteer{config: s.peerConfig(fmt.Sprint("peer-", len(s.volunteers)))}
		for _, change := range changes {
			change(&v.config)
		}
		v.Socket = filepath.Join(v.config.Dir, trainer.SocketName)
		s.volunteers = append(s.volunteers, v)
		s.start(v)
	}
	return s.volunteers[len(s.volunteers)-count:]
}

func (s *swarm) start(v *volunteer) {
	v.stop = s.background(func(ctx context.Context) error {
		if err := peer.Run(ctx, v.config); !v.isToBeRevoked.Load() || !strings.Contains(fmt.Sprint(err), "it was revoked") {
			return err
		}
		return nil
	})
}

// settle waits until one plan has placed all peers, and they know that they can be dialled.
func (s *swarm) settle() {
	s.Helper()
	for _, v := range s.volunteers {
		testkit.Eventually(s, v.config.Name+" placed", func() bool {
			status, err := v.Status(s.ctx)
			v.id = status.ID
			return err == nil && status.StagePeers == len(s.volunteers) && status.Reachable
		})
	}
}
