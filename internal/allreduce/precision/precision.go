// Package precision chooses, in a run with a target, how finely each member sends and how fine the result is. It is pure.
//
// A member's own uplink sets the most that it can send. Within that, bits go where they cut the average's noise most,
// until more would gain next to nothing, or the planner's forecast says that the owners could not carry them in time.
package precision

import (
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/planner"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const (
	// Rounds are planned for this share of the target. The rest is for estimates that are a little high, and for the
	// peers' own work at both ends. A member is made coarser in mid-round only when it would use up half of that rest.
	aim, tolerated = 0.9, 0.95
	// A result takes no more than this share of the round on any downlink, unless it is as coarse as it may be.
	// The rest is for a second result, and for whoever must fetch one that it has missed.
	resultShare = 0.5
	// A joiner must gain on the steps, and its fetches come well below its link's speed. So its share is less.
	followerShare = 1.0 / 3
	// The members that could be finer stop when together they add this share to the noise that nobody can avoid.
	// So does the result. They are safe the sooner, and the owners have room for a repair.
	negligible = 0.05
	// An uplink acknowledges what its downlink receives, at 52 bytes for two packets.
	ackShare = 0.018
	// A frame's head and its TLS records add this much, which is 4% of a part of signs.
	frameBytes = 90
	// The last part is followed by a result, a report and a receipt.
	endingTrips = 3
)

// A Situation is a round as the planner sees it, and what is asked of it. Times are in seconds.
type Situation struct {
	planner.Situation
	// Vector is the quantized layout. Its bits do not matter.
	Vector           vector.Layout
	Target, Deadline float64
	// Pulls is by peer: its weight times its vector's norm, as far as they are known.
	Pulls []float64
	// Excess is for a run with a bound on its noise.
	Excess Excess
	// Overlaps is as in a Problem.
	Overlaps bool
	// Followers are the peers that are catching up. They must fetch the results faster than they come, which is one in each Period.
	Followers []int
	Period    float64
	// Overrun is how much longer than its forecast the last undisturbed round took: the peers' own work, which no link shows.
	Overrun float64
	// Proven is by link: what it is known to carry, which is its rate unless that is a guess.
	Proven []float64
	// Archived says that an archive takes each result from the members.
	Archived bool
	// Solitary says that all seats but one are empty.
	Solitary bool
}

// A Choice is all the precisions of a round.
type Choice struct {
	// Codings is by peer.
	Codings []allreduce.Coding
	Result  quantize.Bits
}

// FrameBytes is what one chunk of a layout puts on a link.
func FrameBytes(layout vector.Layout, bits quantize.Bits) float64 {
	return float64(layout.In(bits).UsualSize() + frameBytes)
}

// Spared is the share of a result that a correction saves, after one of some members has come or gone.
func Spared(result quantize.Bits, members int) float64 {
	if result == 0 {
		return 0
	}
	return 1 - result.CorrectionShare(1/float64(max(1, members)))
}

func (s *Situation) frameBytes(bits quantize.Bits) float64 { return FrameBytes(s.Vector, bits) }

func (s *Situation) vectorBytes(bits quantize.Bits) float64 {
	return float64(s.Chunks) * s.frameBytes(bits)
}

// With returns the planner's situation for the bytes that a choice would move.
func (s Situation) With(c Choice) planner.Situation {
	with := s.Situation
	with.ChunkBytes, with.Spared, with.Peers = s.frameBytes(c.Result), Spared(c.Result, len(s.Peers)), slices.Clone(s.Peers)
	for i, coding := range c.Codings {
		with.Peers[i].PartBytes = coding.Sum(0, s.frameBytes)
		if with.ChunkBytes != s.ChunkBytes {
			with.Peers[i].Drafted = 0
		}
	}
	return with
}

// Plan chooses for a round that has not begun. It also returns the least target that the links can meet, or
// a lower bound if they can meet this one.
func (s Situation) Plan() (c Choice, leastTarget float64) {
	// The target counts from the last hand-in, and no passing burden is worth a whole round's precision.
	s.Round, s.Busy = s.Change(s.all(), func(p *forecast.Peer) { p.ReadyIn = 0 }), nil
	likely := s
	s.Rates = s.trusted()
	most := s.Most()
	coarsest := s.within(most, math.Inf(1))
	least := sync.OnceValue(func() float64 { return s.cut(coarsest).End })
	// Four times the noise is a bit less for everybody who was not at the limit of its own link.
	for each := s.negligibleNoise(most); ; each = max(4*each, quantize.MaxRate.Noise()/s.senders()) {
		c = s.within(most, each)
		if plan := s.cut(c); plan.End <= aim*s.Target || plan.End <= least()*(1+negligible) || c.equal(coarsest) {
			leastTarget = likely.slowestUpload(allreduce.LeastResultBits) + endingTrips*s.RoundTrip
			if plan.End > aim*s.Target {
				leastTarget = max(leastTarget, likely.cut(coarsest).End)
			}
			if plan.Expected > tolerated*s.Target {
				c.Result = s.saferResult(c)
			}
			return c, leastTarget
		}
	}
}

// saferResult weighs the result's bits against the risk of sending it twice. It returns the most with which the round,
// deaths included, can be expected to end in time, or else as soon as with any.
func (s Situation) saferResult(c Choice) quantize.Bits {
	expected := func(bits quantize.Bits) float64 { return s.cut(Choice{c.Codings, bits}).Expected }
	limit := sync.OnceValue(func() float64 { return max(tolerated*s.Target, expected(allreduce.LeastResultBits)) })
	return finest(c.Result, allreduce.LeastResultBits, func(bits quantize.Bits) bool { return expected(bits) <= limit() })
}

// trusted is the rates on which bits may be spent. A guess can be too high by any factor, so it is believed only as far
// as most links like it have proven, or as being wrong could cost no more than half the deadline.
// As far as the coarsest precision needs it, any guess is taken, since there is no choice.
func (s *Situation) trusted() []float64 {
	var ups, downs []float64
	for i := range s.Peers {
		ups, downs = append(ups, s.Proven[forecast.Uplink(i)]), append(downs, s.Proven[forecast.Downlink(i)])
	}
	rates := slices.Clone(s.Rates)
	trust := func(link func(int) int, proven []float64, coarsest quantize.Bits) {
		usual := slices.Sorted(slices.Values(proven))[(len(proven)-1)/2]
		for i, own := range proven {
			rates[link(i)] = min(rates[link(i)], max(usual, own*max(1, s.Deadline/2/s.Target), s.vectorBytes(coarsest)/(aim*s.Target)))
		}
	}
	trust(forecast.Uplink, ups, allreduce.LeastPartBits)
	trust(forecast.Downlink, downs, allreduce.LeastResultBits)
	return rates
}

// Wanted is what Plan chooses if the owners can carry it.
func (s Situation) Wanted() Choice {
	most := s.Most()
	return s.within(most, s.negligibleNoise(most))
}

// negligibleNoise is what each member may add for nothing, given the finest choice.
func (s *Situation) negligibleNoise(most Choice) float64 {
	unavoidable, _ := s.Noise(most)
	return negligible * unavoidable / s.senders()
}

// cut plans the round for a choice. To lose nothing costs over four times the bytes of 7 bits, and gains next to
// nothing, so it is not done on the strength of a guess.
func (s Situation) cut(c Choice) planner.Plan {
	lossless := c.Result == quantize.Lossless
	for i, coding := range c.Codings {
		lossless = lossless || (s.sends(i) && coding.At(0) == quantize.Lossless)
	}
	if lossless {
		s.Rates = s.Proven
	}
	return s.With(c).Cut()
}

// Most is the finest choice that the members' own links allow, whatever the owners could carry.
func (s Situation) Most() Choice {
	result := finest(quantize.Lossless, allreduce.LeastResultBits, func(bits quantize.Bits) bool {
		serving := s.servingTakes(bits)
		lags := func(i int) bool {
			return max(serving, s.vectorBytes(bits)/s.Rates[forecast.Downlink(i)]) > followerShare*s.Period
		}
		// Acknowledgements must not crowd out an uplink that has no bit to spare.
		return max(serving, s.slowestDownload(bits)) <= resultShare*aim*s.Target && s.slowestUpload(bits) <= s.uploadTime() &&
			!slices.ContainsFunc(s.Followers, lags)
	})
	return s.most(result)
}

// servingTakes is how long the members would together need to serve the result to one who lacks it, if there is any such.
func (s *Situation) servingTakes(result quantize.Bits) float64 {
	if (len(s.Peers) == 1 || s.Solitary) && !s.Archived {
		return 0
	}
	rate := 0.0
	for i, p := range s.Peers {
		if p.Receives && !p.Gone {
			rate += s.Rates[forecast.Uplink(i)]
		}
	}
	return s.vectorBytes(result) / rate
}

// isAlone reports whether no other peer sends or may own. Its parts and its own result then cross no link.
func (s *Situation) isAlone(peer int) bool {
	for i, p := range s.Peers {
		if i != peer && !p.Gone && (p.Sends || s.Owning[i] != planner.Cannot) {
			return false
		}
	}
	return s.Peers[peer].Sends
}

func (s *Situation) isUploading(peer int) bool {
	return s.Peers[peer].Sends && !s.Peers[peer].Gone && !s.isAlone(peer)
}

func (s *Situation) isDownloading(peer int) bool {
	p := s.Peers[peer]
	return p.Receives && !p.Gone && !p.Lagging && !s.isAlone(peer)
}

func (s *Situation) most(result quantize.Bits) Choice {
	c, uploadTime := Choice{Result: result}, s.uploadTime()
	for i := range s.Peers {
		room := uploadTime*s.Rates[forecast.Uplink(i)] - ackShare*s.vectorBytes(result)
		c.Codings = append(c.Codings, fit(allreduce.Uniform(quantize.Lossless), 0, func(c allreduce.Coding) bool {
			return c.Sum(0, s.vectorBytes) <= room || s.isAlone(i)
		}))
	}
	return c
}

// uploadTime leaves room for an overrun like the last, but not at the price of bits that would end the round no sooner.
func (s *Situation) uploadTime() float64 {
	planned := aim*s.Target - endingTrips*s.RoundTrip
	return max(planned-min(s.Overrun, (1-aim)*s.Target), min(planned, s.slowestUpload(allreduce.LeastResultBits)))
}

// slowestUpload is the longest that a member needs for one bit a value, beside the acknowledgements of a result.
func (s *Situation) slowestUpload(result quantize.Bits) (seconds float64) {
	for i := range s.Peers {
		if s.isUploading(i) {
			seconds = max(seconds, (s.vectorBytes(allreduce.LeastPartBits)+ackShare*s.vectorBytes(result))/s.Rates[forecast.Uplink(i)])
		}
	}
	return seconds
}

func (s *Situation) slowestDownload(result quantize.Bits) (seconds float64) {
	for i := range s.Peers {
		if s.isDownloading(i) {
			seconds = max(seconds, s.vectorBytes(result)/s.Rates[forecast.Downlink(i)])
		}
	}
	return seconds
}

func (s *Situation) all() (peers []int) {
	for i := range s.Peers {
		peers = append(peers, i)
	}
	return peers
}

func (s *Situation) senders() (count float64) {
	for _, p := range s.Peers {
		if p.Sends {
			count++
		}
	}
	return max(1, count)
}

// within takes bits away for as long as no member adds more than some noise. A bit of the result travels to every
// member, so the result may add as much as all of them.
func (s *Situation) within(c Choice, each float64) Choice {
	shares := s.shares()
	enough := func(share float64, least, most quantize.Bits) quantize.Bits {
		for _, bits := range rungs {
			if !least.IsFiner(bits) && most.IsFiner(bits) && share*bits.Noise() <= each {
				return bits
			}
		}
		return most
	}
	next := Choice{Result: enough(1/s.senders(), allreduce.LeastResultBits, c.Result)}
	for i, coding := range c.Codings {
		most := quantize.Bits(quantize.Lossless)
		if !s.sends(i) { // it may be let in when the round has no time to spare
			most = quantize.MaxRate
		}
		if bits := enough(shares[i], allreduce.LeastPartBits, most); !bits.IsFiner(coding.At(1)) {
			coding = allreduce.Uniform(bits)
		}
		next.Codings = append(next.Codings, coding)
	}
	return next
}

func (c Choice) equal(other Choice) bool {
	return c.Result == other.Result && slices.EqualFunc(c.Codings, other.Codings, slices.Equal)
}

// rungs are a bit apart, for the choices of which each try takes a plan of the round.
var rungs = []quantize.Bits{quantize.OneBit, quantize.Rate(2), quantize.Rate(3), quantize.FourBits, quantize.Rate(5), quantize.Rate(6), quantize.MaxRate, quantize.Lossless}

// finest returns the finest rung between two precisions that passes a test, or else the least.
func finest(most, least quantize.Bits, passes func(quantize.Bits) bool) quantize.Bits {
	for _, bits := range slices.Backward(rungs) {
		if !bits.IsFiner(most) && bits.IsFiner(least) && passes(bits) {
			return bits
		}
	}
	return least
}

// fit keeps a coding before some turn, and makes it as fine after that as will fit, though no finer than it is there.
func fit(c allreduce.Coding, from float64, fits func(allreduce.Coding) bool) allreduce.Coding {
	most := c.At(from)
	if most == quantize.Lossless && fits(c.Then(from, most)) {
		return c.Then(from, most)
	}
	finer := sort.Search(int(quantize.MaxRate-allreduce.LeastPartBits), func(finer int) bool {
		next := allreduce.LeastPartBits + quantize.Bits(finer) + 1
		return next.IsFiner(most) || !fits(c.Then(from, next))
	})
	return c.Then(from, allreduce.LeastPartBits+quantize.Bits(finer))
}
