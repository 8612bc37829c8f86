package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

const (
	witnessPatience = 20 * time.Second
	// So many peers are asked at a time, and others after so long.
	mostAsked, askAgainAfter = 8, 500 * time.Millisecond
)

var errUnwitnessed = errors.New("the change is stored, but none of the peers that are connected has copied it, so it would be lost with " +
	"the coordinators' disks. See `swarmweave peers` for whether they run, and have room. They copy it once they can")

// awaitWitness succeeds once a peer has stored all that this coordinator's ledger has now, or if none is connected.
func (c *Coordinator) awaitWitness(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, witnessPatience)
	defer cancel()
	if _, err := c.ledger.Stamp(ctx); err != nil { // so that this coordinator's copy has the change
		return err
	}
	return c.awaitCopy(ctx)
}

// awaitCopy takes a peer for connected until its line closes. One that is silent may only be frozen.
func (c *Coordinator) awaitCopy(ctx context.Context) error {
	for began, askedAt := time.Now(), (time.Time{}); !c.inventory.isWitnessedSince(began); time.Sleep(surveyEvery / 10) {
		if ctx.Err() != nil {
			return errUnwitnessed
		}
		if why := c.outOfDate(); why != "" {
			return errors.New("the change may not last. " + why)
		}
		if time.Since(askedAt) > askAgainAfter {
			if askedAt = time.Now(); !c.askForCopies(mostAsked) {
				break
			}
		}
	}
	return nil
}

// askForCopies reports whether there is anybody to ask. An earlier release's peer copies only in its own time.
func (c *Coordinator) askForCopies(most int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	asked := 0
	for s := range c.sessions { // in another order each time
		if !s.relayed && s.level >= wire.Level11 && asked < most {
			s.send(&pb.Order{CopyWanted: true})
			asked++
		}
	}
	return asked > 0
}
