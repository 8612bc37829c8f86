package coordinator

import (
	"context"
	"errors"
	"sync"

	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// sharesHistory reports whether the conductor may hear a peer. One that has seen a lost step would offer that step's
// states to others. The ledger can only go back between two terms, so each stream is checked once in each.
func (c *Coordinator) sharesHistory(t *term, s *session, report *pb.Report) bool {
	if epoch := t.ledger.Epoch; s.tracedIn != epoch {
		ctx, cancel := context.WithTimeout(t.ctx, ledgerTimeout)
		defer cancel()
		err := c.trace(ctx, report.Seen)
		s.historyLost = errors.Is(err, history.ErrLost)
		if s.historyLost {
			c.log.Warn("a peer has seen steps that the ledger has lost; it must be restarted", "peer", identity.FormatID(s.id), "name", s.name)
		} else if err != nil {
			return false // its next report tries again
		}
		s.tracedIn = epoch
	}
	if s.historyLost {
		c.mu.Lock()
		defer c.mu.Unlock()
		s.send(&pb.Order{Epoch: s.tracedIn, HistoryLost: true})
	}
	return !s.historyLost
}

// trace returns history.ErrLost if the ledger has lost a step that a peer has seen.
func (c *Coordinator) trace(ctx context.Context, seen []*pb.Mark) error {
	read := func(stage uint32, step uint64) (*pb.Receipt, error) {
		receipt, err := c.ledger.ReceiptAtHand(ctx, stage, step)
		switch {
		case errors.Is(err, records.ErrUndecided):
			return nil, history.ErrLost
		case errors.Is(err, records.ErrPruned):
			return nil, history.ErrTooOld
		}
		return receipt, err
	}
	for _, mark := range seen[:min(len(seen), int(c.ledger.Settings().Stages))] {
		if c.traced.has(mark) {
			continue
		}
		if err := history.Trace(mark, read); err == nil {
			c.traced.note(mark)
		} else if !errors.Is(err, history.ErrTooOld) {
			return err
		}
	}
	return nil
}

// traced marks spare a new conductor from reading the same receipt for each of a stage's peers.
type traced struct {
	mu      sync.Mutex
	witness history.Witness
}

func (t *traced) has(mark *pb.Mark) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	known := t.witness.Recall(mark.Stage, mark.Step)
	return known != nil && known.History == mark.History
}

func (t *traced) note(mark *pb.Mark) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.witness.Note(mark)
}
