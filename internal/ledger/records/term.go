package records

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

var (
	// ErrDeposed means that nothing was written, and that this Term can never write again.
	ErrDeposed = errors.New("another coordinator has taken over")
	// ErrConflict means that nothing was written, because the record does not fit what the ledger holds.
	ErrConflict = errors.New("conflict with the ledger")
)

// A Term is the right to store plans, record rounds and commit receipts. It ends when anyone claims a newer one.
type Term struct {
	Book *Book
	// Epoch is one more than that of the Term before, unless the ledger may have gone back in between.
	Epoch uint64

	// No other Term can store a plan, so this one knows those that begin sooner in some stage. Nothing commits while it adds one.
	mu     sync.RWMutex
	sooner []*pb.Plan
}

// Claim takes a new epoch. Once it returns, no older Term can write, so what is read next is final. It fails with
// ErrDeposed unless this coordinator leads, and with ErrInDoubt. A leader whose Term is deposed by a rival's late claim just claims again.
func (b *Book) Claim(ctx context.Context) (*Term, error) {
	look := []clientv3.Op{clientv3.OpGet(epochKey, clientv3.WithSerializable()), clientv3.OpGet(credenceKey, clientv3.WithSerializable()), clientv3.OpGet(stampKey, clientv3.WithSerializable())}
	found, err := b.store.Read(ctx, look...) // the local copy is only a guess that saves a round trip
	for err == nil {
		if !b.store.Leads() {
			return nil, ErrDeposed
		}
		if err := checkUndoubted(found.Value(1)); err != nil {
			return nil, err
		}
		epoch := numberIn(found.Value(0))
		writes := []clientv3.Op{clientv3.OpPut(epochKey, number(epoch+1)), clientv3.OpPut(recordedKey, number(0))}
		if len(found.pairs(2)) == 0 { // an earlier release's stamp may rest on a record that no longer counts
			writes = append(writes, clientv3.OpPut(stampKey, ""))
		}
		if found, err = b.store.Try(ctx, []clientv3.Cmp{is(epochKey, "=", epoch)}, writes, look); err == nil && found.Succeeded {
			if err := b.completePardon(ctx); err != nil {
				return nil, err
			}
			return &Term{Book: b, Epoch: epoch + 1}, nil
		}
	}
	return nil, err
}

// Inheritance returns the kept plans, and each stage's last receipt or nil. It asks no other coordinator: the claim
// has been applied to this copy, and so has all that earlier Terms wrote.
func (t *Term) Inheritance(ctx context.Context) (plans []*pb.Plan, last []*pb.Receipt, err error) {
	b, local := t.Book, clientv3.WithSerializable()
	if plans, err = readAll[pb.Plan](ctx, b, planKey(0), planKey(never), local); err != nil {
		return nil, nil, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sooner, err = b.soonerPlans(ctx, local); err != nil {
		return nil, nil, err
	}
	last = make([]*pb.Receipt, b.Settings().Stages)
	for stage := range b.Settings().Stages {
		if last[stage], err = b.lastReceipt(ctx, stage, local); err != nil && !errors.Is(err, ErrUndecided) {
			return nil, nil, err
		}
	}
	return plans, last, nil
}

// StorePlan stores the plan with the next version; the first is 1. No stage may have a receipt at or after its first
// step there. The common one may equal the previous plan's but not precede it. It fails, and may be repeated, as Commit does.
func (t *Term) StorePlan(ctx context.Context, plan *pb.Plan) (err error) {
	if plan.Version == 0 || plan.FirstStep == never {
		return fmt.Errorf("%w: there can be no plan %d from step %d", ErrConflict, plan.Version, plan.FirstStep)
	}
	writes, err := planWrites(plan)
	if err != nil {
		return err
	}
	conditions := []clientv3.Cmp{
		is(epochKey, "=", t.Epoch),
		is(firstStepKey(plan.Version), "=", never),
		is(earliestPrefix, "<", plan.FirstStep+1).WithPrefix(),
	}
	if plan.Version > 1 {
		conditions = append(conditions, is(firstStepKey(plan.Version-1), "<", plan.FirstStep+1))
	}
	writes = append(writes, clientv3.OpPut(firstStepKey(plan.Version+1), number(never)))
	if len(plan.StageFirstSteps) > 0 {
		for stage, step := range plan.StageFirstSteps {
			if step < plan.FirstStep {
				conditions = append(conditions, is(earliestKey(uint32(stage)), "<", step+1))
			}
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		defer func() {
			if !errors.Is(err, ErrConflict) { // it is stored, or may be
				t.sooner = append(t.sooner, firstStepsOf(plan))
			}
		}()
	}
	result, err := t.Book.store.Try(ctx, conditions, writes, []clientv3.Op{clientv3.OpGet(epochKey), clientv3.OpGet(planKey(plan.Version))})
	if err != nil || result.Succeeded {
		return err
	}
	if stored, err := decode[pb.Plan](result.Value(1)); err != nil || proto.Equal(stored, plan) {
		return err
	}
	return t.refusal(result, "plan %d is not the next version, or step %d is too early for it", plan.Version, plan.FirstStep)
}

func planWrites(plan *pb.Plan) ([]clientv3.Op, error) {
	encoded, err := encode(plan)
	writes := []clientv3.Op{clientv3.OpPut(planKey(plan.Version), encoded), clientv3.OpPut(firstStepKey(plan.Version), number(plan.FirstStep))}
	if err == nil && len(plan.StageFirstSteps) > 0 {
		encoded, err = encode(firstStepsOf(plan))
		writes = append(writes, clientv3.OpPut(soonerKey(plan.Version), encoded))
	}
	return writes, err
}

func firstStepsOf(plan *pb.Plan) *pb.Plan {
	return &pb.Plan{Version: plan.Version, FirstStep: plan.FirstStep, StageFirstSteps: plan.StageFirstSteps}
}

// Commit stores the one outcome of a step in each of some stages, all or none, in one round trip, with Epoch set to the
// Term's. The receipts are of one step and one plan. The step must be the one after each stage's last (any, for its
// first), and the plan must be in force for it. No member or owner of theirs may be revoked.
//
// It returns nil if the receipts are stored, even by an earlier call of this Term whose outcome was unknown. Otherwise
// the error is ErrDeposed, ErrConflict or ErrUnknown. After ErrUnknown, announce nothing: repeat the call.
func (t *Term) Commit(ctx context.Context, receipts ...*pb.Receipt) error {
	return t.commitWith(ctx, receipts, nil, nil)
}

// commitWith adds conditions and writes to Commit's.
func (t *Term) commitWith(ctx context.Context, receipts []*pb.Receipt, conditions []clientv3.Cmp, writes []clientv3.Op) error {
	for {
		revoked, err := t.Book.store.Read(ctx, clientv3.OpGet(revokedPrefix, clientv3.WithPrefix(), clientv3.WithSerializable()))
		if err != nil {
			return err
		}
		if err := t.commit(ctx, receipts, revoked, conditions, writes); !errors.Is(err, errNewRevocation) {
			return err
		}
	}
}

var errNewRevocation = errors.New("a peer has been revoked since the revocations were read")

// unrevoked is the condition that nobody is revoked who has had a part in some results, given a reading of the revocations.
// It returns one who is by that reading, or 0.
func unrevoked(receipts []*pb.Receipt, revoked Outcome) (clientv3.Cmp, identity.ID) {
	for _, pair := range revoked.pairs(0) {
		id := numberIn(pair.Key)
		hadPart := func(r *pb.Receipt) bool {
			return slices.ContainsFunc(r.Members, func(m *pb.Receipt_Member) bool { return m.Id == id }) ||
				slices.ContainsFunc(r.Slices, func(s *pb.Slice) bool { return s.Owner == id })
		}
		if slices.ContainsFunc(receipts, hadPart) {
			return unwritten(revokedKey(id)), id
		}
	}
	return clientv3.Compare(clientv3.CreateRevision(revokedPrefix), "<", revoked.Header.Revision+1).WithPrefix(), 0
}

func (t *Term) commit(ctx context.Context, receipts []*pb.Receipt, revoked Outcome, also []clientv3.Cmp, writes []clientv3.Op) error {
	first := receipts[0] // what is found of it holds for all
	stage, step := first.Stage, first.Step
	conditions := []clientv3.Cmp{
		is(epochKey, "=", t.Epoch),
		is(firstStepKey(first.Plan), "<", step+1),
		is(firstStepKey(first.Plan+1), ">", step),
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	sooner := soonerAt(t.sooner, stage, step)
	if sooner != nil {
		conditions = []clientv3.Cmp{is(epochKey, "=", t.Epoch), is(firstStepKey(first.Plan), "=", sooner.FirstStep)}
	}
	conditions, writes = append(conditions, also...), slices.Clip(writes)
	sizeBytes := 0
	for _, receipt := range receipts {
		if receipt.Step != step || receipt.Plan != first.Plan {
			return fmt.Errorf("%w: stages %d and %d are at different steps or plans", ErrConflict, stage, receipt.Stage)
		}
		if soonerAt(t.sooner, receipt.Stage, step) != sooner || (sooner != nil && receipt.Plan != sooner.Version) {
			return fmt.Errorf("%w: plan %d is not in force at step %d of stage %d", ErrConflict, receipt.Plan, step, receipt.Stage)
		}
		if receipt.Epoch != t.Epoch {
			receipt.Epoch = t.Epoch
		}
		encoded, err := encode(receipt)
		if sizeBytes += len(encoded) + overheadBytes; err == nil && sizeBytes > MaxBytes {
			err = fmt.Errorf("the receipts of step %d are too large for the ledger: use fewer peers or stages", step)
		}
		if err != nil {
			return err
		}
		conditions = append(conditions, is(earliestKey(receipt.Stage), "<", step+1), atLeast(latestKey(receipt.Stage), step))
		writes = append(writes,
			clientv3.OpPut(receiptKey(receipt.Stage, step), encoded),
			clientv3.OpPut(sizeKey(receipt.Stage, step), sizeOf(receipt, encoded)),
			clientv3.OpPut(earliestKey(receipt.Stage), number(step+1)),
			clientv3.OpPut(latestKey(receipt.Stage), number(step+1)))
		if !t.Book.Settings().GetPipeline().GetOverlap() { // or else it has the next step's passage
			writes = append(writes, clientv3.OpDelete(membershipKey(receipt.Stage)))
		}
	}
	isUnrevoked, outcast := unrevoked(receipts, revoked) // the transaction runs even so, as an earlier call may have stored them
	result, err := t.Book.store.Try(ctx, append(conditions, isUnrevoked), writes, []clientv3.Op{
		clientv3.OpGet(epochKey), clientv3.OpGet(receiptKey(stage, step)), clientv3.OpGet(earliestKey(stage)), clientv3.OpGet(revokedPrefix, clientv3.WithPrefix()),
	})
	if err != nil || result.Succeeded {
		return err
	}
	if stored, err := decode[pb.Receipt](result.Value(1)); err != nil || proto.Equal(stored, first) {
		return err
	}
	if outcast != 0 {
		return t.refusal(result, "peer %s has been revoked, so step %d must be decided again", identity.FormatID(outcast), step)
	}
	if len(result.pairs(3)) > len(revoked.pairs(0)) {
		return errNewRevocation
	}
	if next := numberIn(result.Value(2)); next != 0 && next != step {
		return t.refusal(result, "stage %d is at step %d, not %d", stage, next, step)
	}
	return t.refusal(result, "plan %d is not in force at step %d, or not every stage is at that step", first.Plan, step)
}

// refusal explains a failed transaction whose first read was the epoch.
func (t *Term) refusal(result Outcome, format string, arguments ...any) error {
	if numberIn(result.Value(0)) != t.Epoch {
		return ErrDeposed
	}
	return fmt.Errorf("%w: %s", ErrConflict, fmt.Sprintf(format, arguments...))
}
