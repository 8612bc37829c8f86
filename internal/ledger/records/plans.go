package records

import (
	"context"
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

// PlanFor returns the newest plan that has begun in all stages by a step. It is empty if there is none, or if it is no longer kept.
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
	return b.planAtHand(ctx, version)
}

func (b *Book) planAtHand(ctx context.Context, version uint64) (*pb.Plan, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(planKey(version), clientv3.WithSerializable()))
	if err != nil {
		return nil, err
	}
	return decode[pb.Plan](found.Value(0))
}

// soonerPlans returns the versions and first steps of the kept plans that begin sooner in some stage.
func (b *Book) soonerPlans(ctx context.Context, options ...clientv3.OpOption) ([]*pb.Plan, error) {
	return readAll[pb.Plan](ctx, b, soonerKey(0), soonerKey(never), options...)
}

// soonerAt returns the one of those that is in force for a step of a stage before its common first step, or nil.
func soonerAt(plans []*pb.Plan, stage uint32, step uint64) *pb.Plan {
	for _, plan := range slices.Backward(plans) {
		if plan.FirstStepIn(int(stage)) <= step && step < plan.FirstStep {
			return plan
		}
	}
	return nil
}

// StageOf says in which stage a peer has its seat at a step, if in any. After a way back, a step's plan may not have come back with its
// receipts. Then only those can tell, and it fails with ErrPruned if none names the peer.
func (b *Book) StageOf(ctx context.Context, id, step uint64) (stage uint32, isSeated bool, _ error) {
	plan, err := b.PlanFor(ctx, step)
	if err != nil {
		return 0, false, err
	}
	stage, isSeated, err = b.seatUnder(ctx, plan, id, step)
	if err != nil || b.Settings().Stages == 1 {
		return stage, isSeated, err
	}
	if credence, err := b.CredenceAtHand(ctx); err != nil || lineageOf(credence) == 0 {
		return stage, isSeated, err
	}
	var unknown error
	for i := range b.Settings().Stages {
		other := (stage + i) % b.Settings().Stages
		receipt, err := b.receiptIfKept(ctx, other, step)
		if err != nil || slices.ContainsFunc(receipt.GetMembers(), func(m *pb.Receipt_Member) bool { return m.Id == id }) {
			return other, err == nil, err
		}
		if receipt == nil || receipt.Plan == plan.Version {
			continue
		}
		actual, err := b.planAtHand(ctx, receipt.Plan)
		if seat, isPlaced := actual.StagesByPeer()[id]; err != nil || isPlaced && seat == int(other) {
			return other, err == nil, err
		} else if actual.Version == 0 {
			unknown = ErrPruned
		}
	}
	return stage, isSeated && unknown == nil, unknown
}

func (b *Book) seatUnder(ctx context.Context, plan *pb.Plan, id, step uint64) (stage uint32, isSeated bool, _ error) {
	if stage, placed := plan.StagesByPeer()[id]; placed {
		return uint32(stage), true, nil
	}
	all, err := b.soonerPlans(ctx, clientv3.WithSerializable())
	placings := map[uint64]map[uint64]int{} // by version
	for stage := range b.Settings().Stages {
		sooner := soonerAt(all, stage, step)
		if sooner == nil {
			continue
		}
		if placings[sooner.Version] == nil {
			if plan, err = b.planAtHand(ctx, sooner.Version); err != nil {
				break
			}
			placings[sooner.Version] = plan.StagesByPeer()
		}
		if at, placed := placings[sooner.Version][id]; placed && uint32(at) == stage {
			return stage, true, nil
		}
	}
	return 0, false, err
}
