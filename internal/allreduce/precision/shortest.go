package precision

import (
	"math"
	"slices"
	"sort"

	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A run with a bound on its noise asks for the shortest round within that bound. Given a time, each link limits the bits
// that cross it. Within those limits, one price for noise decides every precision, so that no byte would do more good elsewhere.

// PlannedNoise is the share of the bound for which bits are chosen, so that weights may shift a little without a new choice.
const PlannedNoise = 0.9

// ToleratedNoise is the share of the bound at which a new choice is due. The rest is for chance.
const ToleratedNoise = 0.97

// OverlapsLeeway is how many times its least time a round may take beside microbatches, to leave them more of the links.
const OverlapsLeeway = 1.12

// A Party is one peer of a round.
type Party struct {
	// Up and Down are in bytes a second, and above 0.
	Up, Down float64
	// Pull is its weight times its vector's norm. For a mean of independent microbatches, that goes by the root of their number.
	Pull                  float64
	Sends, Receives, Owns bool
	// Excess is its parts', as in the type of that name.
	Excess float64
	// Sent is for a round that is under way.
	Sent Begun
}

// Begun is a transfer of which some share is done. That share is lost if the bits change.
type Begun struct {
	Bits  quantize.Bits
	Share float64
	// AtLeast forbids fewer bits.
	AtLeast bool
}

// A Problem is one round.
type Problem struct {
	// Vector is the quantized layout. Its bits do not matter.
	Vector  vector.Layout
	Parties []Party
	// Noise is the bound.
	Noise  float64
	Result Begun
	// Excess is the result's.
	Excess float64
	// Overlaps says that the next step's microbatches share the links.
	Overlaps bool
}

// A Solution has Bits by party. One that does not send has those that would suit it.
type Solution struct {
	Bits   []quantize.Bits
	Result quantize.Bits
	// Seconds is what the frames need on the links, without round trips.
	Seconds float64
}

// WireBytes is what a whole vector puts on a link.
func (p Problem) WireBytes(bits quantize.Bits) float64 {
	return float64(p.Vector.In(bits).Bytes()) + float64(p.Vector.Chunks()*frameBytes)
}

// Shortest returns the precisions of the shortest round within the bound, and of those the ones with the fewest bytes.
func (p Problem) Shortest() Solution {
	s := newSolver(p)
	s.solve()
	// It takes a high price to make a transfer give up what it has sent. Once that is given up, a lower one will do.
	givenUp := false
	s.each(func(t *transfer) {
		if t.done > 0 && t.rung != t.begun {
			t.done, givenUp = 0, true
		}
	})
	if givenUp {
		s.solve()
	}
	solution := Solution{Result: ladder[s.result.rung], Seconds: s.seconds()}
	for _, part := range s.parts {
		solution.Bits = append(solution.Bits, ladder[part.rung])
	}
	return solution
}

func (s *solver) solve() {
	// The last few percent of time cost the fast links many bytes. That matters most where microbatches could use those.
	leeway := 1.02
	if s.Overlaps {
		leeway = OverlapsLeeway
	}
	seconds := least(1e-4, 1e11, func(seconds float64) bool { return s.choose(seconds) && s.ownersManage(seconds) })
	if !s.choose(leeway*seconds) || !s.ownersManage(leeway*seconds) {
		s.choose(seconds)
	}
}

// Rest is how long the round needs if it goes on as it has begun.
func (p Problem) Rest() float64 {
	s := newSolver(p)
	s.each(func(t *transfer) { t.rung = max(0, t.begun) })
	return s.seconds()
}

// least finds, to half a percent, the least number in a range that passes a test. It is the highest if none does.
func least(low, high float64, passes func(float64) bool) float64 {
	for high > 1.005*low {
		if middle := math.Sqrt(low * high); passes(middle) {
			high = middle
		} else {
			low = middle
		}
	}
	return high
}

// ladder has the precisions to choose from, the coarsest first. The last loses nothing, so any bound can be kept.
var ladder = append(slices.Clone(quantize.Rates), quantize.Lossless)

// A transfer is a member's parts, or the result.
type transfer struct {
	share  float64 // of its noise in the average's
	copies float64 // how often it crosses a link
	rate   float64 // of the slowest such link
	counts bool    // false for a peer that does not send
	begun  int     // a rung, or -1
	lowest int     // the coarsest rung that is allowed
	done   float64 // the share that has arrived on that rung

	finest   int  // the rung that can be sent whole in the time being tried, or -1
	finishes bool // so can the rest on the rung that is begun
	rung     int
}

type solver struct {
	Problem
	bytes, noises []float64 // by rung
	prices        []float64 // by rung: the bytes that the next one costs, for the noise that it saves
	parts         []transfer
	result        transfer
}

func newSolver(p Problem) *solver {
	s := &solver{Problem: p}
	for rung, bits := range ladder {
		s.bytes, s.noises = append(s.bytes, p.WireBytes(bits)), append(s.noises, bits.Noise())
		if rung > 0 {
			s.prices = append(s.prices, (s.bytes[rung]-s.bytes[rung-1])/(s.noises[rung-1]-s.noises[rung]))
		}
	}
	// The searches need both in order, but a very short vector takes fewer bytes without loss than at the finest rates.
	last := len(s.prices) - 1
	s.bytes[last+1], s.prices[last] = slices.Max(s.bytes), slices.Max(s.prices)
	var pulls []float64
	for _, party := range p.Parties {
		pulls = append(pulls, party.Pull)
	}
	s.result = transfer{share: 1 + p.Excess, rate: math.Inf(1), counts: true}.from(p.Result)
	for i, share := range Shares(pulls, func(i int) bool { return p.Parties[i].Sends }) {
		party := p.Parties[i]
		s.parts = append(s.parts, transfer{share: share * (1 + party.Excess), copies: 1, rate: party.Up, counts: party.Sends}.from(party.Sent))
		if party.Receives {
			s.result.copies, s.result.rate = s.result.copies+1, min(s.result.rate, party.Down)
		}
	}
	return s
}

func (t transfer) from(b Begun) transfer {
	t.begun, t.done = slices.Index(ladder, b.Bits), b.Share
	if b.AtLeast {
		t.lowest = max(0, t.begun)
	}
	return t
}

func (s *solver) each(do func(*transfer)) {
	for i := range s.parts {
		do(&s.parts[i])
	}
	do(&s.result)
}

// left is the bytes that one copy of a transfer has yet to move.
func (s *solver) left(t *transfer, rung int) float64 {
	if rung == t.begun {
		return (1 - t.done) * s.bytes[rung]
	}
	return s.bytes[rung]
}

// choose finds the rungs with the fewest bytes that each peer's own link moves in some time, and reports whether any
// are within the bound.
func (s *solver) choose(seconds float64) bool {
	inTime := true
	s.each(func(t *transfer) {
		t.finest = sort.SearchFloat64s(s.bytes, seconds*t.rate) - 1
		t.finishes = t.begun >= 0 && s.left(t, t.begun) <= seconds*t.rate
		inTime = inTime && (t.finest >= t.lowest || t.finishes || !t.counts)
	})
	suffices := func(price float64) bool { return s.noiseAt(price) <= PlannedNoise*s.Noise }
	dearest := 1e6 * s.prices[len(s.prices)-1]
	return inTime && suffices(dearest) && suffices(least(s.prices[0], dearest, suffices))
}

// noiseAt puts each transfer on its cheapest rung, where noise costs so many bytes.
func (s *solver) noiseAt(price float64) float64 {
	s.each(func(t *transfer) {
		cost := func(rung int) float64 { return t.copies*s.left(t, rung) + price*t.share*s.noises[rung] }
		t.rung = max(t.lowest, min(t.finest, sort.SearchFloat64s(s.prices, price*t.share/max(1, t.copies))))
		if t.finishes && (t.finest < t.lowest || cost(t.begun) <= cost(t.rung)) {
			t.rung = t.begun
		}
	})
	ofParts := 0.0
	for _, part := range s.parts {
		if part.counts {
			ofParts += part.share * s.noises[part.rung]
		}
	}
	return compound(ofParts, s.result.share*s.noises[s.result.rung])
}

// compound adds the noises of two codings in a row. The second codes the first's noise too.
func compound(first, second float64) float64 { return first + second + first*second }

// own is what a party must send and receive, whatever it owns.
func (s *solver) own(i int) (up, down float64) {
	if part := &s.parts[i]; part.counts {
		up = s.left(part, part.rung)
	}
	if s.Parties[i].Receives {
		down = s.left(&s.result, s.result.rung)
	}
	return up, down
}

// ownersManage reports whether the owners have room for the whole vector. What a party owns, it neither sends nor receives.
func (s *solver) ownersManage(seconds float64) bool {
	var parts, results, owned float64
	anyOwns := false
	for i, party := range s.Parties {
		up, down := s.own(i)
		parts, results, anyOwns = parts+up, results+down, anyOwns || party.Owns
	}
	for i, party := range s.Parties {
		if up, down := s.own(i); party.Owns {
			owned += max(0, min((seconds*party.Up-up)/max(1, results-down-up), (seconds*party.Down-down)/max(1, parts-up-down)))
		}
	}
	return owned >= 1 || !anyOwns // then guests will
}

func (s *solver) seconds() float64 {
	seconds := 1e-4
	for i, party := range s.Parties {
		up, down := s.own(i)
		seconds = max(seconds, up/party.Up, down/party.Down)
	}
	return least(seconds, 1e12, s.ownersManage)
}
