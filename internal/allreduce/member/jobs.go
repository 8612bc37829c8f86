package member

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// To code a large vector takes seconds of a core, and no chunk depends on another. So a member can hand that arithmetic out in
// jobs, which run side by side without its lock. A job has copies of all that may change, and the member takes what it has made
// only if it would still make the same: journal/641-coding-on-all-cores.md.

// A job has about so many chunks to code or decode, which take half a millisecond.
const jobChunks = 16

// A Job is reused by the one core that runs it.
type Job struct {
	pieces []piece
	chunks int
	bench
	rooms [][]byte
	used  int
}

// A piece is one chunk's arithmetic. Only its run is without the lock.
type piece interface {
	run(*Job)
	end()
}

// A bench is the memory for that.
type bench struct {
	mean   quantize.Mean
	plain  []byte
	values []float32
}

// room is empty, and good until the job ends.
func (j *Job) room(sizeBytes int) []byte {
	if j.used == len(j.rooms) {
		j.rooms = append(j.rooms, nil)
	}
	j.rooms[j.used] = slices.Grow(j.rooms[j.used], sizeBytes)
	j.used++
	return j.rooms[j.used-1]
}

func (j *Job) add(p piece, chunks int) { j.pieces, j.chunks = append(j.pieces, p), j.chunks+chunks }

func (j *Job) isFull() bool { return j.chunks >= jobChunks }

// A Delegation says which coded steps are worth jobs: those with so many chunks, on a link of so many bytes a second.
type Delegation struct {
	LeastChunks int
	LeastRate   float32
}

// Delegate holds from the member's next step on. Its caller must then run the jobs.
func (m *Member) Delegate(d Delegation) { m.delegation = &d }

// delegatesIn takes a link that is not known yet to be fast.
func (m *Member) delegatesIn(s *allreduce.Schedule) bool {
	d, link := m.host.delegation, m.host.pace.GetEstimate()
	return d != nil && s.Layout.Bits != 0 && s.Layout.Chunks() >= d.LeastChunks && (link == nil || max(link.Up, link.Down) >= d.LeastRate)
}

// HasJob reports whether Take may have something.
func (m *Member) HasJob() bool {
	s := m.open()
	hasOwn := s != nil && s.delegates && (len(s.arrivals)+len(s.reduced)+len(s.tasks) > 0 || s.mayCodeMore)
	return hasOwn || slices.ContainsFunc(m.guests, (*guest).HasJob)
}

// Take fills a job that is empty, and reports whether there was anything to do. Run it, and then End it.
func (m *Member) Take(j *Job) bool {
	if s := m.open(); s != nil && s.delegates {
		s.takeArrivals(j)
		s.takeOwnParts(j)
		for len(s.reduced)+len(s.tasks) > 0 && !j.isFull() {
			s.takeTask(j)
		}
	}
	for _, g := range m.guests {
		g.Take(j)
	}
	return len(j.pieces) > 0
}

// Run needs no lock.
func (j *Job) Run() {
	for _, p := range j.pieces {
		p.run(j)
	}
}

// End gives the member what the job has made, and empties it.
func (j *Job) End() {
	for _, p := range j.pieces {
		p.end()
	}
	clear(j.pieces)
	j.pieces, j.chunks, j.used = j.pieces[:0], 0, 0
}

// An origin is the schedule under which the work on a chunk began.
type origin struct {
	s     *step
	began *allreduce.Schedule
	chunk int
}

func (s *step) originOf(chunk int) origin { return origin{s, s.Schedule, chunk} }

// stands reports whether the chunk's sums are still those of that schedule.
func (o origin) stands() bool {
	return !o.s.over && o.began.SameAttempt(o.s.Schedule) && o.began.CodingsOf(o.chunk) == o.s.CodingsOf(o.chunk)
}
