package coordinator

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/checkpoint"
	"github.com/commonweal/swarmweave/internal/checkpoint/registrar"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// CheckpointsPath lists those of the present history, on the socket of any coordinator.
const CheckpointsPath = "/checkpoints"

func (c *Coordinator) checkpoints(ctx context.Context) ([]observe.Checkpoint, error) {
	all, err := c.ledger.Checkpoints(ctx, 0)
	if err != nil {
		return nil, err
	}
	last := make([]*pb.Receipt, c.ledger.Settings().Stages)
	for stage := range last {
		if last[stage], err = c.ledger.LastReceipt(ctx, uint32(stage)); err != nil && !errors.Is(err, records.ErrUndecided) {
			return nil, err
		}
	}
	firsts, err := c.ledger.FirstWeightsAtHand(ctx)
	return observe.CheckpointsIn(firsts, all, last), err
}

// ReadCheckpoints lists what the ledger has of them.
func (c *Coordinator) ReadCheckpoints(ctx context.Context, request *pb.CheckpointsRequest) (*pb.Checkpoints, error) {
	if _, err := c.clientOrExport(ctx, identity.Peer); err != nil {
		return nil, err
	}
	all, err := c.ledger.Checkpoints(ctx, request.FromStep)
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &pb.Checkpoints{Checkpoints: all, RunIsLive: c.isLive(ctx), Disputes: c.disputes(ctx)}, nil
}

// disputes are the objections that an archive still makes, and all that the organiser has not answered.
func (c *Coordinator) disputes(ctx context.Context) []*pb.Checkpoints_Dispute {
	var objections []*pb.Verdict
	c.watcher.WithRecord(func(r *observe.Record) { objections = r.Objections() })
	latest := c.controls(ctx)
	for _, v := range latest.GetObjections() {
		if v.Unanswered {
			objections = append(objections, v)
		}
	}
	var harm *pb.Harm
	if latest.GetIsHarmUnanswered() {
		harm = latest.Harm
	}
	return checkpoint.Disputes(objections, harm, c.ledger.Settings().Stages)
}

// isLive asks the controls too, as the last glance may be older than a stop.
func (c *Coordinator) isLive(ctx context.Context) (isLive bool) {
	c.watcher.WithRecord(func(r *observe.Record) { isLive = r.IsLive(time.Now()) })
	return isLive && c.controls(ctx).GetState() == pb.Controls_STATE_RUNNING
}

// name stores a checkpoint, and only then lets the conductor tell anybody.
func (c *Coordinator) name(t *term, record *pb.Checkpoint) {
	record = proto.CloneOf(record)
	if c.store(t, func(ctx context.Context) error { return t.ledger.StoreCheckpoint(ctx, record) }) {
		c.log.Info("checkpoint", "stage", record.Files[0].Stage, "step", record.Step, "basis", registrar.Weakest(record), "settled", record.Settled)
		c.drive(t, func(now time.Time) { t.conductor.Named(now, record) })
	}
}

// tendCheckpoints gives the conductor what it needs of the ledger for them, and pauses the run if an archive objects.
// What fails is still to do the next time.
func (c *Coordinator) tendCheckpoints(t *term) {
	ctx, cancel := context.WithTimeout(t.ctx, ledgerTimeout)
	defer cancel()
	firsts, err := c.ledger.FirstWeightsAtHand(ctx)
	if err != nil {
		return
	}
	var unread []*pb.Position
	var pause controls.Change
	c.drive(t, func(time.Time) {
		t.conductor.FirstWeights(firsts)
		unread, pause.Objection, pause.Harm = t.conductor.Unread(), t.conductor.Objection(), t.conductor.Harm()
	})
	for _, at := range unread {
		if receipt, err := c.ledger.ReceiptAtHand(ctx, at.Stage, at.Step); err == nil {
			c.drive(t, func(time.Time) { t.conductor.Learn(receipt) })
		} else if errors.Is(err, records.ErrPruned) {
			c.drive(t, func(time.Time) { t.conductor.Miss(at) })
		}
	}
	switch {
	case pause.Objection != nil:
		c.log.Warn("the archive has computed another state than the volunteers, so the run pauses: see `swarmweave status`",
			"stage", pause.Objection.Compared.Stage, "step", pause.Objection.Compared.Step, "difference", pause.Objection.Detail)
	case pause.Harm != nil && pause.Harm.AstrayStage != nil:
		c.log.Warn("steps were computed on wrong weights, so the run pauses: see `swarmweave status`", "stage", *pause.Harm.AstrayStage, "after", pause.Harm.GoodStep)
	case pause.Harm != nil:
		c.log.Warn("the model keeps getting worse, and a volunteer may be the cause, so the run pauses: see `swarmweave status`", "step", pause.Harm.Step)
	default:
		return
	}
	if paused, err := c.ledger.ChangeControls(ctx, pause.After); err == nil {
		c.drive(t, func(time.Time) { t.conductor.Control(paused) })
	}
}
