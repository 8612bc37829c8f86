package records

import (
	"bytes"
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A stage may abort for days, and save no state meanwhile. Its last states then lead to the present only through the
// receipts of its last commits, and of all those aborts. So these stay, and the older aborts give up their lists of peers.
const (
	neededCommits = 256
	// An abridged receipt takes about this much, with its keys.
	abridgedBytes = 256

	abortMark    = "abort "
	abridgedMark = "abridged "
)

// A size is what pruning knows of a receipt.
type size struct {
	step, bytes uint64
	aborted     bool
	abridged    bool
}

func sizeOf(receipt *pb.Receipt, encoded string) string {
	if receipt.Aborted != "" {
		return abortMark + number(uint64(len(encoded)))
	}
	return number(uint64(len(encoded)))
}

func (b *Book) readSizes(ctx context.Context, stage uint32) (sizes []size, err error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(sizeKey(stage, 0), clientv3.WithRange(sizeKey(stage, never))))
	if err != nil {
		return nil, err
	}
	for _, pair := range found.pairs(0) {
		abridged := bytes.HasPrefix(pair.Value, []byte(abridgedMark))
		sizes = append(sizes, size{numberIn(pair.Key), numberIn(pair.Value), abridged || bytes.HasPrefix(pair.Value, []byte(abortMark)), abridged})
	}
	return sizes, nil
}

// receiptsToKeep says how many of a stage's newest receipts stay as they are, and how many stay at all.
func receiptsToKeep(sizes []size, maxCount int, maxBytes uint64) (whole, all int) {
	needed := min(maxCount, neededCommits)
	whole, commits, used := fit(sizes, maxCount, maxBytes)
	if whole == len(sizes) || commits >= needed {
		return whole, whole
	}
	if used > maxBytes/2 {
		whole, commits, used = fit(sizes, maxCount, maxBytes/2)
	}
	all = whole
	for _, s := range slices.Backward(sizes[:len(sizes)-whole]) {
		if !s.aborted {
			commits++
		} else if !s.abridged || s.bytes < abridgedBytes {
			s.bytes = abridgedBytes
		}
		if used += s.bytes; used > maxBytes || commits > needed {
			break
		}
		all++
	}
	return whole, all
}

// fit counts the newest receipts that fit, and the commits among them. The last always fits.
func fit(sizes []size, maxCount int, maxBytes uint64) (count, commits int, used uint64) {
	for _, s := range slices.Backward(sizes) {
		if count > 0 && (count == maxCount || used+s.bytes > maxBytes) {
			break
		}
		if count, used = count+1, used+s.bytes; !s.aborted {
			commits++
		}
	}
	return count, commits, used
}

// abridge returns the writes that take the lists of peers from those receipts that are of aborts. No history depends on them.
func (b *Book) abridge(ctx context.Context, stage uint32, sizes []size) (writes []clientv3.Op, _ error) {
	for _, s := range sizes {
		if !s.aborted || s.abridged || s.bytes <= abridgedBytes {
			continue
		}
		receipt, err := b.ReceiptAtHand(ctx, stage, s.step)
		if err != nil {
			return nil, err
		}
		receipt.Members, receipt.Dropped, receipt.Slices, receipt.Guard = nil, nil, nil, nil
		encoded, err := encode(receipt)
		if err != nil {
			return nil, err
		}
		writes = append(writes, clientv3.OpPut(receiptKey(stage, s.step), encoded), clientv3.OpPut(sizeKey(stage, s.step), abridgedMark+number(uint64(len(encoded)))))
	}
	return writes, nil
}
