package ledger

import (
	"context"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// FarRun returns three stopped coordinators that are a round trip apart. Each stage has taken some steps with 80 members.
func FarRun(t *testing.T, roundTrip time.Duration, weights *pb.WeightsFile, steps uint64) (configs []Config) {
	settings := testSettings()
	settings.Weights, settings.Coordinators = weights, 3
	nodes := newRunWith(t, settings, behindProxy(roundTrip))
	_, _, term := lead(nodes)
	testkit.Check(t, storePlan(t, term, &pb.Plan{Version: 1}))
	for step := uint64(1); step <= steps; step++ {
		var receipts []*pb.Receipt
		for stage := range settings.Stages {
			r := receipt(stage, step, 1)
			for id := range uint64(80) {
				r.Members = append(r.Members, &pb.Receipt_Member{Id: 1 + id, Name: "some-volunteer", HandIn: id, Weight: 1})
			}
			receipts = append(receipts, r)
		}
		testkit.Check(t, settle(t, func(ctx context.Context) error { return term.Commit(ctx, receipts...) }))
	}
	for _, n := range nodes {
		n.kill()
		configs = append(configs, n.config)
	}
	return configs
}
