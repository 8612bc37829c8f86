package records

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A ledger that is old takes back what its witnesses have kept. It stays old meanwhile, so nothing else writes to it.
// Each transaction leaves it sound, so a recovery may be killed anywhere, and then repeated or forced.

// planLeap is more plans than the ledger can have lost beyond those that witnesses name.
const planLeap = 1 << 20

// ErrForked means that the witnesses and the ledger do not have one history.
var ErrForked = errors.New("a step has been decided twice, so the witnesses' steps do not follow from this ledger's")

// Evidence is what witnesses have given back, under the coordinators' seals.
type Evidence struct {
	// Copy lacks nothing but code, or is nil.
	Copy *Copy
	// Receipts have their proofs.
	Receipts    []*pb.Receipt
	Testimonies []*pb.Testimony
}

// A Recovery is the right to write to an old ledger. A later one ends it, as does a pardon.
type Recovery struct {
	term     Term
	credence *pb.Credence
	controls *pb.Controls
	// Steps has, by stage, the receipts that have come back, in order.
	Steps [][]*pb.Receipt
	// ControlsVersion is the newest that any of their proofs names.
	ControlsVersion uint64
}

// Recover stores the evidence. The ledger stays old until the Recovery is finished.
func (b *Book) Recover(ctx context.Context, evidence Evidence, now time.Time) (*Recovery, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(epochKey), clientv3.OpGet(credenceKey))
	if err != nil {
		return nil, err
	}
	r := &Recovery{term: Term{Book: b, Epoch: numberIn(found.Value(0))}}
	if r.credence, err = decode[pb.Credence](found.Value(1)); err != nil || r.credence.Lacks == nil {
		return nil, cmp.Or(err, errors.New("the ledger is not known to lack anything"))
	}
	values, err := r.chooseRecords(ctx, evidence.Copy)
	if err == nil {
		err = r.chooseControls(ctx, values)
	}
	if err == nil {
		err = r.chooseSteps(ctx, evidence.Receipts)
	}
	if err == nil {
		err = r.begin(ctx, evidence, now)
	}
	if err == nil {
		err = r.storeRecords(ctx, values)
	}
	if err == nil {
		err = r.storeDeals(ctx, evidence)
	}
	if err == nil {
		err = r.storeLastSteps(ctx, values, evidence.Testimonies)
	}
	if err == nil {
		err = r.storeEarlierSteps(ctx)
	}
	if err == nil && values != nil {
		err = r.storeCheckpoints(ctx, values)
	}
	return r, err
}

// Finish lets the run go on. It pardons nothing: a witness that comes later with more stops the run again.
func (r *Recovery) Finish(ctx context.Context) error {
	r.credence.Lacks, r.credence.RecoveringFrom, r.credence.RecoveredAt = nil, nil, r.term.Epoch
	encoded, err := encode(r.credence)
	if err != nil {
		return err
	}
	return r.write(ctx, clientv3.OpPut(credenceKey, encoded))
}

// write is one transaction.
func (r *Recovery) write(ctx context.Context, writes ...clientv3.Op) error {
	result, err := r.term.Book.store.Try(ctx, []clientv3.Cmp{is(epochKey, "=", r.term.Epoch)}, writes, nil)
	if err == nil && !result.Succeeded {
		return ErrDeposed
	}
	return err
}

// writeAll takes as many transactions as it needs, and parts no group.
func (r *Recovery) writeAll(ctx context.Context, groups [][]clientv3.Op) error {
	var batch []clientv3.Op
	var usedBytes int
	for i, group := range groups {
		for _, write := range group {
			batch, usedBytes = append(batch, write), usedBytes+len(write.ValueBytes())
		}
		if i == len(groups)-1 || len(batch) >= MaxOperations/2 || usedBytes+len(groups[i+1][0].ValueBytes()) > MaxBytes/4 {
			if err := r.write(ctx, batch...); err != nil {
				return err
			}
			batch, usedBytes = nil, 0
		}
	}
	return nil
}

// chooseRecords returns the copy's, or nil if the ledger's own are newer.
func (r *Recovery) chooseRecords(ctx context.Context, given *Copy) (map[string][]byte, error) {
	_, own, _, err := r.term.Book.list(ctx)
	if err != nil {
		return nil, err
	}
	// A recovery's own writes do not make the records newer.
	c := r.credence
	if c.RecoveringFrom = cmp.Or(c.RecoveringFrom, own.Stamp); given == nil || given.Inventory.Stamp.Compare(c.RecoveringFrom) < 0 {
		return nil, nil
	}
	told := given.Inventory.Credence
	c.RecoveringFrom, c.Archives = given.Inventory.Stamp, slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Archives, told.Archives))))
	if told.PardonedBelow > c.PardonedBelow {
		c.PardonedBelow, c.PardonedPlan, c.DoubtfulFrom = told.PardonedBelow, told.PardonedPlan, told.DoubtfulFrom
	}
	return given.records()
}

func (r *Recovery) chooseControls(ctx context.Context, values map[string][]byte) (err error) {
	if encoded := values[controlsKey]; encoded != nil {
		r.controls, err = decode[pb.Controls](encoded)
	} else {
		r.controls, err = r.term.Book.ControlsAtHand(ctx)
	}
	return err
}

// chooseSteps leaves out those that the organiser has given up, those of an edition that has not come back, and those
// that a pipeline has not got in every stage.
func (r *Recovery) chooseSteps(ctx context.Context, receipts []*pb.Receipt) error {
	b := r.term.Book
	byStage := make([]map[uint64]*pb.Receipt, b.Settings().Stages)
	for stage := range byStage {
		byStage[stage] = map[uint64]*pb.Receipt{}
	}
	for _, receipt := range receipts {
		if receipt.Epoch < r.credence.PardonedBelow || controls.EditionOf(r.controls, receipt.Edition.GetNumber()) == nil {
			continue
		}
		if other := byStage[receipt.Stage][receipt.Step]; other != nil && other.History != receipt.History {
			return forkedAt(receipt)
		}
		byStage[receipt.Stage][receipt.Step] = receipt
		r.ControlsVersion = max(r.ControlsVersion, receipt.Proof.GetControlsVersion())
	}
	var common uint64
	for step := range byStage[0] {
		if !slices.ContainsFunc(byStage, func(given map[uint64]*pb.Receipt) bool { return given[step] == nil }) {
			common = max(common, step)
		}
	}
	r.Steps = make([][]*pb.Receipt, len(byStage))
	for stage, given := range byStage {
		last, err := b.LastReceipt(ctx, uint32(stage))
		if err != nil && !errors.Is(err, ErrUndecided) {
			return err
		}
		for _, step := range slices.Sorted(maps.Keys(given)) {
			isNew, err := b.checkChain(ctx, given, step)
			if err != nil {
				return err
			}
			if isNew && (b.Settings().Pipeline.GetMicrobatches() == 0 || step <= max(common, last.GetStep())) {
				r.Steps[stage] = append(r.Steps[stage], given[step])
			}
		}
	}
	return nil
}

func forkedAt(receipt *pb.Receipt) error {
	return fmt.Errorf("%w (at step %d of stage %d, or before)", ErrForked, receipt.Step, receipt.Stage)
}

// checkChain holds one of a stage's given receipts against those of the same step, the one before and the one after.
func (b *Book) checkChain(ctx context.Context, given map[uint64]*pb.Receipt, step uint64) (isNew bool, _ error) {
	receipt := given[step]
	var stored [3]*pb.Receipt
	for i := range stored {
		var err error
		stored[i], err = b.receipt(ctx, receipt.Stage, step-1+uint64(i), clientv3.WithSerializable())
		if err != nil && !errors.Is(err, ErrUndecided) && !errors.Is(err, ErrPruned) {
			return false, err
		}
	}
	follows := func(before, after *pb.Receipt) bool {
		return before == nil || after.GetHistory() == 0 || history.Extend(before.History, after) == after.History // older releases kept none
	}
	if stored[1] != nil && stored[1].History != receipt.History || !follows(cmp.Or(stored[0], given[step-1]), receipt) || !follows(receipt, stored[2]) {
		return false, forkedAt(receipt)
	}
	return stored[1] == nil, nil
}

// begin leaps beyond every term that the ledger may have lost.
func (r *Recovery) begin(ctx context.Context, evidence Evidence, now time.Time) error {
	known := max(r.term.Epoch, r.credence.Lacks.Epoch, r.credence.RecoveringFrom.Lineage)
	for _, t := range evidence.Testimonies {
		known = max(known, t.Epoch)
	}
	epoch := epochAfterLoss(known, uint64(max(0, now.UnixMilli())))
	encoded, err := encode(r.credence)
	if err == nil {
		err = r.write(ctx, clientv3.OpPut(epochKey, number(epoch)), clientv3.OpPut(credenceKey, encoded))
	}
	r.term.Epoch = epoch
	return err
}

// storeRecords writes all but plans and checkpoints. The controls come last, as they name editions and code.
func (r *Recovery) storeRecords(ctx context.Context, values map[string][]byte) error {
	var writes [][]clientv3.Op
	for _, key := range sortedKeys(values, "") {
		if key != controlsKey && !strings.HasPrefix(key, planPrefix) && !strings.HasPrefix(key, checkpointPrefix) {
			writes = append(writes, []clientv3.Op{clientv3.OpPut(key, string(values[key]))})
		}
	}
	if encoded := values[controlsKey]; encoded != nil {
		writes = append(writes, []clientv3.Op{clientv3.OpPut(controlsKey, string(encoded))})
	}
	if err := r.writeAll(ctx, writes); err != nil {
		return err
	}
	_, err := r.term.Book.Recipe(ctx) // for the settings
	return err
}

// storeDeals goes on after the last deal that anybody knows of. If only its end is known, every dataset skips that far.
func (r *Recovery) storeDeals(ctx context.Context, evidence Evidence) error {
	found, err := r.term.Book.store.Read(ctx, clientv3.OpGet(dealtKey))
	if err != nil {
		return err
	}
	own, err := decode[pb.Dealt](found.Value(0))
	if err != nil {
		return err
	}
	dealt := proto.CloneOf(own)
	for _, receipt := range evidence.Receipts {
		if proved := receipt.Proof.GetDealt(); receipt.Epoch >= r.credence.PardonedBelow && proved.GetEnd() > dealt.End {
			dealt = proto.CloneOf(proved)
		}
	}
	for _, dataset := range dealt.Datasets {
		dataset.Description = named(own.Datasets, dataset.Name).GetDescription()
	}
	for _, t := range evidence.Testimonies {
		if t.Epoch >= r.credence.PardonedBelow {
			dealt.End = max(dealt.End, t.Dealt)
		}
	}
	encoded, err := encode(dealt)
	if err != nil || dealt.End == own.End {
		return err
	}
	return r.write(ctx, clientv3.OpPut(dealtKey, encoded))
}

// storeLastSteps moves all stages on together, with the plans for their next steps.
func (r *Recovery) storeLastSteps(ctx context.Context, values map[string][]byte, testimonies []*pb.Testimony) error {
	b := r.term.Book
	var writes []clientv3.Op
	var foremost *pb.Receipt
	var known uint64
	for stage, steps := range r.Steps {
		last, err := b.LastReceipt(ctx, uint32(stage))
		if err != nil && !errors.Is(err, ErrUndecided) {
			return err
		}
		if len(steps) > 0 && steps[len(steps)-1].Step > last.GetStep() {
			last = steps[len(steps)-1]
			stored, err := receiptWrites(last)
			if err != nil {
				return err
			}
			writes = append(append(writes, stored...), clientv3.OpPut(earliestKey(last.Stage), number(last.Step+1)),
				clientv3.OpPut(latestKey(last.Stage), number(last.Step+1)))
		}
		if known = max(known, last.GetPlan()); last.GetStep() > foremost.GetStep() {
			foremost = last
		}
	}
	for _, t := range testimonies {
		known = max(known, t.Plan)
	}
	plans, err := r.plansToStore(ctx, values, foremost, known)
	if err != nil {
		return err
	}
	return r.write(ctx, append(writes, plans...)...)
}

// plansToStore adds those that have come back to the ledger's. It ends them with a fresh one, whose number no lost plan has had.
func (r *Recovery) plansToStore(ctx context.Context, values map[string][]byte, foremost *pb.Receipt, known uint64) ([]clientv3.Op, error) {
	b := r.term.Book
	own, err := b.PlanFor(ctx, never)
	if err != nil {
		return nil, err
	}
	all := []*pb.Plan{own}
	for _, key := range sortedKeys(values, planPrefix) {
		plan, err := decode[pb.Plan](values[key])
		if err != nil {
			return nil, err
		} else if plan.Version > own.Version {
			all = append(all, plan)
		}
	}
	newest := all[len(all)-1]
	fresh := &pb.Plan{
		Version: max(known, newest.Version) + planLeap, FirstStep: max(newest.FirstStep, foremost.GetStep()+1),
		Stages: newest.Stages, Idled: newest.Idled, Controls: r.controls,
	}
	fresh.Surplus = controls.Surplus(b.Settings(), newest, fresh)
	if foremost != nil && fresh.FirstStep == foremost.Step+1 { // its plan may be one that has not come back
		count := controls.Pipeline(b.Settings(), fresh).GetMicrobatches()
		fresh.Surplus = int64(foremost.MicrobatchesBefore + uint64(foremost.Microbatches) - foremost.Step*uint64(count))
	}
	all = append(all, fresh)
	var writes []clientv3.Op
	for i, plan := range all[1:] {
		stored, err := planWrites(plan)
		if err != nil {
			return nil, err
		}
		if ended := all[i].Version; ended+1 < plan.Version {
			stored = append(stored, clientv3.OpPut(firstStepKey(ended+1), number(plan.FirstStep)))
		}
		writes = append(writes, stored...)
	}
	return append(writes, clientv3.OpPut(firstStepKey(fresh.Version+1), number(never))), nil
}

// storeEarlierSteps fills the way to the last ones. A step that no witness has counts as pruned.
func (r *Recovery) storeEarlierSteps(ctx context.Context) error {
	var writes [][]clientv3.Op
	for _, receipt := range slices.Concat(r.Steps...) {
		stored, err := receiptWrites(receipt)
		if err != nil {
			return err
		}
		writes = append(writes, stored)
	}
	return r.writeAll(ctx, writes)
}

// storeCheckpoints replaces the ledger's with those of the copy whose steps are decided.
func (r *Recovery) storeCheckpoints(ctx context.Context, values map[string][]byte) error {
	b := r.term.Book
	own, err := b.Checkpoints(ctx, 0)
	if err != nil {
		return err
	}
	stages, next, err := b.readNumbers(ctx, earliestKey(0), clientv3.GetPrefixRangeEnd(earliestPrefix))
	if err != nil {
		return err
	}
	var writes, forgotten [][]clientv3.Op
	for _, record := range own {
		if values[checkpointKey(record)] == nil {
			forgotten = append(forgotten, checkpointDeletes(record))
		}
	}
	for _, key := range sortedKeys(values, checkpointPrefix) {
		record, err := decode[pb.Checkpoint](values[key])
		if err != nil {
			return err
		}
		if record.Step < next[slices.Index(stages, uint64(record.Files[0].Stage))] {
			writes = append(writes, checkpointWrites(record, string(values[key])))
		} else {
			forgotten = nil // those that have taken their places cannot be used yet
		}
	}
	return r.writeAll(ctx, append(writes, forgotten...))
}

// receiptWrites stores one that a peer was given.
func receiptWrites(receipt *pb.Receipt) ([]clientv3.Op, error) {
	receipt = pb.ShallowCopy(receipt)
	receipt.Seal, receipt.Proof = nil, nil
	encoded, err := encode(receipt)
	return []clientv3.Op{clientv3.OpPut(receiptKey(receipt.Stage, receipt.Step), encoded), clientv3.OpPut(sizeKey(receipt.Stage, receipt.Step), sizeOf(receipt, encoded))}, err
}
