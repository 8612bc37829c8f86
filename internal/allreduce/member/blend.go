package member

import (
	"slices"

	"github.com/commonweal/swarmweave/internal/transport/wire"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// An owner computes each chunk twice, from parts that it reads anew. All members get the same bytes from it, so none of them could
// notice a bit that has flipped in its memory. A chunk that comes out otherwise goes nowhere, and the conflict retries the attempt.

// A blend is one chunk of a weighted mean: of a group's parts, or of the groups' means.
type blend struct {
	origin
	group    int // whose owner makes it
	tag      uint64
	weight   float64 // of a group's parts together
	terms    []term  // those with weight, in their order
	coder    quantize.Coding
	isCopy   bool // its only term is coded as it is to be
	measures bool // the terms' squares are wanted

	made         [2][]byte
	ok, isFinite bool
}

// A term is a seat's part, or a group's mean.
type term struct {
	key        Key
	coder      quantize.Coding
	weight     float64
	own        ownChunk  // if it is this peer's part
	data       [2][]byte // for each computation; only a job's are copies
	squares    float64
	hasChanged bool // its input could not be read as it was
}

func (t *term) isOwn() bool { return t.own.input != nil }

// compute makes the chunk twice. Unless read does, it needs no lock.
func (b *blend) compute(on *bench, read func(t *term, pass int) ([]byte, bool)) {
	for pass := range b.made {
		on.mean.Reset(b.began.Layout.Start(b.chunk), b.began.Layout.Length(b.chunk))
		b.made[pass] = b.made[pass][:0]
		for i := range b.terms {
			t := &b.terms[i]
			data, ok := read(t, pass)
			b.ok = ok && (b.isCopy || on.mean.Add(t.coder, data, t.weight))
			if !b.ok {
				return
			}
			if b.isCopy {
				b.made[pass] = append(b.made[pass], data...)
			} else if b.measures && pass == 0 {
				t.squares = on.mean.LastSquares(t.coder.Exact)
			}
		}
		if len(b.terms) > 0 && !b.isCopy {
			b.made[pass] = on.mean.Append(b.made[pass], b.coder)
		}
	}
	b.ok, b.isFinite = true, b.isCopy || on.mean.IsFinite()
}

// computeNow reads the terms where they are.
func (s *step) computeNow(b *blend) {
	s.scratch = slices.Grow(s.scratch[:0], s.Layout.Length(b.chunk)*vector.ValueBytes)
	b.compute(&s.bench, func(t *term, _ int) ([]byte, bool) {
		if t.isOwn() {
			return s.ownPart(b.chunk, s.scratch)
		}
		return s.stored(t.key)
	})
}

// gather copies the terms for a job, once for each computation, and reports whether they were all there.
func (b *blend) gather(j *Job) bool {
	for pass := range b.made {
		b.made[pass] = j.room(b.began.Layout.In(b.coder.Bits).Size(b.chunk))
		for i := range b.terms {
			t := &b.terms[i]
			t.data[pass] = j.room(b.began.Layout.In(t.coder.Bits).Size(b.chunk))
			if t.isOwn() {
				continue
			}
			data, ok := b.s.stored(t.key)
			if !ok {
				return false
			}
			t.data[pass] = append(t.data[pass], data...)
		}
	}
	return true
}

func (b *blend) run(j *Job) {
	b.compute(&j.bench, func(t *term, pass int) (_ []byte, ok bool) {
		if ok = true; t.isOwn() {
			t.data[pass], ok = t.own.code(&j.bench, t.data[pass])
			t.hasChanged = !ok
		}
		return t.data[pass], ok
	})
}

// stored reads a part or a mean. If the part store has lost it, it is made or sent again.
func (s *step) stored(key Key) ([]byte, bool) {
	if key.Source < 0 {
		return s.groupMean(-1-key.Source, key.Chunk)
	}
	part, ok := s.store.Get(key)
	if !ok {
		s.parts[key.Source].chunks.Remove(key.Chunk)
		s.tell(key.Source, wire.Lost)
	}
	return part, ok
}

// A reduction is a job's blend of parts.
type reduction struct{ blend }

func (r *reduction) end() {
	s, t := r.s, task{r.group, r.chunk}
	delete(s.busy, t)
	if !r.stands() || !r.hasTag() {
		s.tasks = append(s.tasks, t)
		return
	}
	for _, term := range r.terms {
		if term.isOwn() && (r.ok || term.hasChanged) {
			s.noteCoded(term.own, term.data[0], r.ok)
		}
	}
	if !s.finished().Has(r.chunk) && !s.means[r.group].chunks.Has(r.chunk) && s.keepReduced(&r.blend) {
		s.reduced, s.member.stirred = append(s.reduced, t), true
	}
}

// hasTag reports whether the group's hand-ins are still those of the parts.
func (r *reduction) hasTag() bool {
	tag, _ := r.s.tagOf(r.group)
	return tag == r.tag
}

// A combination is a job's blend of means, and so a chunk of the result.
type combination struct {
	blend
	unpacking unpacking
}

func (c *combination) run(j *Job) {
	c.blend.run(j)
	if c.ok {
		c.unpacking.run(j, c.made[0])
	}
}

func (c *combination) end() {
	s, t := c.s, task{c.group, c.chunk}
	delete(s.busy, t)
	switch {
	case !c.stands():
		s.tasks = append(s.tasks, t)
	case c.ok:
		s.finish(c.chunk, c.tag, c.made[0], c.made[1], &c.unpacking)
	}
}

// takeTask adds the next step of the first task to a job, if it has one.
func (s *step) takeTask(j *Job) {
	t, isDue := s.nextTask()
	if !isDue || s.busy[t] {
		return
	}
	var p piece
	var b *blend
	if r, c := new(reduction), new(combination); s.planReduction(&r.blend, t) {
		p, b = r, &r.blend
	} else if s.planCombination(&c.blend, t) {
		p, b, c.unpacking = c, &c.blend, s.planUnpacking(t.chunk)
	}
	if p != nil && b.gather(j) {
		s.busy[t] = true
		j.add(p, 2*len(b.terms))
	}
}
