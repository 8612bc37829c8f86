// Package ledger keeps what a run's coordinators must agree on: settings, roster, plans and receipts.
//
// Each coordinator embeds one etcd member. The records are in records.go, term.go and roster.go. The rest sees to
// what etcd does not: that a member on an old or empty disk catches up before it votes (start with compare.go).
package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/pb"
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
	Log   *slog.Logger

	// listenAt lets tests put a proxy on the port that the others dial.
	listenAt string
}

// A Ledger is one coordinator's voting, caught-up copy of the run's records. It is safe for concurrent use.
type Ledger struct {
	folder   *folder
	door     *door
	server   *etcdserver.EtcdServer
	client   *clientv3.Client
	settings *pb.Settings
	log      *slog.Logger

	stop       context.CancelFunc
	background sync.WaitGroup

	mu     sync.Mutex
	leader string
	// reign ends when the leader changes.
	reign    context.Context
	endReign context.CancelFunc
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
	door, err := openDoor(folder, config)
	if err != nil {
		return nil, err
	}
	server, err := door.rejoin(ctx, config.Force)
	if err != nil {
		door.close()
		return nil, err
	}
	running, stop := context.WithCancel(context.Background())
	l := &Ledger{
		folder: folder, door: door, server: server, client: v3client.New(server),
		settings: &pb.Settings{}, log: config.Log, stop: stop,
	}
	l.reign, l.endReign = context.WithCancel(context.Background())
	members := l.Coordinators()
	door.remember(members)
	l.background.Go(func() { door.keepVigil(running, server) })
	l.every(running, tick/2, func() { l.noteLeader() })
	l.every(running, knockInterval, func() {
		before := members // One that restarts is no member for a moment, so it takes two looks to forget it.
		members = l.Coordinators()
		door.remember(union(before, members))
	})
	l.every(running, knockInterval, func() { door.knock(running, l.Coordinators()) })
	l.every(running, tidyInterval, func() {
		if err := l.tidy(running, defaultRetention); err != nil && running.Err() == nil {
			l.log.Warn("could not tidy the ledger; it will be tried again", "error", err)
		}
	})
	found, err := l.read(ctx, clientv3.OpGet(settingsKey))
	if err == nil {
		err = proto.Unmarshal(found.value(0), l.settings)
	}
	if err != nil {
		l.Close()
		return nil, err
	}
	return l, nil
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
	l.door.close()
	l.noteLeader()
}

// Done is closed once the ledger has stopped: after Close, or because the run no longer counts this member. Opening
// it again mends that.
func (l *Ledger) Done() <-chan struct{} { return l.server.StopNotify() }

// Authority returns the run's authority.
func (l *Ledger) Authority() *identity.Authority { return l.folder.authority }

// Settings returns the run's settings. Do not change them.
func (l *Ledger) Settings() *pb.Settings { return l.settings }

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

// LeaderChanged is closed when Leader's answer next changes. Call it before Leader, so as to miss no change.
func (l *Ledger) LeaderChanged() <-chan struct{} {
	_, reign := l.noteLeader()
	return reign.Done()
}

// noteLeader is also polled, because etcd announces a new leader but not the loss of one.
func (l *Ledger) noteLeader() (leader string, reign context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if leader := leaderOf(l.server); leader != l.leader {
		l.endReign()
		l.leader = leader
		l.reign, l.endReign = context.WithCancel(context.Background())
	}
	return l.leader, l.reign
}

// ErrUnknown means that no majority answered in time. A write may or may not have happened: repeat it to find out.
var ErrUnknown = errors.New("no majority of the coordinators answered")

// An outcome is what a transaction did.
type outcome struct{ *clientv3.TxnResponse }

// value returns what the transaction's i-th operation read, or nil.
func (o outcome) value(i int) []byte {
	if values := o.values(i); len(values) > 0 {
		return values[0]
	}
	return nil
}

func (o outcome) values(i int) (values [][]byte) {
	for _, pair := range o.Responses[i].GetResponseRange().GetKvs() {
		values = append(values, pair.Value)
	}
	return values
}

// try runs one transaction. It gives up when the leader changes, as what was sent to the old one is never answered.
func (l *Ledger) try(ctx context.Context, conditions []clientv3.Cmp, then, otherwise []clientv3.Op) (outcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, reign := l.noteLeader()
	defer context.AfterFunc(reign, cancel)()
	var response *clientv3.TxnResponse
	err := whileRunning(ctx, l.server, func(ctx context.Context) (err error) {
		response, err = l.client.Txn(ctx).If(conditions...).Then(then...).Else(otherwise...).Commit()
		return err
	})
	if err != nil {
		return outcome{}, fmt.Errorf("%w (%w): check that most of them are up and reach each other", ErrUnknown, err)
	}
	return outcome{response}, nil
}

// insist repeats a transaction that is safe to repeat until it is answered.
func (l *Ledger) insist(ctx context.Context, conditions []clientv3.Cmp, then, otherwise []clientv3.Op) (outcome, error) {
	for {
		result, err := l.try(ctx, conditions, then, otherwise)
		if err == nil || stopping(l.server) || pause(ctx, tick) != nil {
			return result, err
		}
	}
}

// read sees everything that was confirmed, by any coordinator, before it began, unless all the gets are serializable.
func (l *Ledger) read(ctx context.Context, gets ...clientv3.Op) (outcome, error) {
	defer l.door.watch(ctx, l.server)()
	return l.insist(ctx, nil, gets, nil)
}
