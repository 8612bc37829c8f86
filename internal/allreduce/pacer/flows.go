package pacer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A flow has stalled when none of what it has sent arrives for this long.
const stalledAfter = 1500 * time.Millisecond

// A Flow is what one peer owes another in the current attempt, in chunks. Only the pacer changes it.
type Flow struct {
	forecast.Path
	Back                 *Flow // the other way
	Parts, PartsSent     int
	Results, ResultsSent int // means for a co-owner count as results
	Means                int // how many of the results are such
	Missing              int // what the receiver last said that it lacks
	PartsMissing         int // the parts among that
	Rate                 float64

	index         int
	copies        int       // others' parts that wait to go to a mirror
	arrivedAt     time.Time // when something last arrived, or nothing was under way
	stalled       bool      // at some time in this step, nothing arrived for a while though both ends were awake
	standsInFor   []uint32  // the seats whose results it carries too
	filler, flush bool
	named         bool // its rate is its own, and not just its sender's level's
}

// Size counts all its chunks.
func (f *Flow) Size() int { return f.Parts + f.Results }

// PartsLeft counts those that wait in the sender's sockets too, which can hold all of a small vector.
func (f *Flow) PartsLeft() int { return max(f.Parts-f.PartsSent, f.PartsMissing) }

// ResultsLeft counts those that are under way too.
func (f *Flow) ResultsLeft() int { return max(f.Results-f.ResultsSent, f.Missing-f.PartsMissing) }

// HearSender takes what the flow's sender says of it.
func (f *Flow) HearSender(r *pb.Progress_Flow) {
	f.PartsSent, f.ResultsSent = max(0, f.Parts-int(r.GetPartsUnsent())), max(0, f.Results-int(r.GetResultsUnsent()))
	f.copies = int(r.GetCopiesUnsent())
}

// HearReceiver takes what its receiver says, and for how long both its ends have been awake. It returns how many parts have
// arrived since the last report. The first only corrects a guess.
func (f *Flow) HearReceiver(now time.Time, r *pb.Progress_Flow, awake time.Duration, senderIsGone bool) (arrived int) {
	if f.IsReported() {
		arrived = max(0, f.PartsMissing-int(r.GetPartsMissing()))
	}
	missing := int(r.GetPartsMissing() + max(r.GetResultsMissing(), r.GetMeansMissing()))
	if unsent := f.Size() - f.PartsSent - f.ResultsSent; missing <= unsent || missing < f.Missing || f.arrivedAt.IsZero() {
		f.arrivedAt = now
	}
	f.stalled = f.stalled || min(awake, now.Sub(f.arrivedAt)) > stalledAfter
	f.Missing, f.PartsMissing = missing, int(r.GetPartsMissing())
	if senderIsGone {
		f.PartsSent = max(0, f.Parts-f.PartsMissing) // its own last word would stand for ever
	}
	return arrived
}

// IsReported says whether its receiver has been heard since the last Route.
func (f *Flow) IsReported() bool { return !f.arrivedAt.IsZero() }

// Route changes a round to a layout, and works out its flows and how far each has come already.
func (p *Pacer) Route(round forecast.Round, layout forecast.Layout) {
	routes, old := p.inChunks(round).Route(layout), p.Flows
	p.seatAll(len(round.Peers))
	p.connect(routes)
	chunks := func(amount float64) int { return int(math.Round(amount)) }
	for _, routed := range routes {
		f := p.Between(routed.From, routed.To)
		f.Parts, f.Results, f.PartsMissing = chunks(routed.Parts.All), chunks(routed.Replies.All), chunks(routed.Parts.Left)
		f.PartsSent, f.ResultsSent = f.Parts-f.PartsMissing, f.Results-chunks(routed.Replies.Left)
		f.Means = chunks(routed.Means)
	}
	for _, was := range old {
		if f := p.Between(was.From, was.To); f != nil {
			f.Rate, f.stalled, f.copies = was.Rate, was.stalled, was.copies
		}
	}
}

// inChunks returns the round with every chunk's size taken as 1, so that its flows count them.
func (p *Pacer) inChunks(round forecast.Round) forecast.Round {
	round.ChunkBytes, round.Peers, round.Flows = 1, slices.Clone(round.Peers), slices.Clone(round.Flows)
	for i := range round.Peers {
		round.Peers[i].PartBytes = 1
	}
	for i, f := range p.Flows {
		round.Flows[i].Parts = forecast.Amount{All: float64(f.Parts), Left: float64(min(f.Parts, f.PartsLeft()))}
	}
	return round
}

// connect makes an empty flow each way for every route.
func (p *Pacer) connect(routes []forecast.Flow) {
	neighbours := make([][]int, len(p.seats))
	for _, r := range routes {
		neighbours[r.From], neighbours[r.To] = append(neighbours[r.From], r.To), append(neighbours[r.To], r.From)
	}
	p.Flows = make([]*Flow, 0, 2*len(routes))
	for from, all := range neighbours {
		slices.Sort(all)
		all, first := slices.Compact(all), len(p.Flows)
		flows := make([]Flow, len(all))
		for i, to := range all {
			flows[i] = Flow{Path: forecast.Path{From: from, To: to}, index: len(p.Flows)}
			p.Flows = append(p.Flows, &flows[i])
		}
		p.seats[from].flows = p.Flows[first:]
	}
	for _, f := range p.Flows {
		f.Back = p.Between(f.To, f.From)
	}
}

// From lists the flows of a peer of the last Route, in the order of their other ends.
func (p *Pacer) From(seat int) []*Flow { return p.seats[seat].flows }

// Between finds one of those, or nil.
func (p *Pacer) Between(from, to int) *Flow {
	if i, found := slices.BinarySearchFunc(p.From(from), to, func(f *Flow, to int) int { return f.To - to }); found {
		return p.From(from)[i]
	}
	return nil
}

// Retry forgets the last attempt's results.
func (p *Pacer) Retry() {
	for _, f := range p.Flows {
		f.ResultsSent = 0
	}
	for seat := range p.seats {
		p.RestartDownload(seat)
	}
}

// RestartUpload forgets the parts that a seat has sent.
func (p *Pacer) RestartUpload(seat int) {
	for _, f := range p.Flows {
		if f.From == seat {
			f.PartsSent, f.PartsMissing = 0, f.Parts
		}
	}
}

// open finds a flow, or adds it for this pace. They come in pairs, as whichever end can dial must know of the other.
func (p *pacing) open(from, to int) *Flow {
	path := forecast.Path{From: from, To: to}
	if f := cmp.Or(p.Between(from, to), p.addedOn[path]); f != nil {
		return f
	}
	f := &Flow{Path: path}
	f.Back = &Flow{Path: forecast.Path{From: to, To: from}, Back: f}
	p.added, p.addedOn[f.Path], p.addedOn[f.Back.Path] = append(p.added, f, f.Back), f, f.Back
	return f
}

// mayOpen reports whether two peers are sure to be in each other's schedules.
func (p *pacing) mayOpen(from, to int) bool {
	a, b := &p.Peers[from], &p.Peers[to]
	seeAll := !p.Large || a.Guest || b.Guest
	return from != to && (seeAll || a.Group == b.Group || p.Between(from, to) != nil)
}
