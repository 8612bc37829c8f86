package records

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A shelf has some records by key. The ways back work on one without I/O, and then store the difference.
type shelf map[string][]byte

func isShelved(k kind) bool { return !k.isUnread || k.fate == ending }

// readShelf returns what the ways back look at, with each stage's last receipt, as of one revision.
func (b *Book) readShelf(ctx context.Context) (s shelf, revision int64, _ error) {
	var gets []clientv3.Op
	for _, k := range kindsThat(isShelved) {
		gets = append(gets, clientv3.OpGet(k.name, clientv3.WithRange(k.end())))
	}
	found, err := b.store.Read(ctx, gets...)
	if err != nil {
		return nil, 0, err
	}
	s, revision, gets = shelf{}, found.Header.Revision, nil
	s.take(found)
	for _, key := range s.lastReceiptKeys() {
		gets = append(gets, clientv3.OpGet(key, clientv3.WithSerializable())) // receipts never change
	}
	if len(gets) > 0 {
		if found, err = b.store.Read(ctx, gets...); err == nil {
			s.take(found)
		}
	}
	return s, revision, err
}

func (s shelf) take(found Outcome) {
	for i := range found.Responses {
		for _, pair := range found.pairs(i) {
			s[string(pair.Key)] = pair.Value
		}
	}
}

// shelfOf is readShelf, for a ledger that no coordinator runs.
func shelfOf(database Database) (shelf, error) {
	s := shelf{}
	for _, k := range kindsThat(isShelved) {
		found, err := database.Range(k.name, k.end())
		if err != nil {
			return nil, err
		}
		maps.Copy(s, found)
	}
	for _, key := range s.lastReceiptKeys() {
		var err error
		if s[key], err = database.Get(key); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s shelf) keys(prefix string) (keys []string) {
	for key := range s {
		if strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

func (s shelf) drop(k kind) {
	maps.DeleteFunc(s, func(key string, _ []byte) bool { return k.has(key) })
}

func (s shelf) put(key string, message proto.Message) error {
	encoded, err := encode(message)
	s[key] = []byte(encoded)
	return err
}

func (s shelf) putNumber(key string, n uint64) { s[key] = []byte(number(n)) }

func (s shelf) lastReceiptKeys() (keys []string) {
	for _, key := range s.keys(earliestPrefix) {
		if next := numberIn(s[key]); next > 0 {
			keys = append(keys, receiptKey(uint32(numberIn([]byte(key))), next-1))
		}
	}
	return keys
}

// lastReceipts has each stage's, or nil.
func (s shelf) lastReceipts(stages uint32) ([]*pb.Receipt, error) {
	last := make([]*pb.Receipt, stages)
	for _, key := range s.lastReceiptKeys() {
		if s[key] == nil {
			continue // it was overtaken and pruned, so nothing will be written from this shelf
		}
		receipt, err := decode[pb.Receipt](s[key])
		if err != nil {
			return nil, err
		}
		last[receipt.Stage] = receipt
	}
	return last, nil
}

// addPlansTo leaves alone what the timeline has.
func (s shelf) addPlansTo(t wayback.Timeline, upTo uint64) error {
	for _, key := range s.keys(planPrefix) {
		version := numberIn([]byte(key))
		if version > upTo {
			break
		}
		if t.Plans[version] == nil {
			plan, err := decode[pb.Plan](s[key])
			if err != nil {
				return err
			}
			t.Plans[version] = plan
		}
		end, isStored := s[firstStepKey(version+1)]
		if _, isKnown := t.Ends[version]; !isKnown && isStored && version < upTo && numberIn(end) != never {
			t.Ends[version] = numberIn(end)
		}
	}
	return nil
}

func newTimeline() wayback.Timeline {
	return wayback.Timeline{Plans: map[uint64]*pb.Plan{}, Ends: map[uint64]uint64{}}
}

// setPlans replaces them all. A plan whose end is unknown has no next version's first step.
func (s shelf) setPlans(t wayback.Timeline) error {
	for _, name := range []string{planPrefix, firstStepPrefix, soonerPrefix} {
		s.drop(kind{name: name})
	}
	var newest uint64
	for _, plan := range t.Ordered() {
		writes, err := planWrites(plan)
		if err != nil {
			return err
		}
		s.apply(writes)
		if end, isKnown := t.Ends[plan.Version]; isKnown {
			s.putNumber(firstStepKey(plan.Version+1), end)
		}
		newest = plan.Version
	}
	s.putNumber(firstStepKey(newest+1), never)
	return nil
}

// checkpoints are by key.
func (s shelf) checkpoints() (all map[string]*pb.Checkpoint, failure error) {
	all = map[string]*pb.Checkpoint{}
	for _, key := range s.keys(checkpointPrefix) {
		var err error
		all[key], err = decode[pb.Checkpoint](s[key])
		failure = errors.Join(failure, err)
	}
	return all, failure
}

// markSettled derives those marks from the checkpoints.
func (s shelf) markSettled() error {
	all, err := s.checkpoints()
	if err != nil {
		return err
	}
	s.drop(kind{name: settledPrefix})
	for key, record := range all {
		s.apply(checkpointWrites(record, string(s[key])))
	}
	return nil
}

func (s shelf) apply(puts []clientv3.Op) {
	for _, op := range puts {
		s[string(op.KeyBytes())] = op.ValueBytes()
	}
}

// changesFrom has the puts and then the deletions, each in the order of their keys.
func (s shelf) changesFrom(before shelf) (changes []clientv3.Op) {
	for _, key := range s.keys("") {
		if was, had := before[key]; !had || !bytes.Equal(was, s[key]) {
			changes = append(changes, clientv3.OpPut(key, string(s[key])))
		}
	}
	for _, key := range before.keys("") {
		if _, has := s[key]; !has {
			changes = append(changes, clientv3.OpDelete(key))
		}
	}
	return changes
}
