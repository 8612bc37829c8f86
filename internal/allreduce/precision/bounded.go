package precision

import (
	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/planner"
)

// This file puts a round of a run with a bound on its noise in the terms of shortest.go.

// PlanWithin chooses for a round that is not known to have begun. Parts may be leaving all the same, so it departs from an
// earlier choice, if there is one, no further than the bound or a real gain demands.
func (s Situation) PlanWithin(bound float64, was Choice) Choice {
	const share, seconds = 0.03, 0.1 // of a real gain
	problem := s.problem(bound)
	best := problem.Shortest()
	if was.Result == 0 {
		return best.choice()
	}
	for i, coding := range was.Codings {
		problem.Parties[i].Sent = Begun{Bits: coding.At(0), AtLeast: true}
	}
	if near := problem.Shortest(); near.Seconds < (1+share)*best.Seconds+seconds {
		return near.choice()
	}
	return best.choice()
}

// An Excess is the noise that codings have been measured to add beyond what is reckoned, as a multiple of that.
type Excess struct {
	// Parts is by peer.
	Parts  []float64
	Result float64
}

// Exceeds reports whether a choice has too much noise for the members and weights as they are now.
func (c Choice) Exceeds(bound float64, pulls []float64, excess Excess, sends func(int) bool) bool {
	_, byPeer := c.noise(pulls, sends)
	ofParts := 0.0
	for i, noise := range byPeer {
		ofParts += (1 + excess.Parts[i]) * noise
	}
	return compound(ofParts, (1+excess.Result)*c.Result.Noise()) > ToleratedNoise*bound
}

// ReviseWithin returns the precisions from here on. Whatever changes is sent again from its start, so nothing does
// unless the bound demands it, or a link has fallen so far that the round would end much sooner.
func (s Situation) ReviseWithin(bound float64, p Progress) Choice {
	problem, tooNoisy := s.problem(bound), p.Exceeds(bound, s.Pulls, s.Excess, s.sends)
	if !tooNoisy && p.Elapsed == 0 {
		return p.Choice // the next hand-in might call for these very bits again
	}
	if p.Elapsed > 0 { // every weight is known
		problem.Noise *= 0.97 * ToleratedNoise / PlannedNoise
	}
	held := 1.0
	for i := range s.Peers {
		if s.isDownloading(i) {
			held = min(held, 1-s.resultLeft(i)/(float64(s.Chunks)*s.ChunkBytes))
		}
	}
	// A change also voids what is on its way, and one of the result takes a new attempt.
	const underWay = 0.1
	problem.Result = Begun{Bits: p.Result, Share: min(1, held+underWay)}
	for i, upload := range p.Uploads {
		party := &problem.Parties[i]
		party.Sent = Begun{Bits: p.Codings[i].At(0), Share: min(1, upload.arrived()+underWay), AtLeast: tooNoisy}
		if s.Peers[i].Gone { // to change its bits is to drop it
			party.Up, party.Sent.Share = 1, 1
		}
	}
	next := problem.Shortest()
	if tooNoisy || next.Seconds+patience < muchSooner*problem.Rest() {
		return next.choice()
	}
	return p.Choice
}

// Estimates waver, above all while microbatches share the links. So a new choice must cut the time left to this share.
const muchSooner = 0.6

func (u Upload) arrived() float64 {
	var arrived, all float64
	for _, f := range u.Flows {
		arrived, all = arrived+f.Turn*f.Chunks, all+f.Chunks
	}
	return arrived / max(1, all)
}

// problem goes by the links' rates, and not by what fetches and other rounds put on them just now.
func (s *Situation) problem(bound float64) Problem {
	p := Problem{Vector: s.Vector, Noise: bound, Excess: s.Excess.Result, Overlaps: s.Overlaps}
	for i, peer := range s.Peers {
		p.Parties = append(p.Parties, Party{
			Up: max(1, s.Rates[forecast.Uplink(i)]), Down: max(1, s.Rates[forecast.Downlink(i)]), Pull: s.Pulls[i], Excess: s.Excess.Parts[i],
			Sends: peer.Sends, Receives: s.isDownloading(i), Owns: !peer.Gone && s.Owning[i] != planner.Cannot,
		})
	}
	return p
}

func (s Solution) choice() Choice {
	c := Choice{Result: s.Result}
	for _, bits := range s.Bits {
		c.Codings = append(c.Codings, allreduce.Uniform(bits))
	}
	return c
}
