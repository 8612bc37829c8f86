package peer

import (
	"context"
	"encoding/hex"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/trainer"
)

// checkRecipe has a coordinator compare the trainer's recipe with the run's.
func (c *call) checkRecipe() (trainer.Reply, error) {
	packed, err := recipe.Pack(recipeMessage(c.Recipe))
	if err != nil {
		return trainer.Reply{}, failure(trainer.CodeBadRequest, "%v", err)
	}
	if size := proto.Size(packed); size > control.WindowBytes { // a coordinator would hang up, as if the network had failed
		return trainer.Reply{}, failure(trainer.CodeBadRequest, "the recipe has %d bytes once it is compressed, and a run takes %d: %s", size, control.WindowBytes, recipe.FewerTensors)
	}
	reply, edition, err := c.askAboutRecipe(packed)
	c.mu.Lock()
	defer c.mu.Unlock()
	if status.Code(err) == codes.FailedPrecondition {
		why := status.Convert(err).Message()
		c.held.Refuse(why)
		c.log.Error("takes no trainer until one has the run's recipe", "why", why)
		return trainer.Reply{}, c.held.Refusal()
	}
	if err != nil {
		return trainer.Reply{}, err
	}
	if len(c.Recipe) > 0 {
		c.held.accepted = packed
		c.held.Accept(edition, c.Code != "")
	}
	if s := c.member.Schedule(); s != nil && reply.Values > 0 && s.Values != reply.Values && !slices.Contains(reply.StageValues, s.Values) {
		c.core.VoidSchedules()
	}
	return trainer.Reply{Run: &trainer.Run{
		Stages: reply.Stages, Missing: reply.Missing, Values: reply.Values, StageValues: reply.StageValues,
		Protocol: int(reply.Protocol), ExtraValues: reply.ExtraValues, NamesDigests: reply.NamesDigests, Overlap: reply.Overlap, Edition: edition.Number,
		Changed: reply.Changed, Earlier: reply.Earlier, EditionName: edition.Name(), ByPlace: reply.ByPlace, Trained: view.Trained(reply.Intake),
		Depth: controls.Depth(reply.Overlap, int(reply.Protocol)),
	}}, nil
}

// askAboutRecipe names the edition that the trainer must be of, and waits until that has a recipe.
func (c *call) askAboutRecipe(packed *pb.Recipe) (reply *pb.RecipeReply, edition *pb.Edition, err error) {
	for {
		if err = c.await(func(now time.Time) bool {
			edition = c.held.EditionFor(now, c.Code != "")
			return edition != nil
		}); err != nil {
			return nil, nil, err
		}
		packed.Edition, packed.Since = edition.Number, c.Since
		if c.Code != "" {
			packed.Code = edition.Code
		}
		if c.Code != hex.EncodeToString(packed.Code) {
			return nil, nil, core.ErrChanged
		}
		if len(c.Recipe) > 0 && c.Code == "" && c.core.BarsOwnScripts(edition) {
			return nil, nil, status.Error(codes.FailedPrecondition, core.OnlyPublished)
		}
		if reply, err = askCoordinator(c, pb.CoordinatorClient.CheckRecipe, packed); !reply.GetAwaited() {
			return reply, edition, err
		}
		c.emit(trainer.Reply{Event: trainer.EventNotice, Notice: whyAwaited(edition)})
		if !sleep(c.ctx, time.Second) {
			return nil, nil, c.ctx.Err()
		}
	}
}

// confirmRecipe asks a new conductor's ledger about an accepted one, as a restore may have lost its edition's settings.
func (p *Peer) confirmRecipe(accepted *pb.Recipe) {
	again := pb.ShallowCopy(accepted)
	again.Since = new(accepted.Edition) // it has not been started anew
	reply, err := askCoordinator(&call{Peer: p, ctx: p.working}, pb.CoordinatorClient.CheckRecipe, again)
	p.mu.Lock()
	defer p.mu.Unlock()
	if isLost := reply.GetAwaited() || status.Code(err) == codes.FailedPrecondition; isLost && p.state.accepted == accepted {
		p.state.accepted = nil
		p.state.ForgetRecipe()
	}
}

func whyAwaited(edition *pb.Edition) string {
	const waits = "the run has a new edition, and this trainer waits until "
	if edition.Author != 0 {
		return waits + "one of the organiser's choice has given its recipe"
	}
	return waits + "over half of its stage's members have started it with the same settings. After 30 minutes, the most trainers decide. " +
		"If they are tied, or the rest have left, the organiser can end the wait with `swarmweave set --recipe-from PEER`"
}

func recipeMessage(stages []trainer.Recipe) *pb.Recipe {
	message := &pb.Recipe{}
	for _, given := range stages {
		stage := &pb.Recipe_Stage{Stage: given.Stage, ExtraValues: given.ExtraValues, Settings: given.Settings, Ring: given.Ring, Overlap: given.Overlap, Implied: given.Implied, ByPlace: given.ByPlace}
		for _, t := range given.Tensors {
			stage.Tensors = append(stage.Tensors, &pb.Tensor{
				Name: t.Name, Shape: t.Shape, Type: t.Type, Frozen: t.Frozen, BaseName: t.BaseName, Buffer: t.Buffer, TiedNames: t.TiedNames,
				SentValues: t.SentValues,
			})
		}
		message.Stages = append(message.Stages, stage)
	}
	return message
}

// askCoordinator repeats a request until a coordinator answers or refuses it.
func askCoordinator[Request, Reply any](
	c *call, method func(pb.CoordinatorClient, context.Context, Request, ...grpc.CallOption) (Reply, error), request Request,
) (reply Reply, err error) {
	for began := time.Now(); ; {
		err = status.Error(codes.Unavailable, "none is up")
		if client := c.lines.Client(); client != nil {
			ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
			reply, err = method(client, ctx, request)
			cancel()
		}
		switch {
		case err == nil, status.Code(err) == codes.FailedPrecondition:
			return reply, err
		case time.Since(began) > core.LeaderPatience:
			return reply, failure(trainer.CodeUnavailable, "no coordinator answers (%s); check the connection, and ask again", status.Convert(err).Message())
		case !sleep(c.ctx, retryAfter):
			return reply, c.ctx.Err()
		}
	}
}
