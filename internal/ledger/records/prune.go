package records

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A Retention bounds the records.
type Retention struct {
	ReceiptsPerStage int
	ReceiptBytes     uint64 // For all stages together.
	NewestPlans      int    // Kept even if no receipt needs them.
	Volunteers       int    // The latest to enrol. Those in the newest plan are kept besides.
}

// Prune drops old records. It needs no Term: what is too old to keep stays so, whoever leads by the time it is deleted.
// A ledger in doubt keeps all, or its accounts would pass over steps that are yet to come back.
func (b *Book) Prune(ctx context.Context, keep Retention) error {
	if credence, err := atHand[pb.Credence](ctx, b, credenceKey); err != nil || wayback.IsInDoubt(credence) {
		return err
	}
	receipts, oldestStep, err := b.receiptDeletes(ctx, keep)
	if err != nil {
		return err
	}
	for _, settle := range []func(context.Context) error{b.settleChronicle, b.settleAccounts} {
		if err := settle(ctx); err != nil { // Only now, so that they have every receipt that is to go.
			return err
		}
	}
	versions, firstSteps, err := b.readNumbers(ctx, firstStepKey(0), firstStepKey(never))
	if err != nil {
		return err
	}
	sooner, err := b.soonerPlans(ctx)
	if err != nil {
		return err
	}
	plans := planDeletes(versions, firstSteps, sooner, oldestStep, keep.NewestPlans)
	volunteers, err := b.rosterDeletes(ctx, keep.Volunteers)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(slices.Concat(receipts, plans, volunteers), MaxOperations) {
		if _, err := b.store.Try(ctx, nil, batch, nil); err != nil {
			return err
		}
	}
	return nil
}

// receiptDeletes also returns the oldest step of which any stage will still have a receipt, or 0 if one has yet to begin.
func (b *Book) receiptDeletes(ctx context.Context, keep Retention) (deletes []clientv3.Op, oldestStep uint64, err error) {
	var keptFrom []uint64
	notBegun := map[int]bool{}
	checkpoints, err := b.Checkpoints(ctx, 0)
	if err != nil {
		return nil, 0, err
	}
	for stage := range b.Settings().Stages {
		sizes, err := b.readSizes(ctx, stage)
		if err != nil {
			return nil, 0, err
		}
		if len(sizes) == 0 {
			notBegun[int(stage)] = true
			continue
		}
		last, err := b.LastReceipt(ctx, stage)
		if err != nil {
			return nil, 0, err
		}
		count := keep.ReceiptsPerStage
		if last.Stateful {
			count = max(count, int(last.Step+1-replayedFrom(checkpoints, last)))
		}
		whole, all := receiptsToKeep(sizes, count, keep.ReceiptBytes/uint64(b.Settings().Stages))
		abridged, err := b.abridge(ctx, stage, sizes[len(sizes)-all:len(sizes)-whole])
		if err != nil {
			return nil, 0, err
		}
		from := sizes[len(sizes)-all].step
		keptFrom, deletes = append(keptFrom, from), append(deletes, abridged...)
		if from > sizes[0].step {
			deletes = append(deletes,
				clientv3.OpDelete(receiptKey(stage, 0), clientv3.WithRange(receiptKey(stage, from))),
				clientv3.OpDelete(sizeKey(stage, 0), clientv3.WithRange(sizeKey(stage, from))))
		}
	}
	if len(keptFrom) == 0 {
		return nil, 0, nil
	}
	if waits, err := b.placesAnyIn(ctx, notBegun); err != nil || waits { // It needs every plan from its first step on.
		return deletes, 0, err
	}
	return deletes, slices.Min(keptFrom), nil
}

// placesAnyIn says whether a kept plan gives one of the stages a peer. A stage without any skips to the newest plan.
func (b *Book) placesAnyIn(ctx context.Context, stages map[int]bool) (bool, error) {
	if len(stages) == 0 {
		return false, nil
	}
	plans, err := b.Plans(ctx, 0)
	for _, plan := range plans {
		for _, stage := range plan.StagesByPeer() {
			if stages[stage] {
				return true, nil
			}
		}
	}
	return false, err
}

// planDeletes drops the plans that are in force for no step from oldestStep on. A kept plan also needs the next
// version's first step, which is where it ends. The last of versions is the plan that is not yet stored.
func planDeletes(versions, firstSteps []uint64, sooner []*pb.Plan, oldestStep uint64, newest int) (deletes []clientv3.Op) {
	isInForceSooner := map[uint64]bool{}
	for _, plan := range sooner {
		isInForceSooner[plan.Version] = false
		for stage, step := range plan.StageFirstSteps {
			if step < plan.FirstStep && soonerAt(sooner, uint32(stage), max(step, oldestStep)) == plan {
				isInForceSooner[plan.Version] = true
			}
		}
	}
	previousKept := false
	for i, version := range versions[:max(0, len(versions)-1-newest)] {
		kept, beginsSooner := isInForceSooner[version]
		if kept = kept || (versions[i+1] == version+1 && firstSteps[i+1] > max(firstSteps[i], oldestStep)); !kept {
			deletes = append(deletes, clientv3.OpDelete(planKey(version)))
		}
		if !kept && beginsSooner {
			deletes = append(deletes, clientv3.OpDelete(soonerKey(version)))
		}
		if !kept && !previousKept {
			deletes = append(deletes, clientv3.OpDelete(firstStepKey(version)))
		}
		previousKept = kept
	}
	return deletes
}

// rosterDeletes forgets volunteers that enrolled long ago and are gone. One that returns needs only its certificate.
func (b *Book) rosterDeletes(ctx context.Context, newest int) (deletes []clientv3.Op, err error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(volunteerPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(),
		clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend)))
	if err != nil {
		return nil, err
	}
	plan, err := b.PlanFor(ctx, never)
	placed := plan.StagesByPeer()
	roster := found.pairs(0)
	for _, line := range roster[:max(0, len(roster)-newest)] {
		if _, isPlaced := placed[numberIn(line.Key)]; !isPlaced {
			deletes = append(deletes, clientv3.OpDelete(string(line.Key)))
		}
	}
	return deletes, err
}
