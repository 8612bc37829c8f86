package records

import (
	"context"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
)

var (
	// ErrUndecided means that a step has no receipt yet.
	ErrUndecided = errors.New("the step has no receipt yet")
	// ErrPruned means that a step is older than the stage's oldest kept receipt. It can never be committed.
	ErrPruned = errors.New("the step is older than the receipts that are kept")
)

// Receipt returns a step's outcome, ErrUndecided or ErrPruned. Like all reads, it sees everything confirmed before it
// began, and waits for a majority until ctx ends.
func (b *Book) Receipt(ctx context.Context, stage uint32, step uint64) (*pb.Receipt, error) {
	return b.receipt(ctx, stage, step)
}

// ReceiptAtHand is Receipt, but asks the other coordinators only if this one's copy has not reached the step.
func (b *Book) ReceiptAtHand(ctx context.Context, stage uint32, step uint64) (*pb.Receipt, error) {
	receipt, err := b.receipt(ctx, stage, step, clientv3.WithSerializable())
	if errors.Is(err, ErrUndecided) {
		return b.receipt(ctx, stage, step)
	}
	return receipt, err
}

func (b *Book) receipt(ctx context.Context, stage uint32, step uint64, options ...clientv3.OpOption) (*pb.Receipt, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(receiptKey(stage, step), options...), clientv3.OpGet(earliestKey(stage), options...))
	switch {
	case err != nil:
		return nil, err
	case found.Value(0) != nil:
		return decode[pb.Receipt](found.Value(0))
	case step < numberIn(found.Value(1)):
		return nil, ErrPruned
	}
	return nil, ErrUndecided
}

// Trace is history.Trace, in this ledger.
func (b *Book) Trace(ctx context.Context, mark *pb.Mark) error {
	return history.Trace(mark, func(stage uint32, step uint64) (*pb.Receipt, error) {
		receipt, err := b.ReceiptAtHand(ctx, stage, step)
		switch {
		case errors.Is(err, ErrUndecided):
			return nil, history.ErrLost
		case errors.Is(err, ErrPruned):
			return nil, history.ErrTooOld
		}
		return receipt, err
	})
}

// LastReceipt returns a stage's newest receipt, or ErrUndecided if it has none.
func (b *Book) LastReceipt(ctx context.Context, stage uint32) (*pb.Receipt, error) {
	return b.lastReceipt(ctx, stage)
}

func (b *Book) lastReceipt(ctx context.Context, stage uint32, options ...clientv3.OpOption) (*pb.Receipt, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(earliestKey(stage), options...))
	if err != nil {
		return nil, err
	}
	next := numberIn(found.Value(0))
	if next == 0 {
		return nil, ErrUndecided
	}
	// Receipts never change, so this needs no second round trip.
	last, err := b.store.Read(ctx, clientv3.OpGet(receiptKey(stage, next-1), clientv3.WithSerializable()))
	if err != nil {
		return nil, err
	}
	if last.Value(0) == nil { // It was overtaken and pruned meanwhile.
		return b.LastReceipt(ctx, stage)
	}
	return decode[pb.Receipt](last.Value(0))
}

// eachPage gives a stage's receipts in some holes, and from a step on, from this coordinator's copy.
// After a recovery there may be more than memory holds.
func (b *Book) eachPage(ctx context.Context, stage uint32, holes []*pb.Hole, fromStep uint64, take func([]*pb.Receipt) error) error {
	size := max(8, 256/int(b.Settings().Stages))
	for _, span := range append(slices.Clip(holes), &pb.Hole{From: fromStep, To: never}) {
		for from := span.From; from < span.To; {
			page, err := readAll[pb.Receipt](ctx, b, receiptKey(stage, from), receiptKey(stage, span.To), clientv3.WithSerializable(), clientv3.WithLimit(int64(size)))
			if err == nil && len(page) > 0 {
				err = take(page)
			}
			if err != nil {
				return err
			} else if len(page) < size {
				break
			}
			from = page[len(page)-1].Step + 1
		}
	}
	return nil
}

// Receipts returns a stage's kept receipts from a step on, in order.
func (b *Book) Receipts(ctx context.Context, stage uint32, fromStep uint64) ([]*pb.Receipt, error) {
	return readAll[pb.Receipt](ctx, b, receiptKey(stage, fromStep), receiptKey(stage, never))
}
