package peer

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/transport/control"
)

// askLedger reads a receipt, unless the ledger has lost a step that the peer has seen.
func (c *call) askLedger(request *pb.OutcomeRequest) (*pb.Receipt, error) {
	client := c.lines.Client()
	if client == nil {
		return nil, status.Error(codes.Unavailable, "no coordinator answers")
	}
	ctx, cancel := context.WithTimeout(c.ctx, control.RedialAfter)
	defer cancel()
	c.mu.Lock()
	request.Seen, request.Testimonies = c.core.Seen.Latest(), c.dossier.show()
	c.mu.Unlock()
	receipt, err := client.Outcome(ctx, request)
	if status.Code(err) == codes.DataLoss {
		c.strand()
	} else if err == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.core.Witness(receipt)
	}
	return receipt, err
}

// isTooOld reports whether the ledger no longer keeps a receipt that was asked for.
func isTooOld(err error) bool { return status.Code(err) == codes.OutOfRange }

// readOutcome gives the core the receipt that decided a step for this peer. If that cannot be had yet, it waits a moment.
func (c *call) readOutcome(asked core.ReadReceipt) error {
	receipt, err := c.askLedger(&pb.OutcomeRequest{Stage: asked.Stage, Step: asked.Step})
	if !isTooOld(err) && (err != nil || receipt.Step != asked.Step) {
		return c.awaitNews()
	}
	c.tell(func(time.Time) { c.flow.Read(receipt) })
	return nil
}

// readHistory is a history.Reader that waits for the ledger.
func (c *call) readHistory(stage uint32, step uint64) (*pb.Receipt, error) {
	for {
		receipt, err := c.askLedger(&pb.OutcomeRequest{Stage: stage, Step: step, Exact: true})
		if err = asHistoryError(err); err == nil || isOffHistory(err) {
			return receipt, err
		}
		if err := c.awaitNews(); err != nil {
			return nil, err
		}
	}
}

// asHistoryError turns the ledger's answer into a history.Reader's.
func asHistoryError(err error) error {
	switch status.Code(err) {
	case codes.NotFound:
		return history.ErrLost
	case codes.OutOfRange:
		return history.ErrTooOld
	}
	return err
}
