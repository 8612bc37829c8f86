package records

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// A disk is a Store and a Database in memory, with etcd's revisions. It is cheap to copy.
type disk struct {
	mu       sync.Mutex
	pairs    []*mvccpb.KeyValue // in order, and never changed
	revision int64
	// writesLeft, unless it is 0, counts down to a kill.
	writesLeft int
	calls      int
	// The most in one transaction.
	mostWrittenBytes, mostRead int
}

func (d *disk) image() *disk { return &disk{pairs: slices.Clone(d.pairs), revision: d.revision} }

func (d *disk) span(from, to []byte) (int, int) {
	find := func(key []byte) (int, bool) {
		return slices.BinarySearchFunc(d.pairs, key, func(p *mvccpb.KeyValue, key []byte) int { return bytes.Compare(p.Key, key) })
	}
	first, has := find(from)
	if len(to) > 0 {
		end, _ := find(to)
		return first, max(first, end)
	} else if has {
		return first, first + 1
	}
	return first, first
}

func (d *disk) holds(condition *etcdserverpb.Compare) bool {
	first, end := d.span(condition.Key, condition.RangeEnd)
	pairs := d.pairs[first:end]
	if len(pairs) == 0 {
		if pairs = []*mvccpb.KeyValue{{}}; condition.Target == etcdserverpb.Compare_VALUE {
			return false
		}
	}
	return !slices.ContainsFunc(pairs, func(p *mvccpb.KeyValue) bool {
		order := bytes.Compare(p.Value, condition.GetValue())
		switch condition.Target {
		case etcdserverpb.Compare_VERSION:
			order = cmp.Compare(p.Version, condition.GetVersion())
		case etcdserverpb.Compare_CREATE:
			order = cmp.Compare(p.CreateRevision, condition.GetCreateRevision())
		case etcdserverpb.Compare_MOD:
			order = cmp.Compare(p.ModRevision, condition.GetModRevision())
		}
		return order != []int{0, 1, -1}[condition.Result]
	})
}

func (d *disk) Try(_ context.Context, conditions []clientv3.Cmp, then, otherwise []clientv3.Op) (Outcome, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.calls++
	require(d.calls < 100_000, "the ledger is read without end")
	response := &clientv3.TxnResponse{Succeeded: !slices.ContainsFunc(conditions, func(c clientv3.Cmp) bool { return !d.holds(c.GetCompare()) })}
	if len(conditions) > 0 || slices.ContainsFunc(then, func(op clientv3.Op) bool { return !op.IsGet() }) {
		if d.writesLeft == 1 {
			return Outcome{}, ErrUnknown
		}
		d.writesLeft, d.revision = max(0, d.writesLeft-1), d.revision+1
	}
	if err := checkOverlap(then); err != nil {
		return Outcome{}, err
	}
	if !response.Succeeded {
		then = otherwise
	}
	writtenBytes := 0
	for _, op := range then {
		found := &etcdserverpb.RangeResponse{}
		switch first, end := d.span(op.KeyBytes(), op.RangeBytes()); {
		case op.IsGet():
			found.Kvs = slices.Clone(d.pairs[first:min(end, first+int(cmp.Or(op.Limit(), 1<<30)))])
		case op.IsDelete():
			d.pairs = slices.Delete(d.pairs, first, end)
		default:
			d.put(op.KeyBytes(), op.ValueBytes(), d.revision)
		}
		writtenBytes += len(op.ValueBytes())
		d.mostWrittenBytes, d.mostRead = max(d.mostWrittenBytes, writtenBytes), max(d.mostRead, len(found.Kvs))
		response.Responses = append(response.Responses, &etcdserverpb.ResponseOp{Response: &etcdserverpb.ResponseOp_ResponseRange{ResponseRange: found}})
	}
	response.Header = &etcdserverpb.ResponseHeader{Revision: d.revision}
	return Outcome{response}, nil
}

// checkOverlap refuses what etcd does: a key that one transaction puts, and puts or deletes again.
func checkOverlap(operations []clientv3.Op) error {
	for i, put := range operations {
		for j := 0; put.IsPut() && j < len(operations); j++ {
			other, key := &operations[j], put.KeyBytes()
			order := bytes.Compare(other.KeyBytes(), key)
			if i != j && !other.IsGet() && (order == 0 || order < 0 && bytes.Compare(key, other.RangeBytes()) < 0) {
				return fmt.Errorf("a transaction writes %s twice", key)
			}
		}
	}
	return nil
}

func (d *disk) put(key, value []byte, revision int64) {
	pair := &mvccpb.KeyValue{Key: key, Value: value, CreateRevision: revision, ModRevision: revision, Version: 1}
	first, end := d.span(key, nil)
	if end > first {
		pair.CreateRevision, pair.Version = d.pairs[first].CreateRevision, d.pairs[first].Version+1
	}
	d.pairs = slices.Replace(d.pairs, first, end, pair)
}

func (d *disk) Insist(ctx context.Context, conditions []clientv3.Cmp, then, otherwise []clientv3.Op) (Outcome, error) {
	return d.Try(ctx, conditions, then, otherwise)
}

func (d *disk) Read(ctx context.Context, gets ...clientv3.Op) (Outcome, error) {
	return d.Try(ctx, nil, gets, nil)
}

func (d *disk) Watch(context.Context, string, int64, func([]byte)) {}
func (d *disk) Leads() bool                                        { return true }

func (d *disk) Revision(from, to string) (revision int64, _ error) {
	first, end := d.span([]byte(from), []byte(to))
	for _, pair := range d.pairs[first:end] {
		revision = max(revision, pair.ModRevision)
	}
	return revision, nil
}

// Put is of the next revision, which the caller then makes the disk's.
func (d *disk) Put(key, value string) { d.put([]byte(key), []byte(value), d.revision+1) }

func (d *disk) Delete(key string) {
	first, end := d.span([]byte(key), nil)
	d.pairs = slices.Delete(d.pairs, first, end)
}

func (d *disk) Get(key string) ([]byte, error) {
	if first, end := d.span([]byte(key), nil); end > first {
		return d.pairs[first].Value, nil
	}
	return nil, ErrNoRecord
}

func (d *disk) Range(from, to string) (map[string][]byte, error) {
	values := map[string][]byte{}
	first, end := d.span([]byte(from), []byte(to))
	for _, pair := range d.pairs[first:end] {
		values[string(pair.Key)] = pair.Value
	}
	return values, nil
}

// under has the records with a prefix.
func (d *disk) under(prefix string) map[string][]byte {
	values, _ := d.Range(prefix, clientv3.GetPrefixRangeEnd(prefix))
	return values
}
