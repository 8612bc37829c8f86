package ledger

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

var (
	// ErrDeposed means that nothing was written, and that this Term can never write again.
	ErrDeposed = errors.New("another coordinator has taken over")
	// ErrConflict means that nothing was written, because the record does not fit what the ledger holds.
	ErrConflict = errors.New("conflict with the ledger")
)

// A Term is the right to store plans and commit receipts. It ends when anyone claims a newer one.
type Term struct {
	ledger *Ledger
	epoch  uint64
}

// Claim takes a new epoch. Once it returns, no older Term can write, so what is read next is final. It fails with
// ErrDeposed unless this coordinator leads. A leader whose Term is deposed by a rival's late claim just claims again.
func (l *Ledger) Claim(ctx context.Context) (*Term, error) {
	// The local copy is only a guess that saves a round trip.
	guess, err := l.read(ctx, clientv3.OpGet(epochKey, clientv3.WithSerializable()))
	if err != nil {
		return nil, err
	}
	defer time.AfterFunc(tick/5, func() { l.hurry(ctx) }).Stop() // By then, raft has the claim.
	for epoch := numberIn(guess.value(0)); ; {
		if _, self := l.Leader(); !self {
			return nil, ErrDeposed
		}
		result, err := l.try(ctx, []clientv3.Cmp{is(epochKey, "=", epoch)},
			[]clientv3.Op{clientv3.OpPut(epochKey, number(epoch+1))}, []clientv3.Op{clientv3.OpGet(epochKey)})
		if err != nil {
			return nil, err
		}
		if result.Succeeded {
			return &Term{l, epoch + 1}, nil
		}
		epoch = numberIn(result.value(0))
	}
}

// Epoch is higher than that of every earlier Term.
func (t *Term) Epoch() uint64 { return t.epoch }

// StorePlan stores the plan with the next version; the first is 1. No stage may have a receipt at or after its first
// step, which may equal the previous plan's but not precede it. It fails, and may be repeated, as Commit does.
func (t *Term) StorePlan(ctx context.Context, plan *pb.Plan) error {
	if plan.Version == 0 || plan.FirstStep == never {
		return fmt.Errorf("%w: there can be no plan %d from step %d", ErrConflict, plan.Version, plan.FirstStep)
	}
	encoded, err := encode(plan)
	if err != nil {
		return err
	}
	conditions := []clientv3.Cmp{
		is(epochKey, "=", t.epoch),
		is(firstStepKey(plan.Version), "=", never),
		is(earliestPrefix, "<", plan.FirstStep+1).WithPrefix(),
	}
	if plan.Version > 1 {
		conditions = append(conditions, is(firstStepKey(plan.Version-1), "<", plan.FirstStep+1))
	}
	result, err := t.ledger.try(ctx, conditions, []clientv3.Op{
		clientv3.OpPut(planKey(plan.Version), encoded),
		clientv3.OpPut(firstStepKey(plan.Version), number(plan.FirstStep)),
		clientv3.OpPut(firstStepKey(plan.Version+1), number(never)),
	}, []clientv3.Op{clientv3.OpGet(epochKey), clientv3.OpGet(planKey(plan.Version))})
	if err != nil || result.Succeeded {
		return err
	}
	if stored, err := decode[pb.Plan](result.value(1)); err != nil || proto.Equal(stored, plan) {
		return err
	}
	return t.refusal(result, "plan %d is not the next version, or step %d is too early for it", plan.Version, plan.FirstStep)
}

// Commit stores the one outcome of a stage's step, in one round trip, with receipt.Epoch set to the Term's. The step
// must be the one after the stage's last (any, for its first), and receipt.Plan must be in force for it.
//
// It returns nil if the receipt is stored, even by an earlier call of this Term whose outcome was unknown. Otherwise
// the error is ErrDeposed, ErrConflict or ErrUnknown. After ErrUnknown, announce nothing: repeat the call.
func (t *Term) Commit(ctx context.Context, receipt *pb.Receipt) error {
	if receipt.Epoch != t.epoch {
		receipt.Epoch = t.epoch
	}
	encoded, err := encode(receipt)
	if err != nil {
		return err
	}
	stage, step := receipt.Stage, receipt.Step
	result, err := t.ledger.try(ctx, []clientv3.Cmp{
		is(epochKey, "=", t.epoch),
		is(earliestKey(stage), "<", step+1),
		atLeast(latestKey(stage), step),
		is(firstStepKey(receipt.Plan), "<", step+1),
		is(firstStepKey(receipt.Plan+1), ">", step),
	}, []clientv3.Op{
		clientv3.OpPut(receiptKey(stage, step), encoded),
		clientv3.OpPut(sizeKey(stage, step), number(uint64(len(encoded)))),
		clientv3.OpPut(earliestKey(stage), number(step+1)),
		clientv3.OpPut(latestKey(stage), number(step+1)),
	}, []clientv3.Op{clientv3.OpGet(epochKey), clientv3.OpGet(receiptKey(stage, step)), clientv3.OpGet(earliestKey(stage))})
	if err != nil || result.Succeeded {
		return err
	}
	if stored, err := decode[pb.Receipt](result.value(1)); err != nil || proto.Equal(stored, receipt) {
		return err
	}
	if next := numberIn(result.value(2)); next != 0 && next != step {
		return t.refusal(result, "stage %d is at step %d, not %d", stage, next, step)
	}
	return t.refusal(result, "plan %d is not in force for stage %d at step %d", receipt.Plan, stage, step)
}

// atLeast makes up for etcd's lack of ">=".
func atLeast(key string, n uint64) clientv3.Cmp {
	if n == 0 {
		return clientv3.Compare(clientv3.Version(key), ">", 0)
	}
	return is(key, ">", n-1)
}

// refusal explains a failed transaction whose first read was the epoch.
func (t *Term) refusal(result outcome, format string, arguments ...any) error {
	if numberIn(result.value(0)) != t.epoch {
		return ErrDeposed
	}
	return fmt.Errorf("%w: %s", ErrConflict, fmt.Sprintf(format, arguments...))
}
