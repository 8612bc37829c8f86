package peer

import (
	"context"
	"errors"
	"math"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/exporter"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Judge asks the ledger about each stage's snapshot, with the key in a peer's folder. The peer need not run.
// It shows what that peer has seen, so a ledger that lacks any of it gives no verdict.
func Judge(ctx context.Context, dir string, model []*pb.Snapshot) (exporter.Verdict, error) {
	credentials, err := identity.Load(dir)
	if err != nil {
		return exporter.Verdict{}, err
	}
	var seen dossier
	_ = seen.read(dir) // Without it, the folder only cannot testify.
	err = errors.New("the folder names no coordinator")
	for _, address := range savedCoordinators(dir) {
		var verdict exporter.Verdict
		if verdict, err = judgeAt(ctx, address, credentials, seen.show(), model); err == nil {
			return verdict, nil
		}
	}
	return exporter.Verdict{}, err
}

func judgeAt(ctx context.Context, address string, credentials *identity.Credentials, seen []*pb.Testimony, model []*pb.Snapshot) (v exporter.Verdict, _ error) {
	conn, err := control.Dial(address, credentials.DialCoordinator())
	if err != nil {
		return v, err
	}
	defer conn.Close()
	return judgeWith(ctx, pb.NewCoordinatorClient(conn), seen, model)
}

// judgeWith times each answer, and not all together, as their number grows with the stages.
func judgeWith(ctx context.Context, client pb.CoordinatorClient, seen []*pb.Testimony, model []*pb.Snapshot) (v exporter.Verdict, _ error) {
	const patience = 2 * callTimeout // One that has just started first waits 10 s for its peers.
	outcome := func(request *pb.OutcomeRequest) (*pb.Receipt, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return client.Outcome(ctx, request)
	}
	read := func(stage uint32, step uint64) (*pb.Receipt, error) {
		receipt, err := outcome(&pb.OutcomeRequest{Stage: stage, Step: step, Exact: true})
		return receipt, asHistoryError(err)
	}
	oldest := uint64(math.MaxInt64)
	for _, s := range model {
		oldest = min(oldest, s.Step)
		last, err := outcome(&pb.OutcomeRequest{Stage: s.Stage, Exact: true, Last: true, Testimonies: seen})
		if err != nil && status.Code(err) != codes.NotFound { // or else the stage has decided no step
			return v, err
		}
		if err = history.Trace(history.MarkOf(s), read); err != nil && !isOffHistory(err) {
			return v, err
		}
		v.Last, v.Traces = append(v.Last, last), append(v.Traces, err)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	reply, err := client.ReadCheckpoints(ctx, &pb.CheckpointsRequest{FromStep: oldest})
	for _, s := range model {
		if !slices.ContainsFunc(reply.GetCheckpoints(), func(record *pb.Checkpoint) bool { return checkpoint.FileOf(record, s) != nil }) {
			v.Unnamed = append(v.Unnamed, s.Stage)
		}
	}
	v.IsLive, v.Disputes = reply.GetRunIsLive(), reply.GetDisputes()
	return v, err
}
