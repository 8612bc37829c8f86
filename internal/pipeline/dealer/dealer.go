// Package dealer is the coordinator's side of the pipeline. It wires each peer to a few of the next stage, deals
// microbatches to the first stage in batches, and says when a stage's microbatches are over. Where a microbatch
// goes after the first stage is for the peers to decide.
package dealer

import (
	"math"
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
	// What crossing a boundary and coming back is taken to add to a microbatch's way.
	roundTripS = 0.2
	// Stragglers are given up this many times the usual way through after the last deal, but a deadline at least.
	patience = 3
)

// A Peer is what the coordinator knows of one peer of a stage.
type Peer struct {
	ID, Life uint64
	Address  string
	Site     int
	// Link is the slower direction of its access link, in bytes a second.
	Link float64
	// A peer that is quiet may be about to stop being present.
	Present, Quiet bool
	// Excused is true for one that must get no microbatches: it lacks the memory, or its gradient would not count.
	Excused bool
	Shift   *pb.Shift
}

// Config is what a dealer is for: one step under one plan.
type Config struct {
	Pipeline   *pb.Pipeline
	Plan, Step uint64
	Deadline   time.Duration
	// Epoch is 0 if no other dealer can have had this step. Or else it is the conductor's, which keeps the numbers
	// of this dealer's microbatches apart from the other's.
	Epoch uint64
	// Previous, if there is one, is the dealer whose wiring is warm.
	Previous *Dealer
	// Matched are the pairs of neighbours that the planner chose.
	Matched [][2]uint64
}

// A Dealer is not safe for concurrent use.
type Dealer struct {
	Config
	wiring  *wiring
	stageOf map[uint64]int
	stages  int
	hands   map[uint64]*hand
	rate    float64

	next     uint64 // counts from 0
	finished int    // by the peers of the first stage that are present
	begunAt  time.Time
	tickedAt time.Time
	dealtAt  time.Time
	begun    bool
	// open counts the first stages, whose microbatches are not over, and announced those that think so.
	open, announced int
}

// A hand is what one life of a peer in the first stage was dealt, and has not confirmed.
type hand struct {
	life  uint64
	deals []*pb.Course_Deal
}

// New returns a dealer that has dealt nothing.
func New(config Config) *Dealer {
	d := &Dealer{Config: config, stageOf: map[uint64]int{}, hands: map[uint64]*hand{}, open: math.MaxInt}
	if config.Previous != nil && config.Previous.Plan == config.Plan {
		d.wiring = config.Previous.wiring
	}
	d.Previous = nil
	return d
}

// HasBegun reports whether a microbatch of the step may exist, so that its plan must not change any more.
func (d *Dealer) HasBegun() bool { return d.begun || d.open == 0 }

// IsRunning reports whether microbatches may be moving.
func (d *Dealer) IsRunning() bool { return d.begun && d.open > 0 }

// Account says how long the step has run, how many microbatches were dealt, and how many of those have not come
// back to a peer of the first stage that is still there.
func (d *Dealer) Account(now time.Time) (took time.Duration, dealt, lost int) {
	return now.Sub(d.begunAt), int(d.next), int(d.next) - d.finished
}

// Close ends the step's microbatches in a stage and all later ones. The earlier ones finish what they can.
func (d *Dealer) Close(stage int) { d.open = min(d.open, stage) }

// shift returns the peer's account of this step, or nil.
func (d *Dealer) shift(p Peer) *pb.Shift {
	if p.Shift.GetPlan() != d.Plan || p.Shift.GetStep() != d.Step {
		return nil
	}
	return p.Shift
}

// Tick takes the state of every stage's peers, and returns those that should be sent their course now.
// The step begins only if it may.
func (d *Dealer) Tick(now time.Time, stages [][]Peer, mayBegin bool) (news []uint64) {
	if d.stages > 0 && d.announced == 0 {
		return nil
	}
	if now.Sub(d.tickedAt) > time.Second {
		d.dealtAt = now // the dealer's own pause is nobody's fault
	}
	d.tickedAt = now
	fresh, asked := d.stages == 0, false
	d.stages = len(stages)
	d.Close(d.stages)
	for stage, peers := range stages {
		for _, p := range peers {
			d.stageOf[p.ID] = stage
			asked = asked || d.shift(p).GetAsked()
			if d.shift(p).GetClosed() {
				d.Close(stage)
			}
		}
	}
	nodes := d.nodes(stages)
	if d.wiring == nil || (!d.begun && d.wiring.isStale(nodes)) {
		d.wiring, fresh = newWiring(nodes, d.Matched), true
	}
	news = d.wiring.mend(nodes)
	if !d.begun && asked && mayBegin {
		d.begun, d.begunAt, d.dealtAt = true, now, now
	}
	if d.IsRunning() {
		news = append(news, d.deal(now, stages[0], nodes)...)
		d.closeSettled(stages)
	} else if d.open < d.stages {
		d.Close(0)
	}
	told := stages
	if !fresh {
		told = stages[d.open:d.announced]
	}
	for _, p := range slices.Concat(told...) {
		news = append(news, p.ID)
	}
	d.announced = d.open
	slices.Sort(news)
	return slices.Compact(news)
}

// closeSettled lets the stages that have passed back every microbatch average, while the earlier ones drain.
func (d *Dealer) closeSettled(stages [][]Peer) {
	if d.Epoch != 0 || d.wiring.needsLaterStages {
		return // nobody knows how many there are, or a stage that is done may have to relay
	}
	for stage, peers := range stages[:d.open] {
		settled := uint32(0)
		for _, p := range peers {
			settled += d.shift(p).GetSettled()
		}
		if settled >= d.Pipeline.Microbatches {
			d.Close(stage)
		}
	}
}

// nodes describes the peers for the wiring. One that has not been timed is taken to be as fast as the mean.
func (d *Dealer) nodes(stages [][]Peer) [][]node {
	var sumS, timed float64
	for _, p := range slices.Concat(stages...) {
		if computeS := p.Shift.GetComputeS(); pipeline.IsPositive(computeS) {
			sumS, timed = sumS+float64(computeS), timed+1
		}
	}
	nodes := make([][]node, len(stages))
	for stage, peers := range stages {
		slowest := math.Inf(1)
		for _, p := range peers {
			if !p.Present {
				continue
			}
			n, computeS := node{Peer: p}, sumS/max(1, timed)
			if pipeline.IsPositive(p.Shift.GetComputeS()) {
				computeS = float64(p.Shift.ComputeS)
			}
			if !p.Excused && !p.Shift.GetIdle() {
				n.rate, n.serviceS = pipeline.Capacity(d.Pipeline, stage, len(stages), computeS, p.Link)
				if load := d.shift(p).GetLoad(); pipeline.IsSound(load) && d.begun {
					n.rate, n.serviceS = float64(load.Rate), float64(load.ServiceS) // it knows its link better by now
				}
				slowest = min(slowest, n.rate)
			}
			nodes[stage] = append(nodes[stage], n)
		}
		for i := range nodes[stage] {
			if d.Pipeline.EqualMicrobatches {
				nodes[stage][i].rate = min(nodes[stage][i].rate, slowest)
			}
		}
	}
	return nodes
}

// capacity returns the microbatches a second that the pipeline can carry, and the time that one takes to go
// through and back with short queues.
func capacity(nodes [][]node) (rate, throughS float64) {
	rate = math.Inf(1)
	for _, stage := range nodes {
		var stageRate, busy float64
		for _, n := range stage {
			if n.rate > 0 {
				stageRate, busy = stageRate+n.rate, busy+max(1, n.rate*n.serviceS)
			}
		}
		if rate = min(rate, stageRate); stageRate > 0 {
			throughS += busy/stageRate + roundTripS
		}
	}
	return rate, throughS
}

// deal keeps enough microbatches under way to keep everybody busy, and closes the step when all are back.
func (d *Dealer) deal(now time.Time, first []Peer, nodes [][]node) (news []uint64) {
	rate, throughS := capacity(nodes)
	d.rate = rate
	candidates := make([]pipeline.Candidate, len(first))
	underWay, taken, finished := 0, uint64(0), 0
	for i, p := range first {
		candidates[i] = pipeline.Candidate{Load: d.shift(p).GetLoad(), Unseen: d.unconfirmed(p)}
		taken += uint64(candidates[i].Load.GetTaken())
		if p.Present {
			underWay += int(candidates[i].Load.GetHeld()) + candidates[i].Unseen
			finished += int(candidates[i].Load.GetTaken()) - int(candidates[i].Load.GetHeld()) - int(d.shift(p).GetLost())
		}
	}
	total := uint64(d.Pipeline.Microbatches)
	d.next = min(total, max(d.next, taken)) // another dealer's count too
	d.finished = finished
	course := d.course()
	hasMore := func() bool { return d.next < total && d.open == d.stages }
	for ; hasMore() && float64(underWay) < window*rate*throughS; underWay++ {
		best := d.choose(first, candidates, course)
		if best < 0 {
			break
		}
		d.hands[first[best].ID].add(d.firstNumber() + d.next)
		candidates[best].Unseen++
		d.next, d.dealtAt, news = d.next+1, now, append(news, first[best].ID)
	}
	overdue := now.Sub(d.dealtAt).Seconds() > max(d.Deadline.Seconds(), patience*window*throughS)
	if overdue || (!hasMore() && underWay == 0) {
		d.Close(0)
	}
	return news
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
		if !first[i].Present || first[i].Quiet || first[i].Excused || !pipeline.IsOpen(c.Load) {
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
	h.deals = append(h.deals, deal)
}

func (d *Dealer) course() *pb.Course {
	const leastRate = 1e-3
	return &pb.Course{
		Plan: d.Plan, Step: d.Step, Stages: uint32(d.stages), Pipeline: d.Pipeline, Rate: float32(max(d.rate, leastRate)),
	}
}

// Course returns a peer's part in the step, or nil if it has none.
func (d *Dealer) Course(id uint64) *pb.Course {
	stage, seated := d.stageOf[id]
	if !seated {
		return nil
	}
	course := d.course()
	course.Stage, course.Closed = uint32(stage), stage >= d.open
	course.Before, course.After = d.wiring.neighbours(id)
	if h := d.hands[id]; h != nil {
		course.Life, course.Deals = h.life, slices.Clone(h.deals)
	}
	return course
}
