package coordinator

import (
	"context"
	"errors"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
)

// knownHoles are those that this coordinator tells the witnesses of. Only a way back makes any, so they are seldom read.
type knownHoles struct {
	filling sync.Mutex

	mu      sync.Mutex
	lineage uint64 // in which they were read, or 0
	all     []*pb.Hole
}

func (c *Coordinator) holesIn(ctx context.Context, lineage uint64) ([]*pb.Hole, error) {
	h := &c.holes
	h.mu.Lock()
	defer h.mu.Unlock()
	if lineage > h.lineage {
		all, err := c.ledger.Holes(ctx)
		if err != nil {
			return nil, err
		}
		h.lineage, h.all = lineage, all
	}
	return h.all, nil
}

// fillHoles takes one witness at a time, as many bring the same.
func (c *Coordinator) fillHoles(ctx context.Context, given [][]byte) error {
	receipts, h := c.believeReceipts(given), &c.holes
	if len(receipts) == 0 {
		return nil
	}
	h.filling.Lock()
	defer h.filling.Unlock()
	err := c.ledger.FillHoles(ctx, receipts)
	h.mu.Lock()
	h.lineage = 0
	h.mu.Unlock()
	if err != nil && !errors.Is(err, wayback.ErrForked) { // another branch's earn nothing, however often they come
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}
