package coordinator

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/switchboard"
)

// An image from before a --force has no note that the word was used, but the witnesses know of its pardon. So a start that is
// forced first listens to them, and answers nothing (journal/1171-late-witnesses.md).

// A peer that runs gives a dial up within 5 s.
const longestHearing = 6 * time.Second

type hearing struct {
	pb.UnimplementedCoordinatorServer
	of *Coordinator

	mu     sync.Mutex
	absent map[identity.ID]bool
	pardon uint64 // the epoch of the last that anybody knows of
}

// hearOfPardons returns that epoch, once every peer has had the time to call.
func (c *Coordinator) hearOfPardons(ctx context.Context, memoryDir string) (uint64, error) {
	plan, err := c.ledger.PlanFor(ctx, math.MaxUint64)
	if err != nil {
		return 0, err
	}
	record, err := c.ledger.CredenceAtHand(ctx)
	if err != nil {
		return 0, err
	}
	listener, err := c.listenForPeers()
	if err != nil {
		return 0, err
	}
	known := slices.AppendSeq(slices.Clone(record.GetArchives()), maps.Keys(plan.StagesByPeer()))
	h, server := &hearing{of: c, absent: newRoll(slices.DeleteFunc(known, c.isRevoked)).absent}, control.NewServer(c.credentials)
	h.note(0, c.recall(memoryDir))
	ctx, stop := context.WithCancel(ctx)
	server.Host(switchboard.NewBoard(ctx, 0, c.ring))
	pb.RegisterCoordinatorServer(onlyLines{server}, h)
	for _, service := range []*grpc.ServiceDesc{&pb.Bundles_ServiceDesc, &pb.Watch_ServiceDesc, &pb.Diagnostics_ServiceDesc} {
		onlyLines{server}.RegisterService(service, nil)
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(control.Tuned{Listener: listener}) }) // it ends only by Stop
	defer serving.Wait()
	defer server.Stop()
	defer stop()
	for open := time.Duration(0); ctx.Err() == nil; open += surveyEvery {
		h.mu.Lock()
		pardon, isOver := h.pardon, h.isOver(open, record.GetPardonedBelow())
		h.mu.Unlock()
		latest, err := c.ledger.CredenceAtHand(ctx)
		hasAnotherActed := latest.GetPardonedBelow() > record.GetPardonedBelow() // so this one's pardon had better not come amid steps
		if err != nil || hasAnotherActed || isOver {
			return pardon, err
		}
		time.Sleep(surveyEvery)
	}
	return 0, ctx.Err()
}

// isOver comes early only if the word is to be ignored. An image's plan may have none of those who know of a later pardon.
func (h *hearing) isOver(open time.Duration, ownPardon uint64) bool {
	return open > longestHearing || h.pardon > ownPardon && len(h.absent) == 0 && open > leastRollCall
}

// note goes by stamps and deals, whose epoch is the first since the last pardon.
func (h *hearing) note(id identity.ID, sealed []*pb.Testimony) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.absent, id)
	for _, t := range sealed {
		if t.Stamp != nil || t.Dealt > 0 {
			h.pardon = max(h.pardon, t.Epoch-1)
		}
	}
}

// Attend answers each report with an empty order, as a peer reports only on lines that are alive.
func (h *hearing) Attend(stream pb.Coordinator_AttendServer) error {
	who, _ := control.CallerOf(stream.Context())
	for who.Role == identity.Peer && stream.Send(&pb.Order{}) == nil {
		report, err := stream.Recv()
		if err != nil {
			break
		}
		h.note(who.ID, h.of.believe(report.Testimonies))
	}
	return errHearing
}

var errHearing = status.Error(codes.Unavailable, "this coordinator is starting")

// onlyLines has every call but Attend asked again. One that is unknown would pass for another release's.
type onlyLines struct{ server grpc.ServiceRegistrar }

func (o onlyLines) RegisterService(service *grpc.ServiceDesc, implementation any) {
	only := *service
	only.Methods, only.Streams = slices.Clone(only.Methods), slices.Clone(only.Streams)
	for i := range only.Methods {
		only.Methods[i].Handler = func(any, context.Context, func(any) error, grpc.UnaryServerInterceptor) (any, error) {
			return nil, errHearing
		}
	}
	for i, stream := range only.Streams {
		if stream.StreamName != "Attend" {
			only.Streams[i].Handler = func(any, grpc.ServerStream) error { return errHearing }
		}
	}
	o.server.RegisterService(&only, implementation)
}
