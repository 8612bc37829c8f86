package precision

import (
	"cmp"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/forecast"
	"github.com/commonweal/swarmweave/internal/allreduce/planner"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

const (
	// A sender is this many seconds beyond what its owners have reported by the time that it hears of a new coding.
	lead = 0.5
	// So its progress says little until several times that have passed.
	patience = 3 * lead
	// To send parts again voids them and every result so far. So it must be over within this share of the target.
	early = 0.25
)

// A Progress is a round under way.
type Progress struct {
	Choice
	// Elapsed is the time since the last hand-in, or 0 while one is awaited.
	Elapsed float64
	// Uploads is by peer.
	Uploads []Upload
}

// An Upload is how far one member's parts have come.
type Upload struct {
	Flows []Flow
	// Age is the time for which they have had somewhere to go, and Due the time left until it would be dropped.
	Age, Due float64
}

// A Flow is the parts for one owner. They leave in the order of their turns, and have arrived up to some turn.
type Flow struct{ Chunks, Turn float64 }

// ReviseResult returns the bits for the result from here on. If they differ, every member downloads it again.
//
// A retry takes whatever bits the time left allows. With the same bits it needs only corrections, which may be quicker
// than the coarsest new result.
func (s Situation) ReviseResult(p Progress) quantize.Bits {
	left := aim*s.Target - p.Elapsed
	if s.Retrying {
		takes := func(bits quantize.Bits) float64 { return s.With(Choice{p.Codings, bits}).Mend().End }
		left = max(left, takes(allreduce.LeastResultBits))
		return finest(p.Result, allreduce.LeastResultBits, func(bits quantize.Bits) bool { return takes(bits) <= left })
	}
	s.Rates = s.evidentRates(p)
	uploads := s.leastUploads(p)
	bits := finest(p.Result, allreduce.LeastResultBits, func(bits quantize.Bits) bool {
		return s.slowestDownload(bits) <= max(left-lead-endingTrips*s.RoundTrip, uploads)
	})
	if rest := s.downloadsLeft(); rest > tolerated*s.Target-p.Elapsed && planner.IsWorth(max(uploads, lead+s.slowestDownload(bits)), rest) {
		return bits
	}
	return p.Result
}

// ReviseMembers returns the codings from here on. A member that would miss the target, and hold the others up,
// sends the rest as finely as will still be in time. So does one whose link has proved much faster than was thought.
func (s Situation) ReviseMembers(p Progress) []allreduce.Coding {
	likely := s.Rates
	s.Rates = s.evidentRates(p)
	codings, anyway := s.refine(p, likely), max(s.leastUploads(p), s.downloadsLeft())
	for i, upload := range p.Uploads {
		within := func(share float64) float64 {
			return min(max(share*s.Target-p.Elapsed-endingTrips*s.RoundTrip, anyway), share*upload.Due)
		}
		takes := s.uploadTakes(p, i, p.Codings[i])
		if takes <= max(0, within(tolerated)) {
			continue
		}
		// Any real gain is worth having for a member that would be dropped.
		next := s.coarsen(p, i, within(aim))
		if shorter := s.uploadTakes(p, i, next); planner.IsWorth(shorter, takes) || (takes > upload.Due && shorter < aim*takes) {
			codings[i] = next
		}
	}
	return codings
}

// refine spends proven room on the parts that have yet to leave, where that cuts the average's noise by more than is negligible.
// A newcomer's bits were planned without proof, and a link that dipped may have recovered. Which parts have left by the time
// that their sender hears of it goes by the likely rates, since it is paced by those. Early in a round, it may send those again.
func (s Situation) refine(p Progress, likely []float64) []allreduce.Coding {
	s.Rates = slices.Clone(s.Rates)
	for link, proven := range s.Proven {
		s.Rates[link] = min(s.Rates[link], proven)
	}
	codings := slices.Clone(p.Codings)
	noise, noises := s.Noise(p.Choice)
	finest := Choice{Codings: slices.Repeat([]allreduce.Coding{allreduce.Uniform(quantize.MaxRate)}, len(s.Peers))}
	enough := s.within(finest, s.negligibleNoise(p.Choice))
	for i, upload := range p.Uploads {
		was, rate := p.Codings[i], s.Rates[forecast.Uplink(i)]
		if noises[i] <= negligible*noise || len(upload.Flows) == 0 {
			continue
		}
		turn := slices.MaxFunc(upload.Flows, func(a, b Flow) int { return cmp.Compare(a.Turn, b.Turn) }).Turn
		from := turn + lead*likely[forecast.Uplink(i)]/s.vectorBytes(was.At(turn))
		within := min(aim*s.Target-p.Elapsed, aim*upload.Due) - endingTrips*s.RoundTrip - s.repliesLeftFrom(i)/rate
		improve := func(from, within float64) {
			fits := func(c allreduce.Coding) bool { return s.uploadTakes(p, i, c) <= within }
			c := fit(was.Then(from, enough.Codings[i].At(0)), from, fits)
			if len(c) < allreduce.MostRanges-1 && noises[i]*(codings[i].Noise()-c.Noise())/was.Noise() > negligible*noise && fits(c) {
				codings[i] = c
			}
		}
		improve(from, within)
		improve(0, min(early*within, early*s.Target-p.Elapsed)-lead)
	}
	return codings
}

func (s *Situation) repliesLeftFrom(owner int) (bytes float64) {
	for i := range s.Flows {
		if f := &s.Flows[i]; f.From == owner {
			bytes += f.Replies.Left
		}
	}
	return bytes
}

// evidentRates leave out the guesses, since a part that has left cannot be made finer. But once a member has used up the target,
// or half of all its time, its parts are taken to go on as slowly as they have come, whatever holds them up.
func (s *Situation) evidentRates(p Progress) []float64 {
	rates := s.Hopeful().Rates
	for i, upload := range p.Uploads {
		if upload.Age > max(patience, min(s.Target, upload.Due)) {
			arrived := s.frameBytes(allreduce.LeastPartBits) // so that no time is infinite
			for _, f := range upload.Flows {
				arrived += f.Chunks * (p.Codings[i].Sum(0, s.frameBytes) - p.Codings[i].Sum(f.Turn, s.frameBytes))
			}
			rates[forecast.Uplink(i)] = min(rates[forecast.Uplink(i)], arrived/(upload.Age-lead))
		}
	}
	return rates
}

// coarsen returns the coding with the least noise that a member can send within some time, or else the quickest.
// Its flows have come unequally far. To change early wastes parts that have arrived, and to change late leaves the
// flows that lag with fine ones.
func (s *Situation) coarsen(p Progress, member int, within float64) allreduce.Coding {
	was, flows := p.Codings[member], p.Uploads[member].Flows
	takes := func(c allreduce.Coding) float64 { return max(within, s.uploadTakes(p, member, c)) }
	var turns []float64
	for _, f := range flows {
		turns = append(turns, f.Turn)
	}
	slices.Sort(turns)
	best := was
	for _, turn := range [...]float64{turns[len(turns)/2], turns[len(turns)/4], turns[0]} {
		from := turn + lead*s.Rates[forecast.Uplink(member)]/s.vectorBytes(was.At(turn))
		c := fit(was, from, func(c allreduce.Coding) bool { return takes(c) == within })
		if len(c) >= allreduce.MostRanges { // the last range is for the worst
			c = was.Then(from, allreduce.LeastPartBits)
		}
		if len(c) <= allreduce.MostRanges && (takes(c) < takes(best) || (takes(c) == takes(best) && c.Noise() < best.Noise())) {
			best = c
		}
	}
	return best
}

// uploadTakes is how long a member's uplink needs from now on, if it changes to a coding.
func (s *Situation) uploadTakes(p Progress, member int, c allreduce.Coding) float64 {
	peer, flows := s.Peers[member], p.Uploads[member].Flows
	if !peer.Sends || peer.Gone || len(flows) == 0 {
		return 0
	}
	bytes, changes := ackShare*s.resultLeft(member), p.Codings[member].FirstChange(c)
	for _, f := range flows {
		bytes += f.Chunks * c.Sum(min(f.Turn, changes), s.frameBytes)
	}
	return peer.ReadyIn + bytes/s.Rates[forecast.Uplink(member)]
}

// leastUploads is when the last part would arrive if everybody sent the rest in one bit.
func (s *Situation) leastUploads(p Progress) (seconds float64) {
	for i, upload := range p.Uploads {
		chunks := 0.0
		for _, f := range upload.Flows {
			chunks += f.Chunks * (1 - f.Turn)
		}
		if s.isUploading(i) {
			seconds = max(seconds, s.Peers[i].ReadyIn+(chunks*s.frameBytes(allreduce.LeastPartBits)+ackShare*s.resultLeft(i))/s.Rates[forecast.Uplink(i)])
		}
	}
	return seconds
}

func (s *Situation) downloadsLeft() (seconds float64) {
	for i := range s.Peers {
		if s.isDownloading(i) {
			seconds = max(seconds, s.resultLeft(i)/s.Rates[forecast.Downlink(i)])
		}
	}
	return seconds
}

// resultLeft is the bytes of the result that a member lacks, taking its own slices to be as far as the others.
func (s *Situation) resultLeft(member int) float64 {
	var replies forecast.Amount
	for i := range s.Flows {
		if f := &s.Flows[i]; f.To == member {
			replies.All, replies.Left = replies.All+f.Replies.All, replies.Left+f.Replies.Left
		}
	}
	if s.Retrying || replies.All == 0 {
		replies = forecast.Amount{All: 1, Left: 1}
	}
	return float64(s.Chunks) * s.ChunkBytes * replies.LeftBeside(s.Peers[member].Drafted, s.Spared) / replies.All
}
