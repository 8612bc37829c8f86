package member

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A Copy is a vector from outside the member's own steps, such as a stage's state or a result from before it
// came. It is fetched and served as a committed result is, but stays until it is dropped.
type Copy struct {
	Outcome
	// IsReplayed marks a step's result, which is synced, and read again after a failed read. The others' files are Doubters.
	IsReplayed bool
	// IsPrivate keeps it from being served.
	IsPrivate bool
	// MostRate bounds its fetch, in bytes a second, unless it is 0.
	MostRate float64
	inflow   inflow
	index    *Copy // or nil
}

// AddCopy takes the file for the vector with this step and digest. It has the given chunks already.
func (m *Member) AddCopy(step uint64, digest vector.Digest, file File, layout vector.Layout, fingerprint vector.Fingerprint, have vector.Set) *Copy {
	c := newCopy(step, digest, file, layout, fingerprint, have)
	m.cache.copies = append(m.cache.copies, c)
	return c
}

func newCopy(step uint64, digest vector.Digest, file File, layout vector.Layout, fingerprint vector.Fingerprint, have vector.Set) *Copy {
	r := &Result{
		File: file, source: source{layout: layout, reader: file, fingerprint: fingerprint}, step: step,
		have: have, missing: layout.Chunks() - have.CountWithout(),
	}
	if r.whole() {
		r.digest = fingerprint.Digest()
	}
	return &Copy{Outcome: Outcome{Receipt: &pb.Receipt{Step: step, Digest: digest[:], Values: uint64(layout.Values)}, result: r}}
}

// DropCopy removes a copy, and its file unless Fetch has made that a step's result.
func (m *Member) DropCopy(c *Copy) {
	m.StopFetching(c)
	m.cache.copies = slices.DeleteFunc(m.cache.copies, func(other *Copy) bool { return other == c })
	if !slices.Contains(m.cache.results, c.result) {
		c.result.discard()
	}
}

// Fill writes an empty copy from another file of the same vector. It ends at a chunk that cannot be read or written.
func (c *Copy) Fill(from *Result) {
	var buffer []byte
	for chunk := range from.layout.Chunks() {
		data, ok := from.chunk(chunk, buffer[:0])
		if !ok || c.result.add(chunk, data) != nil {
			return
		}
		buffer = data
	}
}

// TakeRefusal reports, once, whether the copy's file did not take the last chunk that arrived. No other may ever come.
func (c *Copy) TakeRefusal() bool {
	wasRefused := c.result.isRefused
	c.result.isRefused = false
	return wasRefused
}

// EndSync is that of its Result, which may no longer be whole.
func (c *Copy) EndSync(ok bool) { c.result.EndSync(ok) }

// StopFetching takes back what was asked for a copy. A holder answers in order, so that would hold up the next fetch.
func (m *Member) StopFetching(c *Copy) {
	if c.index != nil {
		m.StopFetching(c.index)
	}
	if c.fetch == nil || c.Result() != nil {
		return
	}
	for _, h := range c.fetch.holders {
		if owed := h.asked.CountWithout(c.result.have); owed > 0 && m.cache.trickle.isClogged() && c.fetch.batch == 1 && h.silences == 0 {
			m.cache.trickle.leave(h, c.Receipt.Step, owed) // these few have most likely left it
		} else if owed > 0 || h.silences > 0 {
			m.want(h.id, wire.Frame{Kind: wire.Want, Step: c.Receipt.Step, Name: c.fetch.name, Payload: vector.Set{}.Append(nil)})
		}
	}
	c.fetch = nil
}

// HeldBytes is about how much of the copy is here.
func (c *Copy) HeldBytes() int64 {
	return c.result.layout.Offset(c.result.layout.Chunks() - c.result.missing)
}

// FetchCopy is Fetch for a copy, and before that for its index. The holders may change from call to call; the best come first.
func (m *Member) FetchCopy(now time.Time, c *Copy, holders []uint64) (asked []uint64, stalled time.Duration) {
	if c.Result() != nil {
		return nil, 0
	}
	if !c.adoptIndex() {
		return m.FetchCopy(now, c.index, holders)
	}
	if c.fetch == nil || now.After(c.fetch.wantedUntil) {
		c.fetch = m.newFetch(now, c.Receipt)
	}
	f := c.fetch
	f.wantedUntil, m.search.fetchedAt = now.Add(fetchLease), now
	f.holders = slices.DeleteFunc(f.holders, func(h *holder) bool { return !slices.Contains(holders, h.id) })
	f.add(slices.DeleteFunc(slices.Clone(holders), func(id uint64) bool { return id == m.id }))
	m.cache.prepare(&c.Outcome) // before it is timed, as it may have come out wrong
	if c.inflow.copy == nil {
		c.inflow = m.cache.inflow // each is timed on its own, as several may be under way, but begins as the last one went
	}
	f.ration(now, c.MostRate/float64(c.result.layout.UsualSize()))
	f.batch = c.inflow.batch(now, c, f.senders())
	m.cache.inflow.chunksPerS = c.inflow.chunksPerS
	m.cache.ask(now, &c.Outcome)
	return m.asked(f), now.Sub(f.gainedAt)
}

// Inflow is how many chunks a second the last copy that was fetched has had.
func (m *Member) Inflow() float64 { return m.cache.inflow.chunksPerS }

// An inflow is how fast copies have been arriving.
type inflow struct {
	copy       *Copy
	missing    int
	at         time.Time
	chunksPerS float64
}

// batch sizes a copy's requests so that less than a second's worth is on its way. What has left its holder
// comes even if the copy is given up, and on a slow link a fixed window would then block the next one for long.
func (in *inflow) batch(now time.Time, c *Copy, holders int) int {
	const aheadS, leastSample = 0.75, 100 * time.Millisecond
	elapsed := now.Sub(in.at)
	if in.copy == c && elapsed >= leastSample {
		in.chunksPerS = max(in.chunksPerS/2, float64(in.missing-c.result.missing)/elapsed.Seconds())
	}
	if in.copy != c || elapsed >= leastSample {
		in.copy, in.missing, in.at = c, c.result.missing, now
	}
	requests := max(1, holders) * requestsPerPeer / 2
	return min(max(1, int(in.chunksPerS*aheadS)/requests), batchChunks)
}

// Fingerprint is that of a whole result, with which its file can become another copy.
func (r *Result) Fingerprint() vector.Fingerprint { return r.fingerprint.Clone() }
