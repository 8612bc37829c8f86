package member

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
)

const (
	// A fetcher has no more than this many requests with one holder.
	requestsPerPeer = 8
	// A relay brings those of several.
	mostRequests = 4 * requestsPerPeer
	// One that has asked for nothing in this long is gone, or will ask again.
	requestLease = 30 * time.Second
)

// A request is the chunks of a result that a fetcher has asked for, and not yet been sent.
type request struct {
	result   *Result
	name     uint64
	mayRefer bool
	back     wire.Routing // how the answer finds a fetcher behind a relay
	chunks   []int
	madeAt   time.Time
}

func (a *cache) takeRequest(now time.Time, from uint64, f wire.Frame) {
	back := wire.Routing{From: f.To, To: f.From}
	named := func(r *Result) bool { return r != nil && r.step == f.Step && r.whole() && r.digest.Short() == f.Name }
	result := a.member.Holding() // the receipt may reach the fetcher first
	if kept := a.find(named); kept != nil {
		result = kept
	}
	set, _, _ := vector.ParseSet(f.Payload)
	if !named(result) {
		result = a.findIndexed(f.Step, f.Name, int(f.Chunk), set)
		for _, o := range a.fetching(f.Step, f.Name) {
			if f.Coding == isReferred && !o.fetch.wary {
				result = cmp.Or(result, o.result)
			}
		}
	}
	if result == nil {
		if !a.member.reading {
			a.member.post(from, wire.Frame{Kind: wire.Lack, Step: f.Step, Name: f.Name, Routing: back})
		}
		return
	}
	result.AskedAt = now
	r := &request{result: result, name: f.Name, mayRefer: f.Coding == 0, back: back, madeAt: now}
	isAlike := func(earlier *request) bool { return earlier.result == result && earlier.back == back }
	if set.CountWithout() == 0 { // the fetcher has given up
		a.wanted[from] = slices.DeleteFunc(a.wanted[from], isAlike)
		if len(a.wanted[from]) == 0 {
			delete(a.wanted, from)
		}
		return
	}
	for i := range batchChunks {
		// One that is kept waiting asks again. To answer it twice would keep its other requests waiting in turn.
		chunk := int(f.Chunk) + i
		isDue := func(earlier *request) bool { return isAlike(earlier) && slices.Contains(earlier.chunks, chunk) }
		if set.Has(i) && !slices.ContainsFunc(a.wanted[from], isDue) {
			r.chunks = append(r.chunks, chunk)
		}
	}
	if len(r.chunks) == 0 {
		return
	}
	a.member.stirred = true
	requests := append(a.wanted[from], r)
	a.wanted[from] = requests[max(0, len(requests)-mostRequests):]
}

// Fetchers lists the peers that wait for kept chunks.
func (m *Member) Fetchers() []uint64 {
	if len(m.cache.wanted)+len(m.relayed) == 0 {
		return nil
	}
	ids := slices.AppendSeq(slices.Collect(maps.Keys(m.cache.wanted)), maps.Keys(m.relayed))
	slices.Sort(ids)
	return slices.Compact(ids)
}

// NextKept returns the next chunk that a peer has asked for. Its payload is appended to buffer.
func (m *Member) NextKept(to uint64, buffer []byte) (wire.Frame, bool) {
	if f, ok := m.nextRelayed(to); ok {
		return f, true
	}
	a := &m.cache
	for ; len(a.wanted[to]) > 0; a.wanted[to] = a.wanted[to][1:] {
		for r := a.wanted[to][0]; len(r.chunks) > 0; {
			if referral, ok := a.sharing.refer(r, to); ok {
				return referral, true
			}
			chunk := r.chunks[0]
			r.chunks = r.chunks[1:]
			if data, ok := r.result.chunk(chunk, buffer); ok {
				a.sharing.noteGiven(r, chunk, to)
				return wire.Frame{
					Kind: wire.Kept, Step: r.result.step, Chunk: uint32(chunk), Name: r.name,
					Routing: r.back, Payload: data, Checksum: r.result.fingerprint.Checksum(chunk),
				}, true
			}
		}
	}
	delete(a.wanted, to)
	return wire.Frame{}, false
}
