package placement

import (
	"math"

	"github.com/commonweal/swarmweave/internal/allreduce/precision"
	"github.com/commonweal/swarmweave/internal/pipeline"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// A bound on the noise holds for each stage. A slow line that does a small part of its stage's work can send under half the
// bits of one among its likes, so the bits depend on the layout. Package precision takes a thousand times too long to try each.
// This file finds the same round's length: every member sends what its link and the owners can take in that time.

// With more than this, a transfer adds too little noise to be worth the bytes.
const ampleBits = 3.5

// A coding is that of one stage's round.
type coding struct {
	resultBytes float64
	// These are 0 if the stage's members send what they would in a round of all peers.
	seconds, mostPartBytes float64
	sharing
}

func (c coding) partBytes(p *peer) float64 {
	if c.seconds == 0 || !p.serves {
		return p.partBytes
	}
	return min(c.mostPartBytes, c.senderOf(p).rate*c.seconds)
}

// A sharing is what a stage's microbatches ask of the uplinks during its round. It is zero without overlap.
type sharing struct {
	post                     post
	isFirst                  bool
	upBytes, bitBytes, flowS float64
}

// A sender has its microbatches a second, and the bytes a second of its part.
type sender struct{ weight, rate float64 }

// senderOf gives the rate in the terms of a line that has the usual roundsShare. One with few microbatches has more of its link.
func (s sharing) senderOf(p *peer) sender {
	const usualBits = 1.5 // of the lines that this matters to
	up, _ := p.pipelineLink()
	weight := p.rate[s.post]
	if s.upBytes == 0 {
		return sender{weight, up}
	}
	bitS := s.bitBytes / up
	weight = min(weight, up/s.upBytes*pipeline.SpareShare(s.isFirst, usualBits*bitS, bitS, s.flowS))
	return sender{weight, up * max(pipeline.LeastRoundsShare, 1-weight*s.upBytes/up) / roundsShare}
}

// coding takes a stage whose microbatches have been tallied.
func (m *model) coding(peers []int, l *load) coding {
	c := coding{resultBytes: m.resultBytes(), sharing: sharing{post: l.post}}
	if m.work.Noise == 0 || l.rate == 0 || len(peers) < 2 || m.owners(peers) == 0 {
		return c
	}
	bitBytes, served := m.work.bitBytes(), m.servingRate(peers)
	if m.work.Overlap {
		const besideRounds = 1.25 // how much longer the microbatches then flow
		upBytes, _ := m.work.traffic(l.post)
		c.sharing = sharing{l.post, l.isFirst, upBytes, bitBytes, besideRounds * l.busyS}
	}
	senders := make([]sender, 1, 96) // on the stack. The first stands for all that the owners hold back.
	senders[0].rate = served
	slowest, resultRate, weights := served, served, 0.0
	for _, i := range peers {
		p := &m.peers[i]
		_, down := p.pipelineLink()
		s := c.senderOf(p)
		if resultRate, weights = min(resultRate, down), weights+s.weight; s.rate >= served {
			senders[0].weight += s.weight
		} else if p.serves {
			senders, slowest = append(senders, s), min(slowest, s.rate)
		}
	}
	slowest = min(slowest, resultRate)
	excess := func(seconds float64) float64 {
		noise := weights * noiseAt(resultRate*seconds/bitBytes)
		for _, s := range senders {
			noise += s.weight * noiseAt(s.rate*seconds/bitBytes)
		}
		return math.Log(noise / (weights * precision.PlannedNoise * m.work.Noise))
	}
	// Beyond that range some must send without loss.
	if seconds, isWithin := rootOf(excess, quantize.MinRate.Nominal()*bitBytes/slowest, quantize.MaxRate.Nominal()*bitBytes/slowest); isWithin {
		most := max(ampleBits*bitBytes, slowest*seconds)
		c.resultBytes, c.seconds, c.mostPartBytes = min(most, resultRate*seconds), seconds, min(most, served*seconds)
	}
	return c
}

// servingRate is the bytes a second that a stage's owners can exchange with every member, beside their own parts. Guests are
// not counted on: their links are busy in their own stages' rounds just then.
func (m *model) servingRate(peers []int) (rate float64) {
	const turns = 3 // each leaves out the owners that have nothing to spare
	for range turns {
		links, shares := 0.0, len(peers)-2
		for _, i := range peers {
			if p := &m.peers[i]; p.owns && min(p.pipelineLink()) > rate {
				links, shares = links+min(p.pipelineLink()), shares+1
			}
		}
		rate = max(rate, links/float64(max(1, shares)))
	}
	return rate
}

// bitBytes is the size of the vector at one bit a value.
func (w Work) bitBytes() float64 { return w.VectorBytes / vector.ValueBytes / 8 }

// noiseAt is for any bits a value, between the rates that there are.
func noiseAt(bits float64) float64 {
	const ratesPerBit = 16
	bits = min(max(bits, quantize.MinRate.Nominal()), quantize.MaxRate.Nominal())
	below := min(quantize.Rate(bits), quantize.MaxRate-1)
	return below.Noise() + ratesPerBit*(bits-below.Nominal())*((below+1).Noise()-below.Noise())
}

// rootOf finds the least number in a range at which a falling, nearly straight function is not above 0, if there is one.
func rootOf(f func(float64) float64, low, high float64) (root float64, exists bool) {
	const turns, closeEnough = 6, 0.01
	atLow, atHigh := f(low), f(high)
	if atLow <= 0 || atHigh > 0 {
		return low, atLow <= 0
	}
	for range turns {
		root = low + (high-low)*atLow/(atLow-atHigh)
		switch at := f(root); {
		case math.Abs(at) < closeEnough:
			return root, true
		case at > 0:
			low, atLow = root, at
		default:
			high, atHigh = root, at
		}
	}
	return root, true
}
