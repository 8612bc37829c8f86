package member

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/wire"
)

const (
	// Every peer keeps the last few results.
	recentSteps = 2
	// A keeper keeps those that it put on disk for longer, so that a peer which was away can catch up.
	keptSteps       = 64
	keptBudgetBytes = 2 << 30
	// A fetcher has no more than this many requests with one holder.
	requestsPerPeer = 8
	// One that has asked for nothing in this long is gone, or will ask again.
	requestLease = 30 * time.Second
)

// An archive is the results of past attempts and steps: the ones held, served and fetched.
type archive struct {
	member   *Member
	results  []*Result
	outcomes map[uint64]*Outcome
	wanted   map[uint64][]*request // by the peer that asked

	copies      []*Copy
	inflow      inflow
	keepAfter   uint64
	budgetBytes int64    // for the results that are kept for others
	followed    []uint64 // the last few steps that the member was in
}

// An Outcome is a decided step.
type Outcome struct {
	Receipt *pb.Receipt
	result  *Result
	fetch   *fetch
}

// Result is the committed average, or nil while it is not here.
func (o *Outcome) Result() *Result {
	if r := o.result; r != nil && r.matches(o.Receipt) {
		return r
	}
	return nil
}

func (r *Result) matches(receipt *pb.Receipt) bool {
	return r.whole() && bytes.Equal(r.digest[:], receipt.Digest)
}

type request struct {
	result *Result
	chunks []int
	madeAt time.Time
}

// shelve takes a result that no attempt works on any more. A whole one may have been reported, and so
// may be committed yet; a partial one is worth keeping only if its attempt was the step's last.
func (a *archive) shelve(r *Result, last bool) {
	switch {
	case r == nil:
	case r.whole() || last:
		a.results = append(a.results, r)
	default:
		r.File.Remove()
	}
}

// Restore adds a result from an earlier life. Nothing vouches for it but its digest.
func (m *Member) Restore(step uint64, file File, layout vector.Layout, fingerprint vector.Fingerprint) {
	r := &Result{File: file, OnDisk: true, source: source{layout, file, fingerprint}, step: step, digest: fingerprint.Digest()}
	for chunk := range layout.Chunks() {
		r.have.Add(chunk)
	}
	m.archive.results = append(m.archive.results, r)
	if o := m.archive.outcomes[step]; o != nil && o.Result() == nil && r.matches(o.Receipt) {
		o.result = r
	}
}

// Decide tells the member a step's stored receipt.
func (m *Member) Decide(receipt *pb.Receipt) {
	a := &m.archive
	if a.outcomes[receipt.Step] != nil {
		return
	}
	if s := m.open(); s != nil && s.Step == receipt.Step {
		s.end()
	}
	outcome := &Outcome{Receipt: receipt}
	a.outcomes[receipt.Step] = outcome
	m.settleFeedback()
	for _, r := range a.results {
		if r.step == receipt.Step && (r.matches(receipt) || (outcome.result == nil && !r.whole() && r.tag == receipt.Tag)) {
			outcome.result = r
		}
	}
	// Of two good copies, nothing says which was synced in an earlier life, so both stay.
	a.remove(func(r *Result) bool { return r.step == receipt.Step && r != outcome.result && !r.matches(receipt) })
}

// Outcome returns what the member knows of a decided step, or nil.
func (m *Member) Outcome(step uint64) *Outcome { return m.archive.outcomes[step] }

// KeepWithin has the member keep fewer old results for others, if they would take more than this.
func (m *Member) KeepWithin(budgetBytes int64) {
	m.archive.budgetBytes = min(budgetBytes, keptBudgetBytes)
}

// prune bounds the archive. A result that is being fetched, or was lately, stays. So do those of the member's
// own last steps: after a move to a stage that is ahead they look old, but its trainer has yet to read them.
func (a *archive) prune() {
	now := a.member.step.Step
	if !slices.Contains(a.followed, now) {
		a.followed = append(a.followed[max(0, len(a.followed)-recentSteps):], now)
	}
	keep := func(step uint64, steps int64) bool {
		o := a.outcomes[step]
		return step+uint64(steps) >= now || step > a.keepAfter || slices.Contains(a.followed, step) ||
			(o != nil && o.fetch != nil && o.fetch.wantedInStep+recentSteps >= now)
	}
	a.remove(func(r *Result) bool {
		if r.OnDisk {
			return !keep(r.step, max(recentSteps, min(keptSteps, a.budgetBytes/r.layout.Bytes())))
		}
		return !keep(r.step, recentSteps)
	})
	maps.DeleteFunc(a.outcomes, func(step uint64, o *Outcome) bool { return o.result == nil && !keep(step, recentSteps) })
}

func (a *archive) remove(doomed func(*Result) bool) {
	a.results = slices.DeleteFunc(a.results, func(r *Result) bool {
		if !doomed(r) {
			return false
		}
		if o := a.outcomes[r.step]; o != nil && o.result == r {
			o.result = nil
		}
		if !slices.ContainsFunc(a.copies, func(c *Copy) bool { return c.result == r }) {
			r.discard()
		}
		return true
	})
}

func (a *archive) receive(now time.Time, from uint64, f wire.Frame) {
	if vector.Checksum(f.Payload) != f.Checksum {
		return
	}
	if f.Kind == wire.Want {
		a.takeRequest(now, from, f)
		return
	}
	for _, o := range a.fetching(f.Step, f.Name) {
		a.takeAnswer(now, o, from, f)
	}
}

func (a *archive) takeRequest(now time.Time, from uint64, f wire.Frame) {
	named := func(r *Result) bool { return r != nil && r.step == f.Step && r.whole() && r.digest.Short() == f.Name }
	result := a.member.Holding() // the receipt may reach the fetcher first
	if kept := a.find(named); kept != nil {
		result = kept
	}
	if !named(result) {
		a.member.post(from, wire.Frame{Kind: wire.Lack, Step: f.Step, Name: f.Name})
		return
	}
	set, _, _ := vector.ParseSet(f.Payload)
	r := &request{result: result, madeAt: now}
	for i := range batchChunks {
		if set.Has(i) {
			r.chunks = append(r.chunks, int(f.Chunk)+i)
		}
	}
	a.member.stirred = true
	requests := append(a.wanted[from], r)
	a.wanted[from] = requests[max(0, len(requests)-requestsPerPeer):]
}

// Fetchers lists the peers that wait for kept chunks.
func (m *Member) Fetchers() []uint64 {
	if len(m.archive.wanted) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(m.archive.wanted))
}

// NextKept returns the next chunk that a peer has asked for. Its payload is appended to buffer.
func (m *Member) NextKept(to uint64, buffer []byte) (wire.Frame, bool) {
	a := &m.archive
	for ; len(a.wanted[to]) > 0; a.wanted[to] = a.wanted[to][1:] {
		for r := a.wanted[to][0]; len(r.chunks) > 0; {
			chunk := r.chunks[0]
			r.chunks = r.chunks[1:]
			if data, ok := r.result.chunk(chunk, buffer); ok {
				return wire.Frame{
					Kind: wire.Kept, Step: r.result.step, Chunk: uint32(chunk), Name: r.result.digest.Short(),
					Payload: data, Checksum: r.result.fingerprint.Checksum(chunk),
				}, true
			}
		}
	}
	delete(a.wanted, to)
	return wire.Frame{}, false
}
