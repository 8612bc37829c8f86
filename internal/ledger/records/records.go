// Package records is what the ledger holds, and the rules for adding to it: settings, roster, recipe, controls, plans,
// open rounds, receipts and checkpoints.
//
// It knows etcd only as a Store that runs transactions. Its tests are in package ledger, which has a real one.
package records

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// The most that one transaction may carry.
const (
	MaxBytes      = 8 << 20
	MaxOperations = 128
	// MaxStepOperations is for the one exception: the receipts of a pipeline's step, with their conditions.
	MaxStepOperations = 8 * maxStages
)

// overheadBytes is more than a transaction needs beside a record.
const overheadBytes = 4096

// ErrUnknown means that no majority answered in time. A write may or may not have happened: repeat it to find out.
var ErrUnknown = errors.New("no majority of the coordinators answered")

// A Store is one coordinator's way to what all have agreed on. Its transactions fail only with ErrUnknown, and
// never return a record that has changed on the disk.
type Store interface {
	// Try waits for a transaction until ctx ends or the leader changes. One that is not safe to repeat must
	// give up within writePatience, after which it may be proposed again.
	Try(ctx context.Context, conditions []clientv3.Cmp, then, otherwise []clientv3.Op) (Outcome, error)
	// Insist repeats a transaction that is safe to repeat until it is answered.
	Insist(ctx context.Context, conditions []clientv3.Cmp, then, otherwise []clientv3.Op) (Outcome, error)
	// Read sees everything that was confirmed, by any coordinator, before it began, unless all the gets are serializable.
	Read(ctx context.Context, gets ...clientv3.Op) (Outcome, error)
	// Watch tells of each value that is written under a prefix, from a revision on. It may end at any time.
	Watch(ctx context.Context, prefix string, fromRevision int64, written func(value []byte))
	// Leads says whether this coordinator is the leader.
	Leads() bool
}

// An Outcome is what a transaction did.
type Outcome struct{ *clientv3.TxnResponse }

// Value returns what the transaction's i-th operation read, or nil.
func (o Outcome) Value(i int) []byte {
	if pairs := o.pairs(i); len(pairs) > 0 {
		return pairs[0].Value
	}
	return nil
}

func (o Outcome) pairs(i int) []*mvccpb.KeyValue { return o.Responses[i].GetResponseRange().GetKvs() }

// A Book reads and writes one run's records. It is safe for concurrent use.
type Book struct {
	queues   sync.Map // by key: those who wait to change a record
	store    Store
	pin      identity.Pin
	founding *pb.Settings
	settings atomic.Pointer[pb.Settings]

	settling     sync.Mutex
	replacements uint64 // of the recipe from which the settings follow

	unpacking  sync.Mutex
	lastRecipe atomic.Pointer[pb.Recipe]
}

// Open returns the records in the store of the run that pin names.
func Open(ctx context.Context, store Store, pin identity.Pin) (*Book, error) {
	settings, err := ReadSettings(func(key string) ([]byte, error) {
		found, err := store.Read(ctx, clientv3.OpGet(key))
		if err != nil {
			return nil, err
		}
		return found.Value(0), nil
	})
	if err != nil {
		return nil, err
	}
	b := &Book{store: stamping{store}, pin: pin, founding: settings}
	b.settings.Store(settings)
	_, err = b.Recipe(ctx) // for the length of the vectors
	return b, err
}

// Settings returns the run's settings. Do not change them. Values may be 0 until Recipe has read a whole recipe.
func (b *Book) Settings() *pb.Settings { return b.settings.Load() }

// Founding returns the settings as the organiser gave them, without what the recipe decides.
func (b *Book) Founding() *pb.Settings { return b.founding }

type record[T any] interface {
	*T
	proto.Message
}

func readAll[T any, R record[T]](ctx context.Context, b *Book, fromKey, toKey string, options ...clientv3.OpOption) ([]R, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(fromKey, append(options, clientv3.WithRange(toKey))...))
	if err != nil {
		return nil, err
	}
	var records []R
	for _, pair := range found.pairs(0) {
		decoded, err := decode[T, R](pair.Value)
		if err != nil {
			return nil, err
		}
		records = append(records, decoded)
	}
	return records, nil
}

// readNumbers returns the numbers with which the keys in a range end, and those that they hold.
func (b *Book) readNumbers(ctx context.Context, fromKey, toKey string) (keys, values []uint64, err error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(fromKey, clientv3.WithRange(toKey)))
	if err != nil {
		return nil, nil, err
	}
	for _, pair := range found.pairs(0) {
		keys, values = append(keys, numberIn(pair.Key)), append(values, numberIn(pair.Value))
	}
	return keys, values, nil
}

func decode[T any, R record[T]](value []byte) (R, error) {
	decoded := R(new(T))
	if err := proto.Unmarshal(value, decoded); err != nil {
		return nil, fmt.Errorf("cannot read a record (%w): see that all coordinators run the same version", err)
	}
	return decoded, nil
}

func encode(message proto.Message) (string, error) {
	encoded, err := proto.Marshal(message)
	return string(encoded), errors.Join(err, checkSize(len(encoded)))
}

func checkSize(bytes int) error {
	if bytes > MaxBytes-overheadBytes {
		return fmt.Errorf("a record of %d bytes is too large for the ledger: use more stages", bytes)
	}
	return nil
}
