package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
)

// readForLosses gives the conductor the receipts that show who had the steps which a stage lacks.
func (c *Coordinator) readForLosses(t *term) {
	var unread []*pb.Position
	c.drive(t, func(time.Time) { unread = t.conductor.Unread() })
	ctx, cancel := context.WithTimeout(t.ctx, ledgerTimeout)
	defer cancel()
	for _, at := range unread {
		switch receipt, err := c.ledger.ReceiptAtHand(ctx, at.Stage, at.Step); {
		case err == nil:
			c.drive(t, func(time.Time) { t.conductor.Learn(receipt) })
		case errors.Is(err, records.ErrPruned):
			c.drive(t, func(time.Time) { t.conductor.Miss(at) })
		default:
			return // it is still unread the next time
		}
	}
}
