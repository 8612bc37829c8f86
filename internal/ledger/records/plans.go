package records

import (
	"context"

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
