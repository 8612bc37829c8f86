package records

import (
	"context"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Plans returns the kept plans from a version on, in order: the newest few, and all that were in force for a kept
// receipt or since.
func (b *Book) Plans(ctx context.Context, fromVersion uint64) ([]*pb.Plan, error) {
	return readAll[pb.Plan](ctx, b, planKey(fromVersion), planKey(never))
}

// NewestPlan returns the version of the last plan that was stored, or 0.
func (b *Book) NewestPlan(ctx context.Context) (uint64, error) {
	versions, _, err := b.readNumbers(ctx, firstStepKey(0), firstStepKey(never))
	if len(versions) == 0 {
		return 0, err
	}
	return versions[len(versions)-1] - 1, nil // the last is not yet stored
}

// PlanFor returns the plan in force for a step. It is empty if there is none, or if it is no longer kept.
func (b *Book) PlanFor(ctx context.Context, step uint64) (*pb.Plan, error) {
	versions, firstSteps, err := b.readNumbers(ctx, firstStepKey(0), firstStepKey(never))
	if err != nil {
		return nil, err
	}
	version := uint64(0)
	for i, firstStep := range firstSteps {
		if firstStep <= step && firstStep != never {
			version = versions[i]
		}
	}
	found, err := b.store.Read(ctx, clientv3.OpGet(planKey(version), clientv3.WithSerializable()))
	if err != nil {
		return nil, err
	}
	return decode[pb.Plan](found.Value(0))
}

// StageOf says in which stage a peer has its seat at a step, if in any.
func (b *Book) StageOf(ctx context.Context, id, step uint64) (stage uint32, isSeated bool, _ error) {
	plan, err := b.PlanFor(ctx, step)
	if stage, placed := plan.StagesByPeer()[id]; placed || err != nil {
		return uint32(stage), placed, err
	}
	found, err := b.store.Read(ctx, clientv3.OpGet(interimKey, clientv3.WithSerializable()))
	if err != nil || numberIn(found.Value(0)) <= step {
		return 0, false, err
	}
	if plan, err = b.PlanFor(ctx, never); err != nil {
		return 0, false, err
	}
	for _, seat := range plan.Interim {
		if seat.Peer == id && seat.Covers(step) {
			return seat.Stage, true, nil
		}
	}
	// Plans drop the interim seats that are over, but a receipt names every seat.
	for stage := range b.Settings().Stages {
		receipt, err := b.ReceiptAtHand(ctx, stage, step)
		if err != nil && !errors.Is(err, ErrUndecided) && !errors.Is(err, ErrPruned) {
			return 0, false, err
		}
		if slices.ContainsFunc(receipt.GetMembers(), func(m *pb.Receipt_Member) bool { return m.Id == id }) ||
			slices.ContainsFunc(receipt.GetDropped(), func(d *pb.Drop) bool { return d.Id == id }) {
			return stage, true, nil
		}
	}
	return 0, false, nil
}
