// Package ledger is one coordinator's copy of what all must agree on. Package records says what that is.
//
// Each coordinator embeds one etcd member. This package sees to what etcd does not:
//   - that a member on an old or empty disk catches up before it votes (compare.go decides, rejoin.go acts);
//   - that a dead leader is replaced at once (detector.go decides, monitor.go acts);
//   - that a damaged copy is never used (verify.go checks it before each start and each copy, scrub.go while it runs),
//     and that the coordinator outlives it (quarantine.go, crash.go);
//   - that a copy which differs from the others does not spread (vouch.go with a leader, collate.go without);
//   - the port at which coordinators ask each other for these (replica.go answers, caller.go asks);
//   - founding a run, backing it up, and changing its coordinators (council.go, retire.go).
package ledger

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Config says how to open a coordinator's ledger.
type Config struct {
	Dir string
	// Address is the coordinator's HOST:PORT; the ledger listens on PORT+1. It is needed only while Dir is empty.
	Address string
	// JoinToken is needed only while Dir is empty.
	JoinToken string
	// Force trusts the disks of a bare majority after an outage. If one is out of date, receipts are lost.
	Force bool
	// UpToDate trusts them too, but gives up nothing that a peer can show.
	UpToDate bool
	// Recover starts from the same disks as Force does, but gives nothing up, and waits for witnesses.
	Recover bool
	// Continues says that this process has only closed the ledger to regroup, and knew it to be up to date.
	Continues bool
	// HasRestarted says that this process follows one that has crashed.
	HasRestarted bool
	// MemoryDir is where a coordinator notes what it has confirmed. It is no part of the disk that Dir is on, and may be empty.
	MemoryDir string
	// RelayRate is the most that the coordinator passes on between peers, in bytes a second.
	RelayRate float64
	Log       *slog.Logger

	// isForcedToJoin says that Force was given on an empty folder. That starts with those that are forced, but gives nothing up by itself.
	isForcedToJoin bool
	// listenAt lets tests put a proxy on the port that the others dial.
	listenAt string
}

// A Ledger is one coordinator's voting, caught-up copy of the run's records. It is safe for concurrent use.
type Ledger struct {
	*records.Book
	folder  *folder
	replica *replica
	server  *etcdserver.EtcdServer
	client  *clientv3.Client

	stop       context.CancelFunc
	background sync.WaitGroup
	resigning  atomic.Bool
	stale      atomic.Bool
	isUnproved atomic.Bool
	era        atomic.Pointer[Era]

	mu     sync.Mutex
	leader string
	// leadership ends when the leader changes.
	leadership    context.Context
	endLeadership context.CancelFunc
}

// Open joins or rejoins the run, and returns once this coordinator has caught up and votes. That may take until other
// coordinators return: it logs what it waits for. ctx bounds the opening alone.
func Open(ctx context.Context, config Config) (*Ledger, error) {
	if config.Log == nil {
		config.Log = slog.New(slog.DiscardHandler)
	}
	folder, err := openFolder(config)
	if err != nil {
		return nil, err
	}
	isStale, isCopy := folder.isStale(), folder.isCopy() // before a start that may be slow
	replica, err := openReplica(folder, config)
	if err != nil {
		return nil, err
	}
	replica.isVouchedFor, replica.regroups = config.UpToDate, config.Continues
	server, err := replica.rejoin(ctx, config.Force || config.Recover)
	if err != nil {
		replica.close()
		return nil, err
	}
	replica.formed.Store(replica.generation.Load())
	running, stop := context.WithCancel(context.Background())
	l := &Ledger{folder: folder, replica: replica, server: server, client: v3client.New(server), stop: stop}
	l.stale.Store(isStale)
	l.leadership, l.endLeadership = context.WithCancel(context.Background())
	l.keepInTouch(running)
	l.disarm(ctx)
	if l.Book, err = records.Open(ctx, store{l}, folder.authority.Pin()); err != nil {
		l.Close()
		if errors.Is(err, ErrDamaged) {
			return Open(ctx, config)
		}
		return nil, err
	}
	if l.Voters() > 1 && (isStale || isCopy) { // Other logs have spoken for it, but they may all be old.
		l.markStale()
	} else if !l.IsCopy() && !isStale { // Only its peers can speak for a lone one.
		l.Adopt()
	}
	l.every(running, birthmarkRenewal, l.renewBirthmark)
	l.background.Go(func() { replica.scrub(running, server) })
	l.every(running, maintenanceInterval, func() {
		if err := l.maintain(running, defaultRetention); err != nil && running.Err() == nil {
			config.Log.Warn("could not prune the ledger; it will be tried again", "error", err)
		}
	})
	return l, nil
}

// keepInTouch starts following who the coordinators are and which of them leads, until ctx ends.
func (l *Ledger) keepInTouch(ctx context.Context) {
	members := l.Coordinators()
	l.replica.remember(members)
	l.background.Go(func() { l.replica.monitorLeader(ctx, l.server) })
	l.every(ctx, tick/2, func() { l.noteLeader() })
	l.every(ctx, announceInterval, func() {
		before := members // One that restarts is no member for a moment, so it takes two looks to forget it.
		members = l.Coordinators()
		l.replica.remember(union(before, members))
	})
	l.every(ctx, announceInterval, func() {
		l.replica.announce(ctx, l.Coordinators(), announcePath)
		l.replica.summonFormer(ctx, l.server)
	})
	l.every(ctx, announceInterval, func() { l.stopIfLeftBehind(ctx) })
}

func (l *Ledger) every(ctx context.Context, interval time.Duration, do func()) {
	l.background.Go(func() {
		for pause(ctx, interval) == nil {
			do()
		}
	})
}

func pause(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}

// Close stops this member. A leader first hands over to another, which spares the run an election.
func (l *Ledger) Close() {
	l.stop()
	l.background.Wait()
	_ = l.client.Close() // It has no connection, and always reports that it was cancelled.
	handOver(l.server)
	l.replica.close()
	l.renewBirthmark()
	l.noteLeader()
}

// Done is closed once the ledger has stopped: after Close, because the run no longer counts this member, or because its
// copy is damaged. Opening it again mends those.
func (l *Ledger) Done() <-chan struct{} { return l.server.StopNotify() }

// Authority returns the run's authority.
func (l *Ledger) Authority() *identity.Authority { return l.folder.authority }

// Address returns this coordinator's HOST:PORT.
func (l *Ledger) Address() string { return l.folder.address }

// Coordinators returns every coordinator's HOST:PORT, sorted, whether or not it is up.
func (l *Ledger) Coordinators() []string { return addressesOf(l.server.Cluster().Members()) }

// Voters returns how many coordinators have a vote, whether or not they are up.
func (l *Ledger) Voters() int { return len(votersAmong(l.server.Cluster().Members())) }

// Leader returns the HOST:PORT of the coordinator that should conduct the stages, or "" if none is known.
func (l *Ledger) Leader() (address string, self bool) {
	address, _ = l.noteLeader()
	return address, address == l.folder.address
}

// Leads says whether this coordinator is the leader.
func (l *Ledger) Leads() bool {
	_, self := l.Leader()
	return self
}

// LeaderChanged is closed when Leader's answer next changes. Call it before Leader, so as to miss no change.
func (l *Ledger) LeaderChanged() <-chan struct{} {
	_, leadership := l.noteLeader()
	return leadership.Done()
}

// noteLeader is also polled, because etcd announces a new leader but not the loss of one.
func (l *Ledger) noteLeader() (leader string, leadership context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if leader := leaderOf(l.server); leader != l.leader {
		l.endLeadership()
		l.leader = leader
		l.leadership, l.endLeadership = context.WithCancel(context.Background())
	}
	return l.leader, l.leadership
}
