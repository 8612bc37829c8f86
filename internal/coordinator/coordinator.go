// Package coordinator is the daemon that keeps the roster, plans and receipts. The one whose etcd member
// leads drives package conductor for all stages; the others stand by, and relay for peers that cannot reach it.
package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/commonweal/swarmweave/internal/computer"
	"github.com/commonweal/swarmweave/internal/coordinator/watchdog"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/switchboard"
)

// A Coordinator serves for as long as its ledger does.
type Coordinator struct {
	pb.UnimplementedCoordinatorServer
	ledger      *ledger.Ledger
	authority   *identity.Authority
	credentials *identity.Credentials
	server      *control.Server
	log         *slog.Logger
	dir         string
	relayRate   float64
	computer    *pb.Host         // nil at a loopback address
	clock       func() time.Time // the conductor's
	readers     readers
	unpacking   chan struct{} // full while a large recipe is looked at
	admitting   chan struct{} // has a token for each stream that is being made a session
	running     sync.WaitGroup
	scribe      control.Scribe
	relay       relay
	twins       twins
	traced      traced
	credence    credence
	memo        memo
	inventory   inventory
	returns     returns
	holes       knownHoles
	probes      probes
	rollCall    rollCall
	watchdog    watchdog.Watchdog
	watcher     *watcher
	refusals    rate.Sometimes // of newcomers, for the log
	// term is nil unless this coordinator conducts. It changes only under the lock, for which reports need not wait.
	term atomic.Pointer[term]
	// recordedAt is when this coordinator last saw the open rounds recorded, by whichever leader.
	recordedAt atomic.Value

	mu         sync.Mutex
	sessions   map[*session]bool
	sessionsOf map[identity.ID][]*session // without those that are relayed
	revoked    []identity.ID              // it only grows, so orders may share it
	told       *pb.Controls               // see noteControls
}

// Run is a coordinator from its start until ctx ends.
func Run(ctx context.Context, config ledger.Config) error { return run(ctx, config, time.Now) }

func run(ctx context.Context, config ledger.Config, clock func() time.Time) error {
	config, err := config.WithoutUsedWord()
	if err != nil {
		return err
	}
	var warnedAt time.Time
	for ctx.Err() == nil {
		l, err := ledger.Open(ctx, config)
		if err == nil {
			err = serveEachEra(ctx, l, config, clock)
			config = config.WithoutWord()
			config.Continues = errors.Is(err, ledger.ErrRegroups)
			if config.Continues || errors.Is(err, ledger.ErrDamaged) || isClosed(l.Done()) {
				err = nil // opening it again mends that
			}
			l.Close()
		}
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			if time.Since(warnedAt) > time.Minute {
				warnedAt = time.Now()
				config.Log.Error("this coordinator answers nobody until its disk has room; free some", "error", err)
			}
			select {
			case <-ctx.Done():
			case <-time.After(time.Second):
			}
		} else if err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// serveEachEra starts afresh with each era, so that a coordinator which has run on calls the roll with those that have not.
func serveEachEra(ctx context.Context, l *ledger.Ledger, config ledger.Config, clock func() time.Time) error {
	for {
		during, era := l.EnterEra(ctx)
		err := serve(during, l, era.Number, config, clock)
		era.End(nil)
		if !errors.Is(context.Cause(during), ledger.ErrEraOver) {
			return err
		}
		config.Log.Info("calling the roll", "why", ledger.ErrEraOver)
		if !errors.Is(err, errWordUnused) {
			config = config.WithoutWord()
		}
	}
}

func (c *Coordinator) listenForPeers() (net.Listener, error) {
	_, port, _ := net.SplitHostPort(c.ledger.Address())
	listener, err := net.Listen("tcp", ":"+port)
	if err != nil {
		return nil, fmt.Errorf("cannot listen on port %s, which peers know this coordinator by (stop what uses it): %w", port, err)
	}
	return listener, nil
}

// serve answers peers and the organiser until ctx ends or the ledger stops.
func serve(ctx context.Context, l *ledger.Ledger, era uint64, config ledger.Config, clock func() time.Time) error {
	credentials, err := l.Authority().NewCoordinator()
	if err != nil {
		return err
	}
	c := &Coordinator{ledger: l, authority: l.Authority(), credentials: credentials, log: config.Log, sessions: map[*session]bool{}}
	c.dir, c.clock, c.readers.turns = config.Dir, clock, map[queue]map[identity.ID]*turn{}
	c.unpacking, c.scribe.Authority = make(chan struct{}, 1), c.authority
	c.admitting = make(chan struct{}, mostAdmitting)
	c.refusals.Interval, c.probes.told.Interval = time.Minute, time.Minute
	l.NoteProved(false)
	defer c.returns.forget()
	c.relayRate, c.sessionsOf = config.RelayRate, map[identity.ID][]*session{}
	if err := c.checkOwnLevel(ctx); err != nil {
		return err
	}
	if c.revoked, err = l.Revoked(ctx); err != nil {
		return err
	}
	if config, err = c.withoutOutdatedForce(ctx, config); err != nil {
		return err
	}
	listener, err := c.listenForPeers()
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := c.useWord(ctx, config); err != nil {
		return err
	}
	if config.Force {
		if err := c.insist(ctx, func() error { return l.Pardon(ctx, time.Now()) }); err != nil {
			return err
		}
	}
	if err := c.readCredence(ctx); err != nil {
		return err
	}
	if err := c.openMemo(ctx, config.MemoryDir); err != nil {
		return err
	}
	if err := c.openRollCall(ctx, era, config); err != nil {
		return err
	}
	w := &watcher{Coordinator: c}
	c.watcher = w
	w.followSettings()
	admin, err := c.serveAdmin(config.Dir, w)
	if err != nil {
		return err
	}
	defer admin.Close()

	served := make(chan struct{})
	defer close(served)
	go c.watchForStalls(served, config.HasRestarted) // stopping can get stuck too

	ctx, stop := context.WithCancelCause(ctx)
	if !ledger.IsLoopback(l.Address()) {
		c.computer = computer.This(credentials.Run())
	}
	server := control.NewServer(credentials)
	c.server = server
	server.Host(switchboard.NewBoard(ctx, c.relayRate, c.ring))
	for _, id := range c.revoked {
		server.Bar(id)
	}
	pb.RegisterCoordinatorServer(server, c)
	pb.RegisterBundlesServer(server, bundles{of: c})
	pb.RegisterWatchServer(server, w)
	pb.RegisterDiagnosticsServer(server, newDiagnostics(w))
	c.running.Go(func() { _ = server.Serve(control.Tuned{Listener: listener}) }) // it ends only by Stop
	c.running.Go(func() { c.sendHeartbeats(ctx) })
	c.running.Go(func() { c.followCredence(ctx) })
	c.running.Go(func() { _ = l.WatchRevoked(ctx, c.applyRevocation) }) // it ends only with the ledger
	c.running.Go(func() { _ = l.WatchRecipe(ctx, w.followSettings) })
	c.running.Go(func() { _ = l.WatchControls(ctx, c.noteControls) })
	c.running.Go(func() { _ = l.WatchRounds(ctx, func() { c.recordedAt.Store(time.Now()) }) })
	c.running.Go(func() {
		c.callTheRoll(ctx)
		l.NoteProved(isClosed(c.rollCall.over))
		c.noteRollCall(ctx)
		c.running.Go(func() { stop(c.tendCouncil(ctx)) })
		c.running.Go(func() { c.tendLevel(ctx) })
		c.awaitValues(ctx)
		w.followSettings()
		c.leadWhenElected(ctx)
	})
	c.running.Go(func() { w.run(ctx) })
	l.NoteServing(true)
	defer l.NoteServing(false)
	c.log.Info("serving", "address", l.Address())
	select {
	case <-ctx.Done():
	case <-l.Done():
	}
	stop(nil)
	server.Stop()
	c.running.Wait()
	c.relay.close()
	if why := context.Cause(ctx); errors.Is(why, ledger.ErrRegroups) {
		return why
	}
	return nil
}
