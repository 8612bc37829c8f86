package ledger

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/backend"

	"github.com/commonweal/swarmweave/internal/ledger/integrity"
	"github.com/commonweal/swarmweave/internal/ledger/records"
)

const maintenanceInterval = time.Minute

// A retention bounds the database.
type retention struct {
	records.Retention
	slackBytes int64 // Free space that is not worth a pause to win back.
}

// The byte budget also bounds what a restarted coordinator copies from the leader.
var defaultRetention = retention{
	Retention:  records.Retention{ReceiptsPerStage: 4096, ReceiptBytes: 256 << 20, NewestPlans: 64, Volunteers: 50_000},
	slackBytes: 64 << 20,
}

// NoteProved says whether the roll call is over. Until then no record is dropped.
func (l *Ledger) NoteProved(isProved bool) { l.isUnproved.Store(!isProved) }

// maintain has the leader drop old records, and any member shrink its own file.
func (l *Ledger) maintain(ctx context.Context, keep retention) error {
	l.disarm(ctx)
	if l.Leads() && !l.isUnproved.Load() {
		if err := l.prune(ctx, keep); err != nil {
			return err
		}
	}
	return l.shrink(ctx, keep.slackBytes)
}

// disarm lets etcd write again to a ledger that reached the quota of an earlier build.
func (l *Ledger) disarm(ctx context.Context) {
	_ = whileRunning(ctx, l.server, func(ctx context.Context) (err error) { // It is tried again each minute.
		for _, alarm := range l.server.Alarms() {
			_, err = l.server.Alarm(ctx, &etcdserverpb.AlarmRequest{Action: etcdserverpb.AlarmRequest_DEACTIVATE, MemberID: alarm.MemberID, Alarm: alarm.Alarm})
		}
		return err
	})
}

// prune drops old records, writes a manifest of the rest, and drops the history that etcd keeps of every key up to that.
func (l *Ledger) prune(ctx context.Context, keep retention) error {
	if err := l.Prune(ctx, keep.Retention); err != nil {
		return err
	}
	var manifest integrity.Manifest
	if err := l.replica.withVerified(ctx, l.server, func(_ backend.Snapshot, c *contents) { manifest = c.manifest }); err != nil {
		return err
	}
	// One against one, it cannot tell who is wrong. It stops all the same, and a third decides when it is back.
	if err := l.replica.poll(ctx, l.server, manifest, true, ""); errors.Is(err, errContradicted) {
		return store{l}.quarantine(err)
	} else if err != nil {
		return err
	}
	if _, err := (store{l}).Try(ctx, nil, []clientv3.Op{clientv3.OpPut(integrity.ManifestKey, manifest.Encode())}, nil); err != nil {
		return err
	}
	err := whileRunning(ctx, l.server, func(ctx context.Context) error {
		_, err := l.client.Compact(ctx, manifest.Revision, clientv3.WithCompactPhysical())
		return err
	})
	if errors.Is(err, rpctypes.ErrCompacted) { // Another leader has done so since.
		return nil
	}
	return err
}

// shrink wins back the database's free space, if that keeps nobody waiting long.
func (l *Ledger) shrink(ctx context.Context, slackBytes int64) error {
	// etcd's own count will not do: while a scrub reads, it counts no page as free that has been freed since.
	var worthwhile bool
	err := l.replica.withVerified(ctx, l.server, func(snapshot backend.Snapshot, c *contents) {
		worthwhile = snapshot.Size() > 2*c.recordBytes+slackBytes
	})
	if !worthwhile {
		return err
	}
	// Shrinking holds up this member's commits, and first waits for every copy that is being sent, however slowly.
	// A leader of others is spared, as etcd sends them copies of its own. Its free pages are used again anyway.
	if l.Leads() && len(l.Coordinators()) > 1 || !l.replica.sending.TryLock() {
		return nil
	}
	defer l.replica.sending.Unlock()
	return whileRunning(ctx, l.server, func(context.Context) error { return l.server.Defragment() })
}
