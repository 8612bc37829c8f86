package member

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	batchChunks   = 32
	holdersAtOnce = 6
	// A holder is slow if another has given this many times as much.
	slowerBy = 4
	// A holder that sends nothing for this long loses its requests to others, unless its chunks may be queued: see trickle.go.
	holderPatience = 1500 * time.Millisecond
	// A wary fetch gives a holder at least this long before it turns to the next.
	leastTurn = 10 * time.Second
	// One that has given a false chunk is asked nothing for this long.
	shunnedFor = time.Minute
	// A fetch goes on for this long after the last call to Fetch.
	fetchLease = 2 * time.Second
	// StuckAfter is how long a fetch gets nothing from a result's Holders before it turns to its PossibleHolders.
	StuckAfter = 3 * time.Second
)

// A fetch gathers a committed result from the peers that hold it.
type fetch struct {
	name         uint64
	batch        int // the chunks in one request
	dealt        int // no later chunk has been asked for
	holders      []*holder
	helpers      []*holder // see share.go
	referred     vector.Set
	wary         bool // a whole fetch came out wrong, so holders are now tried one at a time
	wantedUntil  time.Time
	wantedInStep uint64
	gainedAt     time.Time
	// A fetch that is rationed may ask for so many more chunks.
	credit     float64
	rationedAt time.Time
	spent      time.Duration // on the chunks that came before it was wary, without the stalls
}

// A holder is a peer that a fetch may ask.
type holder struct {
	id        uint64
	asked     vector.Set
	heardAt   time.Time
	restUntil time.Time
	silences  int
	mutes     int       // silences since its last chunk
	given     int       // chunks
	lacks     bool      // as it last said
	share     int       // of the chunks that are here
	turnAt    time.Time // when a wary fetch turned to it
	overruns  int       // turns that were too short for it
}

// Fetch asks for a decided step's result; call it again for as long as the result is wanted.
// It returns the peers that may hold it, and how long it has been since any of them gave a chunk.
func (m *Member) Fetch(now time.Time, step uint64) (holders []uint64, stalled time.Duration) {
	o := m.cache.outcomes[step]
	if o == nil || len(o.Receipt.Digest) != len(vector.Digest{}) || o.Result() != nil {
		return nil, 0
	}
	if here := m.Find(step, o.Receipt.Digest); here != nil { // the step was replayed, or had a second file
		o.result = here
		if !slices.Contains(m.cache.results, here) {
			m.cache.results = append(m.cache.results, here)
		}
		return nil, 0
	}
	if o.fetch == nil || now.After(o.fetch.wantedUntil) {
		o.fetch = m.newFetch(now, o.Receipt)
	}
	o.fetch.wantedUntil, o.fetch.wantedInStep = now.Add(fetchLease), step
	if m.step != nil {
		o.fetch.wantedInStep = m.step.Step
	}
	if now.Sub(o.fetch.gainedAt) > StuckAfter {
		o.fetch.add(m.PossibleHolders(o.Receipt))
	}
	for _, h := range o.fetch.holders {
		m.Seek(now, h.id)
	}
	m.cache.ask(now, o)
	return m.asked(o.fetch), now.Sub(o.fetch.gainedAt)
}

// IsGone reports whether it is no use to wait for a result whose fetch has stalled: it is older than any that are kept for
// others, or all who put it on disk have said that they lack it.
func (m *Member) IsGone(step uint64) bool {
	o := m.cache.outcomes[step]
	if o == nil || o.fetch == nil || (o.result != nil && o.result.isSpoilt()) {
		return false
	}
	mayHaveIt := func(id uint64) bool {
		return id != m.id && !slices.ContainsFunc(o.fetch.holders, func(h *holder) bool { return h.id == id && h.lacks })
	}
	mayBeKept := slices.ContainsFunc(o.Receipt.Members, func(keeper *pb.Receipt_Member) bool { return keeper.OnDisk && mayHaveIt(keeper.Id) }) ||
		slices.ContainsFunc(o.Receipt.Dropped, func(attendant *pb.Drop) bool { return attendant.OnDisk && mayHaveIt(attendant.Id) })
	return m.step != nil && (step+m.cache.stepsToKeep(m.step.Step) < m.step.Step || (step+recentSteps < m.step.Step && !mayBeKept))
}

// asked lists the peers from which a fetch awaits chunks.
func (m *Member) asked(f *fetch) (holders []uint64) {
	for _, h := range slices.Concat(f.holders, f.helpers) {
		if len(h.asked)+m.cache.trickle.leftovers[h.id].chunks > 0 {
			holders = append(holders, m.WayTo(h.id))
		}
	}
	return holders
}

func (m *Member) newFetch(now time.Time, receipt *pb.Receipt) *fetch {
	f := &fetch{name: vector.Digest(receipt.Digest).Short(), batch: batchChunks, gainedAt: now, credit: math.Inf(1)}
	f.add(m.Holders(receipt))
	return f
}

// ration takes the most chunks that may be asked for in a second, or 0 for no limit.
func (f *fetch) ration(now time.Time, rate float64) {
	const burstS = 0.5
	if rate == 0 {
		f.credit = math.Inf(1)
		return
	}
	f.credit, f.rationedAt = min(f.credit+rate*now.Sub(f.rationedAt).Seconds(), rate*burstS), now
}

// add puts those at the back of the line that are not in it.
func (f *fetch) add(ids []uint64) {
	for _, id := range ids {
		if !slices.ContainsFunc(f.holders, func(h *holder) bool { return h.id == id }) {
			f.holders = append(f.holders, &holder{id: id})
		}
	}
}

// Holders lists whom to ask first for a result. Each that is asked holds some chunks up, so those that are known to be
// silent are left out. If that leaves no member that the stage hears, its other peers go first: they may have replayed the step.
func (m *Member) Holders(receipt *pb.Receipt) []uint64 {
	var heard, silent []uint64
	if s := m.Schedule(); s != nil && s.Stage == receipt.Stage {
		for _, seat := range s.Listed() {
			if seat.Drop.GetReason() == pb.Drop_REASON_SILENT {
				silent = append(silent, seat.Id)
			} else if seat.Id != m.id {
				heard = append(heard, seat.Id)
			}
		}
	}
	members := m.othersIn(receipt)
	first := slices.DeleteFunc(slices.Clone(members), func(id uint64) bool { return !slices.Contains(heard, id) })
	rest := slices.DeleteFunc(slices.Clone(members), func(id uint64) bool { return slices.Contains(silent, id) })
	if len(first) == 0 && len(rest) < len(members) {
		first = heard
	}
	ids := union(m.dialableFirst(first), rest)
	if len(ids) == 0 {
		return members
	}
	return ids
}

// dialableFirst spares the homes of a large stage, whose few owners do not fill the front of the line.
func (m *Member) dialableFirst(ids []uint64) []uint64 {
	s := m.Schedule()
	if s == nil || s.Excerpt == nil {
		return ids
	}
	return union(slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool {
		seat, _ := s.Seat(id)
		return s.Seats[seat].Address == ""
	}), ids)
}

// othersIn lists a receipt's other members: first the keepers, then the owners, whose links are good and open.
// After them come the attendants that have the result.
func (m *Member) othersIn(receipt *pb.Receipt) (ids []uint64) {
	owned := map[uint64]int{}
	for _, slice := range receipt.Slices {
		owned[slice.Owner] += int(slice.To - slice.From)
	}
	rank := func(member *pb.Receipt_Member) int {
		switch {
		case member.Unconfirmed:
			return -1
		case member.OnDisk:
			return int(receipt.Values) + owned[member.Id]
		}
		return owned[member.Id]
	}
	members := slices.Clone(receipt.Members)
	slices.SortStableFunc(members, func(a, b *pb.Receipt_Member) int { return cmp.Compare(rank(b), rank(a)) })
	for _, member := range members {
		if member.Id != m.id {
			ids = append(ids, member.Id)
		}
	}
	for _, attendant := range receipt.Dropped {
		if attendant.OnDisk && attendant.Id != m.id {
			ids = append(ids, attendant.Id)
		}
	}
	return ids
}

// PossibleHolders is Holders, the silent, and the rest of the stage. One that the step did not count, but that has fetched
// or replayed it since, may have the last copy.
func (m *Member) PossibleHolders(receipt *pb.Receipt) []uint64 {
	ids := union(m.Holders(receipt), m.othersIn(receipt))
	if s := m.Schedule(); s != nil {
		for _, seat := range s.Listed() {
			if seat.Id != m.id && !seat.Guest && !slices.Contains(ids, seat.Id) {
				ids = append(ids, seat.Id)
			}
		}
	}
	return ids
}

// union appends those of more that ids lacks.
func union(ids, more []uint64) []uint64 {
	return append(ids, slices.DeleteFunc(more, func(id uint64) bool { return slices.Contains(ids, id) })...)
}

// ask keeps a few holders busy.
func (a *cache) ask(now time.Time, o *Outcome) {
	f := o.fetch
	if now.After(f.wantedUntil) || !a.prepare(o) {
		return
	}
	a.trickle.expire(now)
	for _, h := range slices.Clone(f.holders) {
		if h.asked.CountWithout(o.result.have) > 0 && a.trickle.isSilent(now, h.heardAt) {
			f.passOver(now, h)
		}
	}
	f.takeTurns(now)
	// What a slow holder has yet to send would keep the end waiting, so the others are asked for that too.
	if busy := f.front(); a.deal(now, o, busy) {
		most := slices.MaxFunc(busy, func(a, b *holder) int { return a.given - b.given }).given
		a.deal(now, o, slices.DeleteFunc(slices.Clone(busy), func(h *holder) bool { return slowerBy*h.given < most }))
	}
}

// takeTurns keeps one holder from dripping through a wary fetch. Its turn is twice as long as all of them took together, and
// doubles each time that it runs out, so that an honest one, however slow, comes to give a whole copy alone.
func (f *fetch) takeTurns(now time.Time) {
	if !f.wary || len(f.holders) < 2 {
		return
	}
	if h := f.holders[0]; h.turnAt.IsZero() {
		h.turnAt = now
	} else if now.Sub(h.turnAt)>>h.overruns > max(leastTurn, 2*f.spent) {
		h.overruns++
		f.rest(now, h)
	}
}

// deal asks some holders for the chunks that none of them has been asked for, and reports whether those have run out.
func (a *cache) deal(now time.Time, o *Outcome, busy []*holder) bool {
	f, chunks, taken := o.fetch, o.result.layout.Chunks(), slices.Clone(o.result.have)
	for _, h := range busy {
		taken.AddAll(h.asked)
	}
	help := f.awaitedHelp(now, o.result.have)
	taken.AddAll(help)
	first, helped := 0, help.CountWithout(o.result.have)
	for batches := range requestsPerPeer / 2 {
		for _, h := range busy {
			pending := h.asked.CountWithout(o.result.have)
			isUntried := a.trickle.isClogged() && f.batch == 1 && h.given < batches // it is asked for one more at a time with each that it gives
			if pending+a.trickle.leftovers[h.id].chunks+helped/len(busy) > batches*f.batch || isUntried || f.credit <= 0 || now.Before(h.restUntil) {
				continue
			}
			for first < chunks && taken.Has(first) {
				first++
			}
			if first >= chunks {
				return true
			}
			if pending == 0 {
				h.heardAt = now
			}
			batch := h.assign(first, min(first+f.batch, chunks), taken)
			f.credit -= float64(batch.CountWithout())
			a.member.want(h.id, wire.Frame{Kind: wire.Want, Step: o.Receipt.Step, Chunk: uint32(first), Name: f.name, Coding: f.manner(first, batch), Payload: batch.Append(nil)})
			first += f.batch
			f.dealt = max(f.dealt, min(first, chunks))
		}
	}
	return false
}

// front is the holders whose turn it is to be asked.
func (f *fetch) front() []*holder {
	atOnce := holdersAtOnce
	if f.wary {
		atOnce = 1
	}
	return f.holders[:min(atOnce, len(f.holders))]
}

// senders counts the holders that are asked, and may answer.
func (f *fetch) senders() (count int) {
	const deadAfter = 3 // one or two may be a stall
	for _, h := range f.holders[:min(holdersAtOnce, len(f.holders))] {
		if h.mutes < deadAfter {
			count++
		}
	}
	return count
}

// assign gives a holder the chunks of a range that are not taken, and returns them as counted from its start.
func (h *holder) assign(from, to int, taken vector.Set) (batch vector.Set) {
	for chunk := from; chunk < to; chunk++ {
		if !taken.Has(chunk) {
			batch.Add(chunk - from)
			h.asked.Add(chunk)
		}
	}
	return batch
}

// prepare gives the fetch a result to fill, and starts over if the last one came out wrong.
func (a *cache) prepare(o *Outcome) bool {
	if wrong := o.result; wrong != nil && wrong.whole() {
		a.remove(func(r *Result) bool { return r == wrong })
		wrong.clear() // a Copy keeps its file
		o.fetch.startOver(wrong.layout.Chunks())
	}
	if o.result == nil {
		layout := allreduce.LayoutOf(o.Receipt, a.member.chunkValues)
		result, err := newResult(a.member.storage, layout, o.Receipt.Step, o.Receipt.Tag)
		if err != nil {
			return false
		}
		o.result, a.results = result, append(a.results, result)
	}
	return true
}

// startOver follows a wrong copy. That tells against a holder only if it gave every chunk. Otherwise the first in line is now
// asked for all of them, or a liar could have each honest one sent back by leaving it a spoilt copy to finish.
func (f *fetch) startOver(chunks int) {
	f.wary = true
	for _, h := range slices.Clone(f.holders) {
		if h.share >= chunks {
			f.rest(time.Time{}, h)
		}
		h.asked, h.share, h.turnAt = nil, 0, time.Time{}
	}
}

// gain stores a chunk that a holder has given, if it is new.
func (f *fetch) gain(now time.Time, r *Result, from *holder, chunk int, data []byte) bool {
	if r.have.Has(chunk) {
		return false
	}
	if err := r.add(chunk, data); err != nil {
		if errors.Is(err, errFalse) {
			f.shun(now, from)
		}
		return false
	}
	if !f.wary {
		f.spent += min(now.Sub(f.gainedAt), holderPatience)
	}
	f.gainedAt = now
	from.share++
	return true
}

// rest sends a holder to the back of the line.
func (f *fetch) rest(now time.Time, h *holder) { f.requeue(now, h, len(f.holders)) }

// shun follows a false chunk. The fault may be a relay's, so that is not for good.
func (f *fetch) shun(now time.Time, h *holder) {
	if slices.Contains(f.holders, h) {
		f.rest(now, h)
	}
	h.asked, h.silences, h.restUntil = nil, h.silences+1, now.Add(shunnedFor)
}

// passOver sends a silent holder back, but at first not far. It may only be slow to connect, while those behind it have
// let the result go or cannot be reached at all.
func (f *fetch) passOver(now time.Time, h *holder) {
	const mostDoublings = 16
	h.silences, h.mutes = h.silences+1, h.mutes+1
	f.requeue(now, h, holdersAtOnce<<min(h.silences, mostDoublings))
}

func (f *fetch) requeue(now time.Time, h *holder, place int) {
	h.asked, h.turnAt, h.restUntil = nil, time.Time{}, slices.MaxFunc([]time.Time{h.restUntil, now.Add(holderPatience / 4)}, time.Time.Compare)
	f.holders = slices.DeleteFunc(f.holders, func(other *holder) bool { return other == h })
	f.holders = slices.Insert(f.holders, min(place, len(f.holders)), h)
}

// fetching lists the outcome and the copies that wait for an answer with this step and name.
func (a *cache) fetching(step, name uint64) []*Outcome {
	all := []*Outcome{a.outcomes[step]}
	for _, c := range a.copies {
		all = append(all, &c.Outcome)
		if c.index != nil {
			all = append(all, &c.index.Outcome)
		}
	}
	return slices.DeleteFunc(all, func(o *Outcome) bool {
		return o == nil || o.fetch == nil || o.Receipt.Step != step || o.fetch.name != name
	})
}

func (a *cache) takeAnswer(now time.Time, o *Outcome, from uint64, f wire.Frame) {
	i := slices.IndexFunc(o.fetch.holders, func(h *holder) bool { return h.id == from })
	r, chunk := o.result, int(f.Chunk)
	if r == nil || r.whole() || a.takeHelp(now, o, from, f) || i < 0 {
		return
	}
	h := o.fetch.holders[i]
	if f.Kind == wire.Lack && f.Coding != 0 {
		a.takeReferral(now, o, h, f)
		return
	}
	h.lacks = f.Kind == wire.Lack
	if h.lacks {
		o.fetch.rest(now, h)
		a.ask(now, o)
		return
	}
	// A slow holder's chunks are welcome after it has lost the request, unless somebody has lied.
	if (o.fetch.wary && !h.asked.Has(chunk)) || chunk >= o.fetch.dealt || len(f.Payload) != r.layout.Size(chunk) {
		return
	}
	// A chunk that is neither new nor owed says nothing for its holder, which could otherwise keep its requests for ever.
	if o.fetch.gain(now, r, h, chunk, f.Payload) || h.asked.Has(chunk) {
		h.heardAt, h.given, h.mutes = now, h.given+1, 0
	}
	if r.have.Has(chunk) {
		h.asked.Remove(chunk)
	}
	if o.Result() == nil && h.asked.CountWithout(r.have)%o.fetch.batch == 0 {
		a.ask(now, o)
	}
}
