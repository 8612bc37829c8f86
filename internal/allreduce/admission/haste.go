package admission

import (
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

const (
	// A hold lasts 2^strikes deadlines in each step. A weight of 0 makes no step by itself, so it is held for good.
	// Any other is held only until 4^strikes steps have committed.
	mostStrikes = 10
	// A strike that comes so many commits after that is a first one again.
	forgivenAfter = 64
)

// Haste knows which of a stage's keys may not begin its rounds. A round's clock runs from its first hand-in, so one key
// could otherwise have every step aborted that the others compute for longer than the deadline.
//
// A key loses that right only on proof: a step that it began has aborted, and a trainer that missed it has then handed
// in. So trainers that hang cost nobody anything. Journal 240 has the reasons. The zero value is ready for use.
type Haste struct {
	commits  uint64
	suspects map[uint64]bool // of the aborts since the last commit or proof, with whether each claimed a weight
	bars     map[uint64]bar
}

type bar struct {
	strikes int
	until   uint64 // the commit from which only a weight of 0 is held
}

// Committed takes a step that has an average.
func (h *Haste) Committed() { h.commits, h.suspects = h.commits+1, nil }

// Aborted takes a step without any weight or with too few voters, the weights that were offered for it, by key, and how many trainers
// it went without. Anybody may be dropped once, so a weight is suspect only after another abort, and only in a minority.
func (h *Haste) Aborted(receipt *pb.Receipt, offers map[uint64]float64, missing int) {
	if h.suspects == nil {
		h.suspects = map[uint64]bool{}
	}
	for id, weight := range offers {
		if weight == 0 && missing > 0 || receipt.AbortsBefore > 0 && missing > len(offers) {
			h.suspects[id] = h.suspects[id] || weight != 0
		}
	}
}

// CameLate takes the word of a key that its trainer has handed in for one of the steps that have aborted since the last commit.
func (h *Haste) CameLate(witness uint64) {
	if h.bars == nil {
		h.bars = map[uint64]bar{}
	}
	for id, claimed := range h.suspects {
		if id == witness {
			continue
		}
		b := h.bars[id]
		if h.commits > b.until+forgivenAfter {
			b.strikes = 0
		}
		b.strikes, b.until = min(b.strikes+1, mostStrikes), max(b.until, h.commits)
		if claimed {
			b.until = h.commits + 1<<(2*b.strikes)
		}
		h.bars[id] = b
		delete(h.suspects, id)
	}
}

// Hold returns what a key's peer is told, and for how long the others get to begin the round. It is nil for most keys.
func (h *Haste) Hold(id uint64, deadline time.Duration) (*pb.Hold, time.Duration) {
	b := h.bars[id]
	if b.strikes == 0 {
		return nil, 0
	}
	return &pb.Hold{AnyWeight: h.commits < b.until, PatienceMs: uint32(deadline.Milliseconds())}, deadline << b.strikes
}
