package dealer

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline"
)

const (
	// This many times more microbatches are under way than if none ever waited. Fewer leave peers idle.
	window = 2.3
	// A peer of the first stage has no more waiting than a few, and so many seconds of work.
	leastAhead, dealAheadS = 2, 2
)

// deal keeps enough microbatches under way to keep everybody busy, and closes the step when all are back.
func (d *Dealer) deal(now time.Time, first []Peer, nodes [][]node) (news []uint64) {
	d.rate, _ = capacity(nodes)
	d.staying, _ = capacity(only(nodes, node.stays))
	// Peers whose trainers are late carry nothing yet. Their share would pile up on the others, and could not be taken back.
	openRate, throughS := capacity(only(nodes, node.isOpen))
	candidates, underWay := d.takeStock(first)
	course := d.course()
	for ; d.hasMore() && float64(underWay) < window*openRate*throughS; underWay++ {
		best := d.choose(first, candidates, course)
		if best < 0 {
			break
		}
		d.hands[first[best].ID].add(d.firstNumber() + d.next)
		candidates[best].Unseen++
		d.next, d.movedAt, d.underWay, news = d.next+1, now, underWay+1, append(news, first[best].ID)
	}
	if underWay <= d.underWay/2 && d.underWay > 0 {
		d.movedAt, d.underWay = now, underWay
	}
	d.blame(now, nodes)
	if d.isOverdue(now, nodes) || (!d.hasMore() && underWay == 0) {
		d.Close(0)
	}
	return news
}

func (d *Dealer) hasMore() bool {
	return d.next < uint64(d.Pipeline.Microbatches) && d.open == d.stages && (d.staying > 0 || len(d.released) == 0)
}

// takeStock brings the counts up to date with what the first stage reports. It returns a candidate for each of its peers.
func (d *Dealer) takeStock(first []Peer) (candidates []pipeline.Candidate, underWay int) {
	candidates, d.finished = make([]pipeline.Candidate, len(first)), 0
	var taken uint64 // from another dealer too
	for i, p := range first {
		load := d.shift(p).GetLoad()
		candidates[i] = pipeline.Candidate{Load: load, Unseen: d.unconfirmed(p)}
		took := load.GetTaken()
		if d.Epoch == 0 {
			took = min(took, d.hands[p.ID].dealt)
		}
		held := min(load.GetHeld(), took)
		if taken += uint64(took); p.Present {
			underWay += int(held) + candidates[i].Unseen
			d.finished += int(took) - int(held) - int(d.shift(p).GetLost())
		}
	}
	d.next = min(uint64(d.Pipeline.Microbatches), max(d.next, taken))
	return candidates, underWay
}

// firstNumber is a multiple of the step's microbatches, so that a number still tells how many are to come.
func (d *Dealer) firstNumber() uint64 {
	const prime = 999_999_937 // a restored ledger's epochs are huge, and a number must fit a float64
	return d.Epoch % prime * uint64(d.Pipeline.Microbatches)
}

// choose returns the candidate that gets the next microbatch, or -1 if it had better wait.
func (d *Dealer) choose(first []Peer, candidates []pipeline.Candidate, course *pb.Course) int {
	best, least := -1, 0.0
	for i, c := range candidates {
		if !first[i].Present || first[i].Quiet || first[i].Excused || first[i].Idled || d.released[first[i].ID] || !c.HasRoom() {
			continue
		}
		if cost := c.Cost(course, d.next); best < 0 || cost < least {
			best, least = i, cost
		}
	}
	if best < 0 {
		return -1
	}
	if c := candidates[best]; float64(int(c.Load.Queued)+c.Unseen) >= leastAhead+dealAheadS*float64(c.Load.Rate) {
		return -1
	}
	return best
}

// A hand is what one life of a peer in the first stage was dealt, and has not confirmed.
type hand struct {
	life  uint64
	dealt uint32 // confirmed or not
	deals []*pb.Course_Deal
}

// unconfirmed counts the microbatches that a peer was dealt and has not reported. Those of an earlier life are lost.
func (d *Dealer) unconfirmed(p Peer) (count int) {
	h := d.hands[p.ID]
	if h == nil || h.life != p.Life {
		h = &hand{life: p.Life}
		d.hands[p.ID] = h
	}
	next := d.shift(p).GetNext()
	h.deals = slices.DeleteFunc(h.deals, func(deal *pb.Course_Deal) bool { return deal.To <= next })
	for _, deal := range h.deals {
		count += int(deal.To - max(deal.From, next))
	}
	return count
}

func (h *hand) add(number uint64) {
	deal := &pb.Course_Deal{From: number, To: number + 1} // a new one, as the last may be on its way in an order
	if last := len(h.deals) - 1; last >= 0 && h.deals[last].To == number {
		deal.From, h.deals = h.deals[last].From, h.deals[:last]
	}
	h.deals, h.dealt = append(h.deals, deal), h.dealt+1
}
