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
	if openRate == 0 || d.unableAt.IsZero() {
		d.unableAt = now
	}
	candidates, underWay := d.takeStock(first)
	course := d.course()
	for room := window * openRate * throughS; d.hasMore() && float64(underWay+d.Before.stillMoving()) < room; underWay++ {
		best := d.choose(now, first, candidates, course, max(leastAhead, int(room/2)))
		if best < 0 {
			break
		}
		d.give(first[best])
		candidates[best].Unseen++
		d.debts.owed[first[best].ID]++
		d.movedAt, d.underWay, news = now, underWay+1, append(news, first[best].ID)
	}
	if d.moving = underWay; underWay <= d.underWay/2 && d.underWay > 0 {
		d.movedAt, d.underWay = now, underWay
	}
	d.blame(now, nodes)
	awaits := d.awaitsAccounts(now) || d.census.isAwaited(now) || d.census.isInDoubt(now)
	if d.isOverdue(now, nodes) || (!d.hasMore() && underWay == 0 && !awaits) {
		d.Close(0)
	}
	return news
}

func (d *Dealer) hasMore() bool {
	isLeft := d.next < uint64(d.Pipeline.Microbatches) || len(d.census.due) > 0
	return !d.unsure && isLeft && d.open == d.stages && (d.staying > 0 || len(d.released) == 0)
}

// HasDealtAll reports whether only repeats can follow.
func (d *Dealer) HasDealtAll() bool {
	return d.HasBegun() && (d.open < d.stages || (!d.unsure && !d.hasMore()))
}

// stillMoving counts the microbatches that are under way. A nil dealer has none.
func (d *Dealer) stillMoving() int {
	if d == nil || !d.IsRunning() {
		return 0
	}
	return d.moving
}

// give deals a peer one microbatch, and first those that are to be repeated.
func (d *Dealer) give(p Peer) {
	h, due := d.hands[p.ID], d.census.due
	if h.dealt++; len(due) == 0 {
		h.add(d.next)
		d.next++
		return
	}
	h.serial = max(h.serial, d.shift(p).GetRepeated()) + 1
	due[0].Serial = h.serial
	h.repeats, d.census.due = append(h.repeats, due[0]), due[1:]
}

// takeStock brings the counts up to date with what the first stage reports. It returns a candidate for each of its peers.
func (d *Dealer) takeStock(first []Peer) (candidates []pipeline.Candidate, underWay int) {
	candidates, d.finished = make([]pipeline.Candidate, len(first)), 0
	for i, p := range first {
		load := d.shift(p).GetLoad()
		candidates[i] = pipeline.Candidate{Load: load, Unseen: d.unconfirmed(p)}
		took := load.GetTaken()
		if !d.Inherited {
			took = min(took, d.hands[p.ID].dealt)
		}
		held := min(load.GetHeld(), took)
		if !p.Barred { // one that is silent may return, and nobody else can do its work
			underWay += int(held) + candidates[i].Unseen
			d.finished += int(took) - int(held) - int(d.shift(p).GetLost())
		}
	}
	return candidates, underWay
}

// choose returns the candidate that gets the next microbatch, or -1 if it had better wait for one that is full.
// That one's word keeps no other idle, unless the step would have to wait for that other, and even then not for long.
// Nobody owes more than mostOwed while another, which may only be late, owes less.
func (d *Dealer) choose(now time.Time, first []Peer, candidates []pipeline.Candidate, course *pb.Course, mostOwed int) int {
	takes := func(p Peer) bool {
		return p.Present && !p.Quiet && !p.Barred && !p.Excused && !p.Idled && !d.released[p.ID]
	}
	limited := slices.ContainsFunc(first, func(p Peer) bool { return takes(p) && p.TakesMicrobatches() && d.debts.owed[p.ID] < mostOwed })
	best, spare, isFull := -1, -1, false
	var least, spareCost float64
	for i, c := range candidates {
		if !takes(first[i]) || !c.HasRoom() {
			continue
		}
		held, queued := int(min(c.Load.Held, d.hands[first[i].ID].dealt)), int(c.Load.Queued)+c.Unseen
		c.Owed = d.debts.owed[first[i].ID]
		c.OwedS = float64(max(held, c.Owed)+pipeline.QueueWeight*c.Owed) / float64(course.Rate)
		cost, owesMost := c.Cost(course, d.next), limited && c.Owed >= mostOwed
		if best < 0 || cost < least {
			best, least, isFull = i, cost, owesMost || float64(queued) >= leastAhead+dealAheadS*float64(c.Load.Rate)
		}
		isIdle := queued == 0 && int(c.Load.Held) < mostOwed && (c.Owed == 0 || (c.Load.Held == 0 && !owesMost))
		if isIdle && (c.LateS(course, d.next) == 0 || now.Sub(d.movedAt) > d.Deadline/2) && (spare < 0 || cost < spareCost) {
			spare, spareCost = i, cost
		}
	}
	if isFull {
		return spare
	}
	return best
}

// A hand is what one life of a peer in the first stage was dealt, and has not confirmed.
type hand struct {
	life    uint64
	dealt   uint32 // confirmed or not
	deals   []*pb.Course_Deal
	repeats []*pb.Course_Repeat
	serial  uint32 // of the last of those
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
	h.repeats = slices.DeleteFunc(h.repeats, func(repeat *pb.Course_Repeat) bool { return repeat.Serial <= d.shift(p).GetRepeated() })
	return count + len(h.repeats)
}

func (h *hand) add(number uint64) {
	deal := &pb.Course_Deal{From: number, To: number + 1} // a new one, as the last may be on its way in an order
	if last := len(h.deals) - 1; last >= 0 && h.deals[last].To == number {
		deal.From, h.deals = h.deals[last].From, h.deals[:last]
	}
	h.deals = append(h.deals, deal)
}
