package member

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/vector"
)

// A Rereading tries the chunks again that a result has lost. A read may fail only for a moment, and nobody else may have them.
type Rereading struct {
	result *Result
	source source
	have   vector.Set
	found  []int
}

// spoilt lists the kept results that have lost chunks, with the copies that are replayed.
func (m *Member) spoilt() (all []*Result) {
	for _, r := range m.cache.results {
		if r.isSpoilt() {
			all = append(all, r)
		}
	}
	for _, c := range m.cache.copies {
		if c.IsReplayed && c.result.isSpoilt() {
			all = append(all, c.result)
		}
	}
	return all
}

// HasSpoilt reports whether a kept result has lost chunks.
func (m *Member) HasSpoilt() bool { return len(m.spoilt()) > 0 }

// Rereadings returns one for each kept result that is spoilt. Run it, and then End it.
func (m *Member) Rereadings() (all []*Rereading) {
	for _, r := range m.spoilt() {
		all = append(all, &Rereading{result: r, source: r.Reading().source, have: slices.Clone(r.have)})
	}
	return all
}

// Run needs no lock. It gives up soon on a disk that still fails.
func (again *Rereading) Run() {
	const mostFailures = 16
	buffer := make([]byte, 0, again.source.layout.Size(0))
	for chunk, failures := 0, 0; chunk < again.source.layout.Chunks() && failures < mostFailures; chunk++ {
		if again.have.Has(chunk) {
			continue
		}
		if _, ok := again.source.read(chunk, buffer); ok {
			again.found = append(again.found, chunk)
		} else {
			failures++
		}
	}
}

// End gives the result the chunks back that were found sound.
func (again *Rereading) End() {
	r := again.result
	for _, chunk := range again.found {
		if r.isSpoilt() && !r.have.Has(chunk) {
			r.have.Add(chunk)
			r.missing--
			if r.whole() {
				r.digest = r.fingerprint.Digest()
			}
		}
	}
}

// Copies lists those that are whole.
func (m *Member) Copies() (whole []*Result) {
	for _, c := range m.cache.copies {
		if r := c.Result(); r != nil {
			whole = append(whole, r)
		}
	}
	return whole
}
