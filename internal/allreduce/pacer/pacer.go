// Package pacer shares a stage's links among the flows of its round, and has filler measure the links that the round
// leaves idle. It is pure. The conductor gives it each layout's routes and the peers' reports, and a few times a second
// a Round, for which it returns every peer's pace. It never decides who counts.
package pacer

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/bandwidth"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Every is how often a busy stage is paced. Nothing is paced to take less.
const Every = 250 * time.Millisecond

// A link that is not in the way carries this much.
const boundless = 1e15

// A Pacer serves one step of one stage. Peers are known by their seats.
type Pacer struct {
	// Flows are the layout's, by sender.
	Flows []*Flow
	// Takes is as of the last pace.
	Takes Times

	openedAt    time.Time
	seats       []seat
	firstHeldAt time.Time // since when some member has held the whole result
}

// A seat is what the pacer keeps of one peer.
type seat struct {
	flows   []*Flow // from it, in the order of their other ends
	standIn *standIn
}

// Times are how long the flows take that can move, by the estimates.
type Times struct {
	// Uploads are the parts that are left, and Rest is all that is. Repair is sending the result again.
	Uploads, Rest, Repair time.Duration
	// Seconds is the whole round.
	Seconds float64
}

// New is for a step that opens now.
func New(now time.Time) Pacer { return Pacer{openedAt: now} }

// seatAll makes room for so many peers, as guests come in mid-step.
func (p *Pacer) seatAll(peers int) {
	p.seats = append(p.seats, make([]seat, max(0, peers-len(p.seats)))...)
}

// A pacing is the division of the links at one moment.
type pacing struct {
	*Pacer
	Round
	bandwidth.Division
	now         time.Time
	resultsWait bool             // see forecast.Forecast.ResultsCanWait
	demand      []bandwidth.Flow // by flow
	added       []*Flow          // besides the layout's, for filler, flushes and stand-ins
	addedOn     map[forecast.Path]*Flow
	levels      []pb.Pace_Level // by sender, in a large stage
}

// Pace gives each flow its rate. It returns every peer's rates, and whether there is traffic to report on.
func (p *Pacer) Pace(now time.Time, r Round) []*pb.Pace {
	if len(r.Bytes) != len(p.Flows) || len(r.Links.All) < 2*len(r.Peers) {
		panic(fmt.Sprintf("pacer: %d sizes for %d flows, and %d links for %d peers", len(r.Bytes), len(p.Flows), len(r.Links.All), len(r.Peers)))
	}
	p.seatAll(len(r.Peers))
	this := &pacing{Pacer: p, Round: r, now: now, addedOn: map[forecast.Path]*Flow{}}
	this.weighFlows()
	this.timeFlows()
	this.setRates()
	return this.paces()
}

// weighFlows notes what the flows have left to move. Nothing is set aside for peers that nobody hears.
func (p *pacing) weighFlows() {
	p.demand = make([]bandwidth.Flow, len(p.Flows))
	room := make([][forecast.MostCrossed]int, len(p.Flows))
	for i, f := range p.Flows {
		p.demand[i].Links = p.Links.Crossed(&room[i], f.From, f.To)
		from, to := &p.Peers[f.From], &p.Peers[f.To]
		if isDone := to.Holds && !p.Model.Retrying; !from.Idle && !to.Idle && !isDone {
			p.demand[i].Bytes = p.Bytes[i].Left(f.Rate)
		}
	}
}

// timeFlows notes how long the flows take that can move: nothing is paced by a cut, or by a peer that nobody hears.
func (p *pacing) timeFlows() {
	round := p.Model
	round.Network, round.Peers = p.Links.Network, slices.Clone(round.Peers)
	round.Rates, round.Busy = slices.Clone(round.Rates), nil
	for i, link := range p.Links.All {
		if link.Limited {
			round.Rates[i] = max(link.Likely, link.Pace) // or no trial would ever be put to the test
		}
		round.Rates[i] = cmp.Or(round.Rates[i], boundless)
	}
	for i := range p.Peers {
		if p.Peers[i].Idle {
			round.Rates[forecast.Uplink(i)], round.Rates[forecast.Downlink(i)], round.Peers[i].Gone = boundless, boundless, false
		}
	}
	f := round.Forecast(round.Layout)
	rest, all := f.Busy()
	p.Takes = Times{Uploads: max(forecast.Duration(f.Uploaded), Every), Rest: max(forecast.Duration(rest), Every), Repair: forecast.Duration(f.Again), Seconds: max(all, Every.Seconds())}
	p.resultsWait = p.Started && f.Uploaded < p.TimeLeft.Seconds() && f.ResultsCanWait()
}
