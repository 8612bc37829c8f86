package coordinator

import (
	"context"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// Volunteers come and go, so no set of them is sure to have seen what an old ledger lacks. An archive stays. So the ledger
// lists the archives, each is sent every stage's last step as soon as that is stored, and a roll call waits for them.

// A pipeline's step can be recovered only with every stage's receipt, and the leader may die when it has told just one stage.
// So its volunteers are sent the last steps too, ahead of their own, if those take no more than this.
const mostSharedBytes = 16 << 10

// witnesses are a term's archives, and what they are to testify to.
type witnesses struct {
	// told has, for each archive, the line on which it has been sent all but the fresh steps, or nil.
	told map[uint64]*session
	// lastSteps has one of each stage that has any. Orders share these lists, so they are replaced, and never changed.
	lastSteps, fresh []*pb.Receipt
}

// enlist takes an archive that the conductor hears. The coordinator's lock must be held.
func (c *Coordinator) enlist(t *term, id uint64) {
	if _, isKnown := t.witnesses.told[id]; isKnown {
		return
	}
	t.witnesses.told[id] = nil
	c.running.Go(func() {
		before, _ := c.ledger.CredenceAtHand(t.ctx) // if it is unread, they copy for nothing
		isNoted := c.store(t, func(ctx context.Context) error { return c.ledger.NoteArchive(ctx, id) })
		if isNoted && !slices.Contains(before.GetArchives(), id) { // a recovery waits only for those of which some witness knows
			c.askForCopies(math.MaxInt)
		}
	})
}

// noteSteps takes receipts that are stored, of which any may be nil. The coordinator's lock must be held once the term has started.
func (c *Coordinator) noteSteps(w *witnesses, receipts []*pb.Receipt) {
	for _, receipt := range receipts {
		if receipt != nil {
			c.sealReceipt(receipt)
			w.lastSteps, w.fresh = control.WithLastSteps(w.lastSteps, []*pb.Receipt{receipt}), append(w.fresh, receipt)
		}
	}
}

// tell sends the last steps to each archive that lacks them. Only one that the ledger has answered to has a route,
// so they replace no testimony that could show the ledger to be old.
func (w *witnesses) tell(routes map[uint64]route) {
	for id, told := range w.told {
		line := routes[id].session
		w.told[id] = line
		if line != nil && line != told {
			line.send(&pb.Order{LastSteps: w.lastSteps})
		} else if line != nil && len(w.fresh) > 0 {
			line.send(&pb.Order{LastSteps: w.fresh})
		}
	}
	if isShared(w.fresh) {
		for id, r := range routes {
			if _, isArchive := w.told[id]; !isArchive && r.session.level >= wire.Level11 {
				r.session.send(&pb.Order{LastSteps: w.fresh})
			}
		}
	}
	w.fresh = nil
}

func isShared(receipts []*pb.Receipt) bool {
	return len(receipts) > 1 && receipts[0].Microbatches > 0 && proto.Size(&pb.Order{LastSteps: receipts}) <= mostSharedBytes
}
