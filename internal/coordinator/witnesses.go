package coordinator

import (
	"context"
	"slices"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Volunteers come and go, so no set of them is sure to have seen what an old ledger lacks. An archive stays. So the ledger
// lists the archives, each is sent every stage's last step as soon as that is stored, and a roll call waits for them.

// witnesses are a term's archives, and what they are to testify to.
type witnesses struct {
	// told has, for each archive, the line on which it was sent lastSteps, or nil.
	told map[uint64]*session
	// lastSteps has one of each stage that has any. Orders share it, so it is replaced, and never changed.
	lastSteps []*pb.Testimony
}

// enlist takes an archive that the conductor hears. The coordinator's lock must be held.
func (c *Coordinator) enlist(t *term, id uint64) {
	if _, isKnown := t.witnesses.told[id]; isKnown {
		return
	}
	t.witnesses.told[id] = nil
	c.running.Go(func() { c.store(t, func(ctx context.Context) error { return c.ledger.NoteArchive(ctx, id) }) })
}

// noteSteps takes receipts that are stored, of which any may be nil. The coordinator's lock must be held once the term has started.
func (c *Coordinator) noteSteps(w *witnesses, receipts []*pb.Receipt) {
	for _, receipt := range receipts {
		if receipt != nil {
			others := slices.DeleteFunc(slices.Clone(w.lastSteps), func(t *pb.Testimony) bool { return t.Mark.Stage == receipt.Stage })
			w.lastSteps = append(others, c.testify(receipt.Testimony()))
		}
	}
	for id := range w.told {
		w.told[id] = nil
	}
}

// tell sends the last steps to each archive that lacks them. Only one that the ledger has answered to has a route,
// so they replace no testimony that could show the ledger to be old.
func (w *witnesses) tell(routes map[uint64]route) {
	for id, told := range w.told {
		if line := routes[id].session; line != nil && line != told {
			line.send(&pb.Order{LastSteps: w.lastSteps})
			w.told[id] = line
		}
	}
}
