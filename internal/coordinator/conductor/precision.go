package conductor

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/pacer"
	"github.com/commonweal/swarmweave/internal/allreduce/precision"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// Package precision chooses the bits in a run with a target. This file shows it the round, and proposes what it says.

// A rehearsal changes the estimates at every tick, and to choose the bits takes several plans.
const replanBitsEvery = time.Second

// hasTarget reports whether vectors are coded: for a time, or within a bound on the noise.
func (c *commons) hasTarget() bool { return allreduce.IsLossy(c.settings) }

// recode chooses the precisions: afresh before any bytes move, and after that from how far they have come.
func (s *stage) recode(now time.Time, due bool) {
	stale := s.isStale()
	switch since := now.Sub(s.recodedAt); {
	case !s.hasTarget() || s.refineInherited(now):
	case s.boundsNoise():
		s.recodeWithinNoise(now, due)
	case s.round.ResultBits() == 0 || (!s.hasBytesMoving() && (stale || (due && s.rehearsing() && since >= replanBitsEvery))):
		var choice precision.Choice
		choice, s.leastTarget = s.precisions(now).Plan()
		for i, seat := range s.seats {
			// A joiner hands in late, as it must fetch the last result first. It has no time to find out that a guess was high.
			if seat.returning && seat.hasStanding() && !s.up(seat).Limited && len(s.peers) > 1 {
				choice.Codings[i] = allreduce.Uniform(allreduce.LeastPartBits)
			}
		}
		s.recodeResult(choice.Result)
		s.recodeMembers(now, choice.Codings)
		s.recodedAt = now
	case s.started() && len(s.slices) > 0 && !s.round.IsFixed() && (s.round.IsRetrying() || (due && since >= reviseEvery && s.hasReported())):
		was := s.choice()
		s.recodeResult(s.withoutDips(now).ReviseResult(s.uploads(now)))
		s.recodeMembers(now, s.withoutDips(now).ReviseMembers(s.uploads(now)))
		s.recodedAt = now
		if s.isStale() && !stale {
			s.flushStale(was)
		}
	}
}

// hasBytesMoving is true before the first hand-in too, if an earlier conductor began the round or a peer previews its input.
func (s *stage) hasBytesMoving() bool { return s.started() || s.inherited }

// hasReported reports whether the flows show how far the parts have come. To a new conductor, all seem unsent at first.
func (s *stage) hasReported() bool {
	return !slices.ContainsFunc(s.peers, func(seat *seat) bool { return seat.works() && seat.progressAt.IsZero() && s.inherited })
}

func (s *stage) recodeResult(bits quantize.Bits) {
	if was := s.round.ResultBits(); bits != was {
		s.round.RecodeResult(bits)
		s.noteResultBits(was)
	}
}

// noteResultBits follows anything that may have changed them.
func (s *stage) noteResultBits(was quantize.Bits) {
	if s.round.ResultBits() == was {
		return
	}
	for _, seat := range s.seats {
		seat.drafted = 0
	}
	s.changed = true
	if s.started() {
		s.log.Info("recoded the result", "stage", s.index, "step", s.step, "from_bits", was.Nominal(), "to_bits", s.round.ResultBits().Nominal())
	}
}

func (s *stage) recodeMembers(now time.Time, codings []allreduce.Coding) {
	codings = s.fineEnough(precision.Choice{Codings: codings}).Codings
	for i, seat := range s.seats {
		if was := seat.Coding(); !slices.Equal(was, codings[i]) && s.round.Recode(i, codings[i]) {
			s.noteCoding(now, seat, was)
		}
	}
}

func (s *stage) noteCoding(now time.Time, seat *seat, was allreduce.Coding) {
	s.changed, seat.partError = true, nil
	if s.started() {
		s.log.Info("recoded", "stage", s.index, "step", s.step, "after", s.elapsed(now), "peer", seat.name, "uplink", s.up(seat), "from", was, "to", seat.Coding())
	}
}

// flushStale drops the connections of a peer whose links would spend long on bytes in the codings that were given up.
func (s *stage) flushStale(was precision.Choice) {
	up, down := make([]float64, len(s.peers)), make([]float64, len(s.peers))
	for _, f := range s.pacer.Flows {
		parts := max(0, f.PartsMissing-(f.Parts-f.PartsSent))
		results := max(0, f.Missing-f.PartsMissing-(f.Results-f.ResultsSent))
		bytes := float64(parts)*s.frameBytes(was.Codings[f.From].At(0)) + float64(results)*s.frameBytes(was.Result)
		up[f.From], down[f.To] = up[f.From]+bytes, down[f.To]+bytes
	}
	for i, seat := range s.peers {
		seat.flush = seat.flush || max(up[i]/s.up(seat).Likely, down[i]/s.down(seat).Likely) > commit.RoundTrips.Seconds()
	}
}

func (s *stage) precisions(now time.Time) precision.Situation {
	p := precision.Situation{
		Situation: s.besideParcels(s.situation(now)), Vector: s.vector(), Target: controls.TargetS(s.settings, s.plan), Deadline: s.deadline.Seconds(), Pulls: s.pulls(),
		Excess: s.excess(), Overlaps: s.overlaps(),
	}
	p.Period = s.period().Seconds()
	if s.last.GetAttempt() == 1 && s.last.ForecastMs > 0 {
		p.Overrun = max(0, float64(s.last.ElapsedMs)-float64(s.last.ForecastMs)) / 1000
	}
	for _, link := range s.links().All {
		p.Proven = append(p.Proven, link.Likely)
		if !link.Limited {
			p.Proven[len(p.Proven)-1] = max(1, link.Proven)
		}
	}
	p.Solitary = s.count(func(seat *seat) bool { return seat.isThere(now) }) == 1
	for i, seat := range s.seats {
		if seat.pursuit.Behind && seat.isThere(now) {
			p.Followers = append(p.Followers, i)
		}
		p.Archived = p.Archived || seat.last.GetStanding().GetKnowsArchive()
	}
	return p
}

// A peak is the highest that a link's estimate has lately been.
type peak struct {
	rate float64
	at   time.Time
}

// withoutDips is precisions, but a link has fallen only once that has lasted for a small share of the time left.
// Bits that were given up do not come back, while to give them up that much later costs little.
func (s *stage) withoutDips(now time.Time) precision.Situation {
	const share = 1.0 / 16
	p := s.precisions(now)
	patience := seconds(share * (cmp.Or(p.Target, p.Deadline) - s.elapsed(now).Seconds()))
	for link := range 2 * len(s.seats) {
		high := &s.seats[link/2].peaks[link%2]
		if p.Guessed[link] {
			continue
		}
		if p.Rates[link] >= high.rate || now.Sub(high.at) > patience {
			*high = peak{p.Rates[link], now}
		}
		p.Rates[link] = high.rate
	}
	return p
}

// period is how long the last step took, with the wait for its first hand-in.
func (s *stage) period() time.Duration {
	return time.Duration(s.last.GetElapsedMs())*time.Millisecond + s.lastIdle
}

// pulls goes by each peer's last hand-in. One that has had none is taken to be like the others. In a pipeline the shares
// shift with every step, so there it goes by the open step's hand-ins, and by the microbatches of those that have none.
func (s *stage) pulls() []float64 {
	pulls, sum, known := make([]float64, len(s.peers)), 0.0, 0.0
	for i, seat := range s.seats {
		pulls[i] = math.Sqrt(float64(max(1, seat.cellsOwed())))
		if seat.lastPull() > 0 {
			sum, known = sum+seat.lastPull(), known+pulls[i]
		}
	}
	for i, seat := range s.seats {
		pulls[i] = cmp.Or(seat.lastPull(), pulls[i]*sum/max(1, known), pulls[i])
	}
	return pulls
}

// lastPull goes by this step's hand-in, if the noise is bounded. A vector of zeros has next to none.
func (s *seat) lastPull() float64 {
	if s.Weight() > 0 && s.norm <= math.MaxFloat32 && s.stage.boundsNoise() {
		return s.Weight() * float64(max(s.norm, math.SmallestNonzeroFloat32))
	}
	if s.stage.isPipelined() && s.stage.boundsNoise() {
		return 0
	}
	return s.pull
}

func (s *stage) choice() precision.Choice {
	return precision.Choice{Result: s.round.ResultBits(), Codings: each(s.peers, (*seat).Coding)}
}

func (s *stage) uploads(now time.Time) precision.Progress {
	p, lastHandIn := precision.Progress{Choice: s.choice()}, s.round.StartedAt()
	for i, seat := range s.seats {
		upload := precision.Upload{Due: s.round.Due(i).Sub(now).Seconds()}
		if seat.Known() && !seat.handedInAt.IsZero() {
			upload.Age = now.Sub(latest(seat.handedInAt, s.ownedAt)).Seconds()
		}
		for _, f := range seat.flows {
			if f.Parts > 0 {
				upload.Flows = append(upload.Flows, precision.Flow{Chunks: float64(f.Parts), Turn: 1 - min(1, float64(f.PartsLeft())/float64(f.Parts))})
			}
		}
		p.Uploads = append(p.Uploads, upload)
		switch {
		case seat.returning: // it is late for having to fetch the last result, and makes up for that in bits
		case seat.State() == commit.Expected:
			lastHandIn = now
		case seat.isMember():
			lastHandIn = latest(lastHandIn, seat.handedInAt)
		}
	}
	p.Elapsed = now.Sub(lastHandIn).Seconds()
	return p
}

// frameSizes are by bits, and 0 until they are known. A tick needs ten for each of thousands of flows.
// Stages that run side by side may both ask for those of a third.
type frameSizes struct {
	plain, withExtras [math.MaxUint8 + 1]atomic.Int64
}

// frameBytes is the size of a chunk in some bits, which are 0 without a target.
func (s *stage) frameBytes(bits quantize.Bits) float64 {
	size := &s.frameSizes.plain[bits]
	if s.exact().Len() > 0 {
		size = &s.frameSizes.withExtras[bits]
	}
	switch {
	case size.Load() > 0:
	case bits == 0:
		size.Store(int64(s.layout.Size(0)))
	default:
		size.Store(int64(precision.FrameBytes(s.vector(), bits)))
	}
	return float64(size.Load())
}

// resultsBytes is the size of so many results or means.
func (s *stage) resultsBytes(chunks int) float64 {
	return float64(chunks) * s.frameBytes(s.round.ResultBits())
}

// partsBytes is the size of the last of a flow's parts.
func (s *stage) partsBytes(f *pacer.Flow, last int) float64 {
	coding := s.peers[f.From].Coding()
	if coding == nil || f.Parts == 0 {
		return s.resultsBytes(last)
	}
	return float64(max(last, f.Parts)) * coding.Sum(1-float64(last)/float64(f.Parts), s.frameBytes)
}

// repliesBytes is the size of the last of a flow's results or means, some of which may travel as corrections.
func (s *stage) repliesBytes(f *pacer.Flow, last int) float64 {
	replies := forecast.Amount{All: s.resultsBytes(max(last, f.Results)), Left: s.resultsBytes(last)}
	if f.Means > 0 {
		return replies.Left
	}
	return replies.LeftBeside(s.peers[f.To].drafted, s.spared())
}

// spared is the share of a second result that corrections save.
func (s *stage) spared() float64 { return precision.Spared(s.round.ResultBits(), len(s.seats)) }

// leastBytes is the size of the vector at its coarsest: as a contribution, or as the result.
func (s *stage) leastBytes(way way) float64 {
	if s.codesExtras() {
		return float64(s.layout.In(leastWithExtras).Bytes())
	}
	if s.hasTarget() && way == outbound {
		return float64(s.vector().In(allreduce.LeastPartBits).Bytes())
	}
	return float64(s.vector().Bytes())
}
