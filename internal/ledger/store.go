package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/ledger/integrity"
	"github.com/commonweal/swarmweave/internal/ledger/records"
)

// A store is the ledger as package records uses it. Every record passes through it, and gets or shows its checksum here.
type store struct{ *Ledger }

// Try gives up when the leader changes, as what was sent to the old one is never answered.
func (s store) Try(ctx context.Context, conditions []clientv3.Cmp, then, otherwise []clientv3.Op) (records.Outcome, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, leadership := s.noteLeader()
	defer context.AfterFunc(leadership, cancel)()
	if damage := s.replica.damageOf(s.server); damage != nil {
		return records.Outcome{}, fmt.Errorf("%w: %w", records.ErrUnknown, damage)
	}
	transaction := integrity.Transaction{Conditions: conditions, Then: then, Otherwise: otherwise}
	var response *clientv3.TxnResponse
	err := whileRunning(ctx, s.server, func(ctx context.Context) (err error) {
		// etcd has a time limit of its own, which cannot be set. This error says that the leader and its majority are only slow.
		for err = rpctypes.ErrTimeout; errors.Is(err, rpctypes.ErrTimeout) && ctx.Err() == nil; {
			response, err = s.client.Txn(ctx).Then(transaction.Sealed()...).Commit()
		}
		return cmp.Or(s.checkEra(), err)
	})
	if err != nil {
		return records.Outcome{}, fmt.Errorf("%w (%w): check that most of them are up and reach each other", records.ErrUnknown, err)
	}
	if response, err = transaction.Unsealed(response); err != nil {
		return records.Outcome{}, fmt.Errorf("%w: %w", records.ErrUnknown, s.quarantine(err))
	}
	return records.Outcome{TxnResponse: response}, nil
}

func (s store) quarantine(finding error) error {
	damage := damaged("the database", finding)
	s.replica.quarantine(s.server, damage)
	return damage
}

func (s store) Insist(ctx context.Context, conditions []clientv3.Cmp, then, otherwise []clientv3.Op) (records.Outcome, error) {
	for {
		result, err := s.Try(ctx, conditions, then, otherwise)
		if err == nil || stopping(s.server) || pause(ctx, tick) != nil {
			return result, err
		}
	}
}

func (s store) Read(ctx context.Context, gets ...clientv3.Op) (records.Outcome, error) {
	defer s.replica.watch(ctx, s.server)()
	return s.Insist(ctx, nil, gets, nil)
}

func (s store) Watch(ctx context.Context, prefix string, fromRevision int64, written func(value []byte)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for changes := range s.client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(fromRevision), clientv3.WithFilterDelete()) {
		for _, event := range changes.Events {
			value, err := integrity.Unseal(event.Kv)
			if err != nil {
				_ = s.quarantine(err) // The next read says so.
				return
			}
			written(value)
		}
	}
}
