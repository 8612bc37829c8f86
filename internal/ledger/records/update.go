package records

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
)

// A read and a write take two round trips between continents, and hundreds of callers may want one record at once.
// If they took turns or raced, most would run out of time. So all who wait share one read and one write.

// Raft may drop a write without a word, and all who come later wait behind it.
const writePatience = 3 * time.Second

// A queue has those who wait to change one record.
type queue[T any, R record[T]] struct {
	mu      sync.Mutex
	waiting []*errand[R]
	served  bool
}

// An errand is one caller's change, and what came of it.
type errand[R any] struct {
	ctx    context.Context
	done   chan struct{}
	result R
	err    error

	mu     sync.Mutex
	change func(R) R // nil once its caller has left
}

// update gives change a record, or nil, and stores its answer unless that is the same record.
// If another write comes between the two, it asks again. Other callers may be given the same record, so change none in place.
func update[T any, R record[T]](ctx context.Context, b *Book, key string, change func(R) R) (R, error) {
	e := &errand[R]{ctx: ctx, change: change, done: make(chan struct{})}
	found, _ := b.queues.LoadOrStore(key, &queue[T, R]{})
	q := found.(*queue[T, R])
	q.mu.Lock()
	if q.waiting = append(q.waiting, e); !q.served {
		q.served = true
		go q.serve(b.store, key)
	}
	q.mu.Unlock()
	select {
	case <-e.done:
		return e.result, e.err
	case <-ctx.Done():
		e.mu.Lock()
		defer e.mu.Unlock()
		e.change = nil
		return nil, fmt.Errorf("%w (%w): check that most of them are up and reach each other", ErrUnknown, ctx.Err())
	}
}

func (q *queue[T, R]) serve(store Store, key string) {
	for {
		q.mu.Lock()
		batch := q.waiting
		q.waiting, q.served = nil, len(batch) > 0
		q.mu.Unlock()
		if len(batch) == 0 {
			return
		}
		ctx, end := whileAnyWaits(batch)
		err := changeTogether[T](ctx, store, key, batch)
		end()
		for _, e := range batch {
			if err != nil {
				e.result, e.err = nil, err
			}
			close(e.done)
		}
	}
}

// whileAnyWaits returns a context that ends with the last of the callers'.
func whileAnyWaits[R any](batch []*errand[R]) (context.Context, func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var left atomic.Int64
	stops := make([]func() bool, len(batch))
	for i, e := range batch {
		stops[i] = context.AfterFunc(e.ctx, func() {
			if left.Add(1) == int64(len(batch)) {
				cancel()
			}
		})
	}
	return ctx, func() {
		for _, stop := range stops {
			stop()
		}
		cancel()
	}
}

func changeTogether[T any, R record[T]](ctx context.Context, store Store, key string, batch []*errand[R]) error {
	for {
		found, err := store.Read(ctx, clientv3.OpGet(key))
		if err != nil {
			return err
		}
		var kept R
		var revision int64
		for _, pair := range found.pairs(0) {
			if kept, err = decode[T, R](pair.Value); err != nil {
				return err
			}
			revision = pair.ModRevision
		}
		changed := kept
		for _, e := range batch {
			if e.result, e.err = e.apply(changed), nil; e.result != changed {
				if e.err = checkSize(proto.Size(e.result)); e.err == nil {
					changed = e.result
				}
			}
		}
		if changed == kept {
			return nil
		}
		encoded, err := encode(changed)
		if err != nil {
			return err
		}
		unchanged := clientv3.Compare(clientv3.ModRevision(key), "=", revision)
		writing, cancel := context.WithTimeout(ctx, writePatience)
		stored, err := store.Try(writing, []clientv3.Cmp{unchanged}, []clientv3.Op{clientv3.OpPut(key, encoded)}, nil)
		if cancel(); err != nil || stored.Succeeded {
			return err
		}
	}
}

func (e *errand[R]) apply(kept R) R {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.change == nil {
		return kept
	}
	return e.change(kept)
}
