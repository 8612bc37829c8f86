package precision_test

import (
	"math"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/planner"
	"github.com/commonweal/swarmweave/internal/allreduce/precision"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const mbit = 125_000

// A kind is some peers with the same links, in Mbit/s.
type kind struct {
	count    int
	up, down float64
}

// homes has its first peer on 10 Mbit/s, its fifth on 20, and its last on 1,000.
var homes = []kind{{4, 10, 200}, {4, 20, 200}, {8, 1000, 1000}}

// situationOf has a vector of 100 million values, which takes 320 s without loss on 10 Mbit/s, and 11 s at one bit.
func situationOf(target float64, kinds ...kind) precision.Situation {
	s := precision.Situation{Target: target, Vector: vector.Layout{Values: 100e6, ChunkValues: vector.ChunkValues}.Quantized(quantize.FourBits)}
	s.Chunks, s.MostOwners, s.LastCall = s.Vector.Chunks(), 64, 1e6
	for _, k := range kinds {
		for range k.count {
			s.Peers, s.Owning = append(s.Peers, forecast.Peer{Sends: true, Receives: true}), append(s.Owning, planner.Takes)
			s.Rates, s.Pulls = append(s.Rates, k.up*mbit, k.down*mbit), append(s.Pulls, 1)
		}
	}
	s.Proven = slices.Clone(s.Rates)
	return s
}

func TestEveryTargetThatCanBeMetIsAndLongerOnesAreFiner(t *testing.T) {
	for _, kinds := range [][]kind{homes, {{16, 100, 100}}, {{15, 50, 500}, {1, 1000, 1000}}} {
		last := 1.0
		for _, target := range []float64{15, 25, 50, 100, 200, 1000} {
			s := situationOf(target, kinds...)
			choice, least := s.Plan()
			noise, _ := s.Noise(choice)
			if end := s.With(choice).Cut().End; end > target || least > target || noise > last {
				t.Errorf("%v in %v s: takes %.1f s, at least %.1f, with a noise of %g after %g", kinds, target, end, least, noise, last)
			}
			last = noise
		}
		if last != 0 {
			t.Errorf("%v: the longest target leaves a noise of %g", kinds, last)
		}
	}
}

func TestBitsGoWhereTheyCutTheNoise(t *testing.T) {
	s := situationOf(15, homes...)
	s.Pulls[14] = 4
	c, _ := s.Plan()
	slowest, slow, heavy, fast := c.Codings[0].MeanBits(), c.Codings[4].MeanBits(), c.Codings[14].MeanBits(), c.Codings[15].MeanBits()
	if slowest > 1.2 || slow < 2 || slow > 2.5 || fast < 4 || heavy < fast+2 || heavy > quantize.MaxRate.Nominal() {
		t.Errorf("got %v, %v, %v and %v bits", slowest, slow, fast, heavy)
	}
}

func TestAnImpossibleTargetNamesTheLeast(t *testing.T) {
	c, least := situationOf(5, homes...).Plan()
	if _, again := situationOf(least, homes...).Plan(); c.Codings[0].MeanBits() != 1 || c.Result != quantize.FourBits || least < 11 || least > 12 || again > least {
		t.Errorf("got %v and a result of %v bits in %v s, and then %v", c.Codings[0], c.Result.Nominal(), least, again)
	}
}

func TestAnOverrunCostsBitsOnlyUntilTheSlowestSetsThePace(t *testing.T) {
	for target, want := range map[float64]bool{15: true, 13: false} {
		s := situationOf(target, homes...)
		before, _ := s.Plan()
		s.Overrun = 1
		if after, _ := s.Plan(); (after.Codings[4].MeanBits() < before.Codings[4].MeanBits()) != want {
			t.Errorf("in %v s: %v before, and %v after", target, before.Codings[4], after.Codings[4])
		}
	}
}

func TestNothingIsLosslessOnAGuess(t *testing.T) {
	s := situationOf(1000, homes...)
	s.Proven[forecast.Uplink(0)], s.Deadline = 2*mbit, 10_000
	if c, _ := s.Plan(); c.Result != quantize.MaxRate || c.Codings[0].At(0) != quantize.MaxRate {
		t.Errorf("got %v, and a result of %d bits", c.Codings[0], c.Result)
	}
}

func TestAWrongGuessCostsAtMostHalfTheDeadline(t *testing.T) {
	for proven, want := range map[float64]float64{0: 1, 5: 2, 10: 4} {
		s := situationOf(15, kind{8, 1000, 1000})
		for i := range 4 { // or the others would vouch for it
			s.Proven[forecast.Uplink(i)], s.Deadline = max(1, proven*mbit), 100
		}
		if c, least := s.Plan(); math.Ceil(c.Codings[0].MeanBits()) != want || least > 1 {
			t.Errorf("with %v Mbit/s proven: got %v, and a least target of %v s", proven, c.Codings[0], least)
		}
	}
}

func TestTheResultHasFewerBitsWhereDeathsAreLikely(t *testing.T) {
	var got []float64
	for _, perMinute := range []float64{0, 0.01, 0.3, 2} {
		s := situationOf(25, kind{12, 20, 100}, kind{4, 1000, 1000})
		for i := range s.Peers {
			s.Peers[i].Hazard = perMinute / 60
		}
		c, _ := s.Plan()
		got = append(got, c.Result.Nominal())
	}
	if got[0] != got[1] || got[2] > got[1] || got[3] >= got[1] {
		t.Errorf("got %v bits", got)
	}
}

func TestTheResultLeavesAJoinerRoom(t *testing.T) {
	s := situationOf(30, kind{8, 1000, 1000}, kind{1, 40, 40})
	s.Peers[8], s.Owning[8] = forecast.Peer{}, planner.Cannot
	without, _ := s.Plan()
	s.Followers, s.Period = []int{8}, 40.5
	if with, _ := s.Plan(); without.Result != quantize.Lossless || with.Result != quantize.Rate(5) {
		t.Errorf("the result has %d bits without it, and %d with it", without.Result, with.Result)
	}
}

func TestALoneMemberLosesBitsOnlyOfAResultThatOthersFetch(t *testing.T) {
	alone := situationOf(10, kind{1, 8, 8})
	alone.Proven = []float64{1, 1}
	c, least := alone.Plan()
	if noise, _ := alone.Noise(c); noise != 0 || least > alone.Target {
		t.Errorf("it has %v, and needs %v s", c, least)
	}
	if bits := alone.ReviseResult(precision.Progress{Choice: c, Elapsed: 9, Uploads: make([]precision.Upload, 1)}); bits != c.Result {
		t.Errorf("late in the round the result has %d bits", bits)
	}
	followed := situationOf(10, kind{2, 8, 8})
	followed.Peers[1], followed.Owning[1], followed.Followers, followed.Period = forecast.Peer{}, planner.Cannot, []int{1}, 10
	alone.Archived = true
	for _, s := range []precision.Situation{alone, followed} {
		if c, _ := s.Plan(); c.Result != allreduce.LeastResultBits || c.Codings[0].MeanBits() <= c.Result.Nominal() {
			t.Errorf("among %d peers it has %v", len(s.Peers), c)
		}
	}
}

// underWay has every member at 7 bits, with a share of every flow done. The last peer owns all.
func underWay(s precision.Situation, elapsed, done float64) (precision.Situation, precision.Progress) {
	p := precision.Progress{Choice: precision.Choice{Result: quantize.MaxRate}, Elapsed: elapsed}
	for range s.Peers {
		p.Codings = append(p.Codings, allreduce.Uniform(quantize.MaxRate))
		p.Uploads = append(p.Uploads, precision.Upload{Age: elapsed, Due: 1000, Flows: []precision.Flow{{Chunks: float64(s.Chunks), Turn: done}}})
	}
	s.Situation = s.With(p.Choice)
	layout := forecast.Layout{{Slice: allreduce.Slice{Owner: len(s.Peers) - 1, To: s.Chunks}, Mirror: forecast.Nobody}}
	s.Flows, s.Layout = s.Route(layout), layout
	for i := range s.Flows {
		s.Flows[i].Parts.Left, s.Flows[i].Replies.Left = (1-done)*s.Flows[i].Parts.All, (1-done)*s.Flows[i].Replies.All
	}
	return s, p
}

var fibre = []kind{{4, 100, 100}, {1, 10_000, 10_000}}

func TestAFallenUplinkSendsTheRestMoreCoarsely(t *testing.T) {
	s, p := underWay(situationOf(12, fibre...), 4, 0.5)
	if got := s.ReviseMembers(p); !slices.EqualFunc(got, p.Codings, slices.Equal) {
		t.Errorf("a punctual round is recoded to %v", got)
	}
	s.Rates[forecast.Uplink(0)] = 20 * mbit
	got := s.ReviseMembers(p)
	if rest := got[0].Sum(0.5, quantize.Bits.PerValue) * 100 / 20; got[0].At(0.5) != quantize.MaxRate || rest > 6.8 || rest < 5.5 || len(got[1]) > 1 {
		t.Errorf("got %v, whose rest takes %.1f s", got, rest)
	}
	s.Guessed = []bool{true}
	if got := s.ReviseMembers(p); len(got[0]) > 1 {
		t.Errorf("a guess costs bits: %v", got[0])
	}
}

func TestALinkThatProvesFasterSendsTheRestMoreFinely(t *testing.T) {
	s, p := underWay(situationOf(12, fibre...), 1, 0.1)
	p.Codings[0], s.Proven[forecast.Uplink(0)] = allreduce.Uniform(quantize.Rate(1)), 10*mbit
	if got := s.ReviseMembers(p); len(got[0]) > 1 {
		t.Errorf("before the proof: got %v", got[0])
	}
	s.Proven[forecast.Uplink(0)] = 40 * mbit
	if got := s.ReviseMembers(p); got[0].At(0.5) != quantize.OneBit || got[0].At(1) != quantize.FourBits { // at its likely rate, half has left
		t.Errorf("after it: got %v", got[0])
	}
}

func TestANewcomerWithRoomToSpareSendsEverythingAgain(t *testing.T) {
	s, p := underWay(situationOf(180, fibre...), 1, 0.7)
	p.Codings[0] = allreduce.Uniform(quantize.Rate(1))
	s.Rates[forecast.Uplink(1)], p.Uploads[1].Flows[0].Turn = 5*mbit, 0
	if got := s.ReviseMembers(p)[0]; got.MostNoise() > quantize.FourBits.Noise() {
		t.Errorf("with 160 s to spare, it keeps %v", got)
	}
}

func TestNothingIsSentAgainLateInARoundOrWithoutProof(t *testing.T) {
	for elapsed, proven := range map[float64]float64{60: 100, 1: 2.75} {
		s, p := underWay(situationOf(180, fibre...), elapsed, 0.7)
		p.Codings[0], s.Proven[forecast.Uplink(0)] = allreduce.Uniform(quantize.Rate(1)), proven*mbit
		if got := s.ReviseMembers(p)[0]; p.Codings[0].FirstChange(got) < 0.7 {
			t.Errorf("after %v s, with %v Mbit/s proven: got %v", elapsed, proven, got)
		}
	}
}

func TestAMemberThatHasUsedUpTheTargetIsJudgedByItsProgress(t *testing.T) {
	s, p := underWay(situationOf(12, fibre...), 13, 0.99)
	p.Uploads[0].Flows[0].Turn = 0.2
	if got := s.ReviseMembers(p); got[0].At(1) != quantize.OneBit || len(got[1]) > 1 {
		t.Errorf("got %v", got)
	}
}

func TestTheResultIsCoarsenedOnlyIfThatEndsTheRoundSooner(t *testing.T) {
	for done, want := range map[float64]float64{0.1: 4, 0.6: 7} {
		s, p := underWay(situationOf(12, fibre...), 8*done, done)
		s.Rates[forecast.Downlink(0)] = 20 * mbit
		if got := s.ReviseResult(p).Nominal(); got != want {
			t.Errorf("with %v done: got %v bits, want %v", done, got, want)
		}
	}
}

func TestASecondResultTakesTheBitsThatTheTimeLeftAllows(t *testing.T) {
	for elapsed, want := range map[float64]float64{1: 7, 4: 6, 11: 4} {
		s, p := underWay(situationOf(12, fibre...), elapsed, 0.9)
		s.Retrying = true
		if got := s.ReviseResult(p).Nominal(); got != want {
			t.Errorf("after %v s: got %v bits, want %v", elapsed, got, want)
		}
	}
}
