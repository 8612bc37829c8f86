package precision

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const bytesOfAMbit = 125e3

func problemOf(noise float64, uplinks ...float64) Problem {
	p := Problem{Vector: vector.Layout{Values: 162e6, ChunkValues: vector.ChunkValues}.Quantized(quantize.OneBit), Noise: noise}
	for _, up := range uplinks {
		p.Parties = append(p.Parties, Party{Up: up * bytesOfAMbit, Down: max(up, 200) * bytesOfAMbit, Pull: math.Sqrt(up), Sends: true, Receives: true, Owns: true})
	}
	return p
}

func noiseOf(p Problem, s Solution) float64 {
	var noise, total float64
	for i, party := range p.Parties {
		if party.Sends {
			noise, total = noise+party.Pull*party.Pull*s.Bits[i].Noise(), total+party.Pull*party.Pull
		}
	}
	return (1+noise/total)*(1+s.Result.Noise()) - 1
}

func begin(p Problem, s Solution, share float64) Problem {
	p.Parties, p.Result = append([]Party(nil), p.Parties...), Begun{Bits: s.Result}
	for i := range p.Parties {
		p.Parties[i].Sent = Begun{Bits: s.Bits[i], Share: share}
	}
	return p
}

func TestNoOtherChoiceWithinTheBoundIsMuchShorter(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 30 {
		uplinks := make([]float64, 4+random.IntN(6))
		for i := range uplinks {
			uplinks[i] = 10 * math.Pow(100, random.Float64())
		}
		p := problemOf([]float64{0.001, 0.01, 0.05, 0.2, 1}[trial%5], uplinks...)
		best := p.Shortest()
		if noise := noiseOf(p, best); noise > PlannedNoise*p.Noise {
			t.Fatalf("trial %d has a noise of %.3g", trial, noise)
		}
		near := func(bits quantize.Bits) quantize.Bits {
			return min(max(bits+quantize.Bits(random.IntN(17))-8, quantize.MinRate), quantize.MaxRate)
		}
		for range 300 {
			other := Solution{Result: near(best.Result)}
			for _, bits := range best.Bits {
				other.Bits = append(other.Bits, near(bits))
			}
			if seconds := begin(p, other, 0).Rest(); noiseOf(p, other) <= PlannedNoise*p.Noise && seconds < 0.95*best.Seconds {
				t.Fatalf("trial %d: %v takes %.2f s, and the choice is %v", trial, other, seconds, best)
			}
		}
	}
}

func TestALightMemberOnASlowLineSendsLessThanABit(t *testing.T) {
	if s := problemOf(0.05, 10, 400, 1000, 1000).Shortest(); s.Bits[0].Nominal() >= 1 || s.Bits[3].Nominal() < 3 || s.Result.Nominal() > 3.25 {
		t.Errorf("got %v", s.choice())
	}
}

func TestAfterADeathOnlyWhatIsQuickestIsSentAgain(t *testing.T) {
	p := problemOf(0.05, 50, 400, 400, 1000, 1000)
	first := p.Shortest()
	p = begin(p, first, 1)
	p.Parties[4] = Party{Up: 1, Down: 1, Pull: 1}
	second := p.Shortest()
	if noiseOf(p, first) < p.Noise || noiseOf(p, second) > p.Noise || second.Seconds > 1.2*first.Seconds {
		t.Errorf("%v has a noise of %.3g, and %v of %.3g", first, noiseOf(p, first), second, noiseOf(p, second))
	}
	if second.Bits[3] != first.Bits[3] {
		t.Errorf("a member that was fine enough sends again: %v, then %v", first, second)
	}
}

func BenchmarkShortestOf80(b *testing.B) {
	var uplinks []float64
	for i := range 80 {
		uplinks = append(uplinks, []float64{50, 100, 100, 400, 1000}[i%5])
	}
	for p := problemOf(0.05, uplinks...); b.Loop(); {
		p.Shortest()
	}
}

func TestAnyExcessIsMadeUpForAtAnyLength(t *testing.T) {
	for _, values := range []int{1, 100, 1 << 20} {
		for _, excess := range []float64{0, 16, 146, 1e9} {
			party := Party{Up: 1e6, Down: 1e6, Pull: 1, Sends: true, Receives: true, Owns: true, Excess: excess}
			layout := vector.Layout{Values: values, ChunkValues: vector.ChunkValues}.Quantized(quantize.MaxRate)
			got := Problem{Vector: layout, Parties: []Party{party, party}, Noise: 0.05, Excess: excess}.Shortest()
			if noise := (1 + excess) * ((got.Bits[0].Noise()+got.Bits[1].Noise())/2 + got.Result.Noise()); noise > 0.05 {
				t.Errorf("%d values with an excess of %g get %+v, and a noise of %g", values, excess, got, noise)
			}
		}
	}
}

func TestBesideMicrobatchesALittleTimeBuysManyBytes(t *testing.T) {
	p := problemOf(0.05, 20, 20, 20, 20, 20, 20, 1000)
	bytesOf := func(s Solution) float64 { return p.WireBytes(s.Bits[6]) + 7*p.WireBytes(s.Result) }
	alone := p.Shortest()
	p.Overlaps = true
	beside := p.Shortest()
	if beside.Seconds > OverlapsLeeway*alone.Seconds || bytesOf(beside) > 0.9*bytesOf(alone) || noiseOf(p, beside) > p.Noise {
		t.Errorf("it chooses %+v, and %+v by itself", beside, alone)
	}
}
