package coordinator

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/coordinator/claims"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// First weights are lost only if the conductor finds no holder twice, this long apart. They may have just been made, and
// the conductor may be new. This also spaces out the writes that one key can make.
const missingFor = 2 * time.Second

var errArchivesTurn = errors.New("the first weights are the archive's to make, and its script has not made them yet")

// A missing snapshot is one that a peer has called lost, and that nobody reported then.
type missing struct {
	snapshot *pb.Snapshot
	since    time.Time
}

// AgreeOnFirstWeights names a stage's first weights, after heeding what the request offers or fixes.
// It only reads for a key that has no seat in the stage, unless that is an archive.
func (c *Coordinator) AgreeOnFirstWeights(ctx context.Context, request *pb.FirstWeightsRequest) (*pb.FirstWeightsReply, error) {
	if _, err := c.client(ctx, identity.Peer, identity.Coordinator); err != nil {
		return nil, err
	}
	from, err := c.newSession(ctx)
	if err != nil {
		return nil, err
	}
	if offer := request.Offer; offer != nil && (offer.Stage != request.Stage || offer.Step != 0 || offer.ResultBits != 0) {
		return nil, status.Error(codes.InvalidArgument, "first weights are the state of their own stage at step 0")
	}
	if leader, self := c.ledger.Leader(); (request.Lost != nil || request.Fix != nil) && leader != "" && !self && !from.relayed {
		conn, err := c.relay.to(leader, c.credentials)
		if err != nil {
			return nil, status.Error(codes.Unavailable, err.Error())
		}
		return pb.NewCoordinatorClient(conn).AgreeOnFirstWeights(from.onBehalf(ctx), request)
	}
	run := c.ledger.Settings()
	kept, err := c.ledger.Recipe(ctx)
	reply := &pb.FirstWeightsReply{Unrecorded: !recipe.HasState(recipe.Of(kept, request.Stage)), FromOrganiser: run.Weights != nil, DeadlineMs: run.DeadlineMs}
	if err == nil && !reply.Unrecorded {
		reply.First, reply.InUse, err = c.agree(ctx, claims.Key{ID: from.id, Name: from.name}, request)
	}
	if errors.Is(err, errArchivesTurn) {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	if request.Checks {
		if err := payToWalk(ctx, kept); err != nil {
			return nil, err
		}
		stage := recipe.Of(kept, request.Stage)
		reply.PackedExpected = recipe.PackTensors(firstweights.Expected(stage, run.Weights))
		reply.OptimizerState = firstweights.OptimizerState(stage, run.Weights)
	}
	return reply, nil
}

func (c *Coordinator) agree(ctx context.Context, key claims.Key, request *pb.FirstWeightsRequest) (told *pb.FirstWeights, inUse bool, err error) {
	begun, open, err := c.progress(ctx, request.Stage)
	seated := key.Name == identity.ArchiveName || request.Resigns
	if err == nil && !seated && (request.Offer != nil || request.Fix != nil) {
		seated, err = c.isSeated(ctx, key.ID, request.Stage, open)
	}
	if err != nil {
		return nil, false, err
	}
	var undecided, awaitsArchive bool
	stage := claims.Stage{Begun: begun, Pipelined: c.ledger.Settings().Pipeline.GetMicrobatches() > 0, Revoked: c.isRevoked, IsLost: func(first *pb.Snapshot) (lost bool) {
		lost, undecided = c.isLost(first)
		return lost
	}}
	stage.ArchiveComputes = request.Fix != nil && c.mayHaveComputingArchive()
	kept, err := c.ledger.ChangeFirstWeights(ctx, request.Stage, func(kept *pb.FirstWeights) *pb.FirstWeights {
		awaitsArchive = stage.AwaitsArchive(kept, request)
		if awaitsArchive || !seated {
			return kept
		}
		return stage.Heed(kept, request, key)
	})
	if err == nil && undecided {
		err = errors.New("the conductor is still looking for a holder of the first weights")
	}
	if err == nil && awaitsArchive && seated {
		err = errArchivesTurn
	}
	told, inUse = stage.Tell(kept, key)
	return told, inUse, err
}

// mayHaveComputingArchive is true without a conductor, as only that hears archives.
func (c *Coordinator) mayHaveComputingArchive() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	var connected []uint64
	for s := range c.sessions {
		if s.name == identity.ArchiveName {
			connected = append(connected, s.id)
		}
	}
	t := c.term.Load()
	return t == nil || t.conductor.MayHaveComputingArchive(c.clock(), connected)
}

// isLost asks the conductor about first weights that a peer wants to replace.
func (c *Coordinator) isLost(first *pb.Snapshot) (lost, undecided bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	t, now := c.term.Load(), time.Now()
	if t == nil {
		return false, true
	}
	held, was := t.conductor.HasHolder(now, first), t.missing[first.Stage]
	if !checkpoint.Same(was.snapshot, first) {
		was = missing{first, now}
	}
	if held || now.Sub(was.since) >= missingFor {
		delete(t.missing, first.Stage)
		return !held, false
	}
	t.missing[first.Stage] = was
	return false, true
}
