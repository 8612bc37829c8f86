package member

import (
	"cmp"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A slow holder that several peers fetch from sends each chunk once. It refers the others to the peer that got it, which
// is then their helper. What a helper does not give soon is asked of the holder again. The digest vouches for it all, as always.

// The Coding of a Want.
const (
	insists    = 1 // it is not to be referred
	isReferred = 2 // likewise, and a part of the vector will do
)

const (
	// A holder that can give each fetcher this much refers none, as a helper's uplink may be no faster: 10 Mbit/s.
	ampleRate = 1.25e6
	// Nor does one that keeps none waiting this long.
	strainedAfter = 300 * time.Millisecond
	mostGifts     = 1 << 16
	mostHelpers   = 16
)

// sharing is a holder's side of it.
type sharing struct {
	scarce, strained bool
	scarceAt         time.Time
	givenTo          map[gift]uint64
}

type gift struct {
	name  uint64
	chunk int
}

// Ration tells the member what its uplink can carry, in bytes a second. Call it before NextKept.
func (m *Member) Ration(now time.Time, rate float64) {
	s, wanted := &m.cache.sharing, m.cache.wanted
	s.scarce, s.strained = rate < ampleRate*float64(len(wanted)), false
	if s.scarce {
		s.scarceAt = now
		for _, requests := range wanted {
			s.strained = s.strained || (len(wanted) > 1 && now.Sub(requests[0].madeAt) > strainedAfter)
		}
	}
	if len(s.givenTo) >= mostGifts || now.Sub(s.scarceAt) > requestLease {
		s.givenTo = nil
	}
}

func (s *sharing) noteGiven(r *request, chunk int, to uint64) {
	if !s.scarce {
		return
	}
	if s.givenTo == nil {
		s.givenTo = map[gift]uint64{}
	}
	s.givenTo[gift{r.name, chunk}] = cmp.Or(r.back.To, to)
}

// refer takes a request's next chunk, and all others that the same peer has had, and returns the Lack that says so.
func (s *sharing) refer(r *request, to uint64) (wire.Frame, bool) {
	first := r.chunks[0]
	helper := s.givenTo[gift{r.name, first}]
	if !s.strained || !r.mayRefer || helper == 0 || helper == cmp.Or(r.back.To, to) {
		return wire.Frame{}, false
	}
	var set vector.Set
	r.chunks = slices.DeleteFunc(r.chunks, func(chunk int) bool {
		if s.givenTo[gift{r.name, chunk}] == helper {
			set.Add(chunk - first)
		}
		return set.Has(chunk - first)
	})
	payload := set.Append(nil)
	return wire.Frame{
		Kind: wire.Lack, Step: r.result.step, Chunk: uint32(first), Name: r.name, Coding: helper, Routing: r.back, Payload: payload, Checksum: vector.Checksum(payload),
	}, true
}

// takeReferral asks the helper for the chunks that a holder has referred to it. None is referred twice.
func (a *cache) takeReferral(now time.Time, o *Outcome, from *holder, referral wire.Frame) {
	f := o.fetch
	set, _, _ := vector.ParseSet(referral.Payload)
	var fresh vector.Set
	for i := range batchChunks {
		if chunk := int(referral.Chunk) + i; set.Has(i) && from.asked.Has(chunk) && !f.referred.Has(chunk) {
			fresh.Add(i)
			f.referred.Add(chunk)
			from.asked.Remove(chunk)
			from.heardAt = now
		}
	}
	helper := f.helper(referral.Coding)
	if helper == nil && len(f.helpers) < mostHelpers && referral.Coding != a.member.id {
		helper = &holder{id: referral.Coding}
		f.helpers = append(f.helpers, helper)
	}
	if helper != nil && helper.silences == 0 && !f.wary && fresh.CountWithout() > 0 {
		if helper.asked.CountWithout(o.result.have) == 0 {
			helper.heardAt = now // and no chunk moves that on, so one that trickles is not waited for
		}
		for i := range fresh.All() {
			helper.asked.Add(int(referral.Chunk) + i)
		}
		a.member.want(helper.id, wire.Frame{Kind: wire.Want, Step: o.Receipt.Step, Chunk: referral.Chunk, Name: f.name, Coding: isReferred, Payload: fresh.Append(nil)})
	}
	a.ask(now, o)
}

// takeHelp takes a helper's answer, and reports whether it was from one. Only once a fetch has come out wrong is it refused.
func (a *cache) takeHelp(now time.Time, o *Outcome, from uint64, f wire.Frame) bool {
	helper, r, chunk := o.fetch.helper(from), o.result, int(f.Chunk)
	switch {
	case helper == nil || o.fetch.wary:
		return false
	case f.Kind == wire.Lack && f.Coding == 0 && len(helper.asked) > 0:
		helper.asked, helper.silences = nil, 1
	case f.Kind == wire.Kept && helper.asked.Has(chunk) && len(f.Payload) == r.layout.Size(chunk):
		helper.given++
		o.fetch.gain(now, r, helper, chunk, f.Payload)
	default:
		return false
	}
	if o.Result() == nil && helper.asked.CountWithout(r.have) == 0 {
		a.ask(now, o)
	}
	return true
}

func (f *fetch) helper(id uint64) *holder {
	if i := slices.IndexFunc(f.helpers, func(h *holder) bool { return h.id == id }); i >= 0 {
		return f.helpers[i]
	}
	return nil
}

// awaitedHelp returns the chunks that helpers still have time for. One that has never given any is asked no more.
func (f *fetch) awaitedHelp(now time.Time, have vector.Set) (awaited vector.Set) {
	for _, h := range f.helpers {
		if h.asked.CountWithout(have) > 0 && (f.wary || now.Sub(h.heardAt) > holderPatience) {
			h.asked = nil
			if h.given == 0 {
				h.silences++
			}
		}
		awaited.AddAll(h.asked)
	}
	return awaited
}

// manner is the Coding of a Want for a batch that begins at a chunk.
func (f *fetch) manner(first int, batch vector.Set) uint64 {
	for i := range batch.All() {
		if f.wary || f.referred.Has(first+i) {
			return insists
		}
	}
	return 0
}
