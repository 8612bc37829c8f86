package ledger

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// The keys are laid out so that etcd itself can judge every rule, within the transaction that writes.
const (
	settingsKey = "settings"
	epochKey    = "epoch"

	planPrefix      = "plan/"
	firstStepPrefix = "first-step/"
	earliestPrefix  = "earliest/"

	// never is the first step of the plan that is not yet stored, and the latest step of a stage that has not begun.
	never = math.MaxUint64
)

func planKey(version uint64) string      { return planPrefix + number(version) }
func firstStepKey(version uint64) string { return firstStepPrefix + number(version) }

// earliestKey and latestKey bound the step of a stage's next receipt. After its first, they are equal.
func earliestKey(stage uint32) string { return earliestPrefix + number(uint64(stage)) }
func latestKey(stage uint32) string   { return "latest/" + number(uint64(stage)) }

func receiptKey(stage uint32, step uint64) string {
	return "receipt/" + number(uint64(stage)) + "/" + number(step)
}

// sizeKey holds a receipt's length, so that tidying need not read receipts.
func sizeKey(stage uint32, step uint64) string {
	return "size/" + number(uint64(stage)) + "/" + number(step)
}

const numberDigits = 16

// number writes n so that text sorts as numbers do.
func number(n uint64) string { return fmt.Sprintf("%0*x", numberDigits, n) }

// numberIn returns the number with which a key or value ends, or zero.
func numberIn(text []byte) uint64 {
	n, _ := strconv.ParseUint(string(text[max(0, len(text)-numberDigits):]), 16, 64)
	return n
}

func is(key, relation string, n uint64) clientv3.Cmp {
	return clientv3.Compare(clientv3.Value(key), relation, number(n))
}

var (
	// ErrUndecided means that a step has no receipt yet.
	ErrUndecided = errors.New("the step has no receipt yet")
	// ErrPruned means that a step is older than the stage's oldest kept receipt. It can never be committed.
	ErrPruned = errors.New("the step is older than the receipts that are kept")
)

// Receipt returns a step's outcome, ErrUndecided or ErrPruned. Like all reads, it sees everything confirmed before it
// began, and waits for a majority until ctx ends.
func (l *Ledger) Receipt(ctx context.Context, stage uint32, step uint64) (*pb.Receipt, error) {
	return l.receipt(ctx, stage, step)
}

// ReceiptAtHand is Receipt, but asks the other coordinators only if this one's copy has not reached the step.
func (l *Ledger) ReceiptAtHand(ctx context.Context, stage uint32, step uint64) (*pb.Receipt, error) {
	receipt, err := l.receipt(ctx, stage, step, clientv3.WithSerializable())
	if errors.Is(err, ErrUndecided) {
		return l.receipt(ctx, stage, step)
	}
	return receipt, err
}

func (l *Ledger) receipt(ctx context.Context, stage uint32, step uint64, options ...clientv3.OpOption) (*pb.Receipt, error) {
	found, err := l.read(ctx, clientv3.OpGet(receiptKey(stage, step), options...), clientv3.OpGet(earliestKey(stage), options...))
	switch {
	case err != nil:
		return nil, err
	case found.value(0) != nil:
		return decode[pb.Receipt](found.value(0))
	case step < numberIn(found.value(1)):
		return nil, ErrPruned
	}
	return nil, ErrUndecided
}

// LastReceipt returns a stage's newest receipt, or ErrUndecided if it has none.
func (l *Ledger) LastReceipt(ctx context.Context, stage uint32) (*pb.Receipt, error) {
	return l.lastReceipt(ctx, stage)
}

func (l *Ledger) lastReceipt(ctx context.Context, stage uint32, options ...clientv3.OpOption) (*pb.Receipt, error) {
	found, err := l.read(ctx, clientv3.OpGet(earliestKey(stage), options...))
	if err != nil {
		return nil, err
	}
	next := numberIn(found.value(0))
	if next == 0 {
		return nil, ErrUndecided
	}
	// Receipts never change, so this needs no second round trip.
	last, err := l.read(ctx, clientv3.OpGet(receiptKey(stage, next-1), clientv3.WithSerializable()))
	if err != nil {
		return nil, err
	}
	if last.value(0) == nil { // It was overtaken and pruned meanwhile.
		return l.LastReceipt(ctx, stage)
	}
	return decode[pb.Receipt](last.value(0))
}

// Receipts returns a stage's kept receipts from a step on, in order.
func (l *Ledger) Receipts(ctx context.Context, stage uint32, fromStep uint64) ([]*pb.Receipt, error) {
	return readAll[pb.Receipt](ctx, l, receiptKey(stage, fromStep), receiptKey(stage, never))
}

// Plans returns the kept plans, oldest first: the newest few, and all that were in force for a kept receipt or since.
func (l *Ledger) Plans(ctx context.Context) ([]*pb.Plan, error) {
	return l.PlansFrom(ctx, 0)
}

// PlansFrom returns the kept plans from a version on.
func (l *Ledger) PlansFrom(ctx context.Context, version uint64) ([]*pb.Plan, error) {
	return readAll[pb.Plan](ctx, l, planKey(version), planKey(never))
}

// PlanFor returns the plan in force for a step. It is empty if there is none, or if it is no longer kept.
func (l *Ledger) PlanFor(ctx context.Context, step uint64) (*pb.Plan, error) {
	versions, firstSteps, err := l.readNumbers(ctx, firstStepKey(0), firstStepKey(never))
	if err != nil {
		return nil, err
	}
	version := uint64(0)
	for i, firstStep := range firstSteps {
		if firstStep <= step && firstStep != never {
			version = versions[i]
		}
	}
	found, err := l.read(ctx, clientv3.OpGet(planKey(version), clientv3.WithSerializable()))
	if err != nil {
		return nil, err
	}
	return decode[pb.Plan](found.value(0))
}

type record[T any] interface {
	*T
	proto.Message
}

func readAll[T any, R record[T]](ctx context.Context, l *Ledger, fromKey, toKey string, options ...clientv3.OpOption) ([]R, error) {
	found, err := l.read(ctx, clientv3.OpGet(fromKey, append(options, clientv3.WithRange(toKey))...))
	if err != nil {
		return nil, err
	}
	var records []R
	for _, value := range found.values(0) {
		decoded, err := decode[T, R](value)
		if err != nil {
			return nil, err
		}
		records = append(records, decoded)
	}
	return records, nil
}

func decode[T any, R record[T]](value []byte) (R, error) {
	decoded := R(new(T))
	if err := proto.Unmarshal(value, decoded); err != nil {
		return nil, fmt.Errorf("a record is damaged (%w): restart this coordinator, so that it copies the ledger again", err)
	}
	return decoded, nil
}

func encode(message proto.Message) (string, error) {
	encoded, err := proto.Marshal(message)
	if err == nil && len(encoded) > maxRecordBytes-4096 { // The rest of the transaction takes a little.
		err = fmt.Errorf("a record of %d bytes is too large for the ledger: use more stages", len(encoded))
	}
	return string(encoded), err
}
