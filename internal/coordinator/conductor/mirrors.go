package conductor

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/commit"
	"github.com/commonweal/swarmweave/internal/allreduce/slicing"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A contribution is safe when it is on two machines. While its sender lives, a part is. But an owner's own parts never
// leave it, and those of the dead are with their owners alone. So where links have room, chunks have a mirror: a second
// owner that gets copies of their parts, and takes them over if the first one fails.

const (
	// An owner has room for mirrors if its own bytes take no more than this part of the round.
	mostMirroredLoad = 0.7
	// A slice has several mirrors, so that no heir has to serve all of it: one for each such share of the vector.
	mostMirrors, mirroredShare = 6, 0.04
	// What an heir would have to carry may take this many times the round.
	mostInheritedLoad = 1.25
)

// mirrorOf is nil if a piece has no mirror that could take it over.
func (s *stage) mirrorOf(piece allreduce.Piece) *seat {
	if piece.Mirror == allreduce.NoMirror || piece.Mirror == piece.Owner || !s.mayOwn(s.seats[piece.Mirror]) {
		return nil
	}
	return s.seats[piece.Mirror]
}

// hasLostMirror reports whether some mirror can be one no longer.
func (s *stage) hasLostMirror() bool {
	return slices.ContainsFunc(s.mirrors, func(m allreduce.Slice) bool { return !s.mayOwn(s.seats[m.Owner]) })
}

// A mirroring is the naming of mirrors, as it goes on. Loads are in chunks that a seat's links must carry.
type mirroring struct {
	*stage
	solution slicing.Solution
	members  []int        // by group
	owned    []int        // by seat: its load as an owner
	copied   []int        // by seat: its load as a mirror
	legacy   map[ends]int // from an owner to an heir: the load that would pass
	named    []allreduce.Slice
}

// nameMirrors keeps the mirrors that are still good, and finds the other chunks one. An owner without room gets mirrors
// only once the round has been retried. Its own parts are all that it then copies, so that the next death need not be another retry.
func (s *stage) nameMirrors(cut, kept []allreduce.Slice, solution slicing.Solution) []allreduce.Slice {
	m := mirroring{
		stage: s, solution: solution, members: make([]int, s.groups),
		owned: make([]int, len(s.seats)), copied: make([]int, len(s.seats)), legacy: map[ends]int{},
	}
	for _, seat := range s.seats {
		if seat.isMember() {
			m.members[seat.group]++
		}
	}
	pieces := allreduce.Overlay(cut, kept)
	for _, piece := range pieces {
		if m.owned[piece.Owner] += m.load(piece.Slice); s.mirrorOf(piece) != nil {
			m.name(piece.Slice, piece.Mirror)
		}
	}
	retried := s.started() && (s.round.Attempt() > 1 || s.round.IsRetrying())
	for _, piece := range pieces {
		count := 1 + int(float64(piece.Chunks())/float64(s.layout.Chunks())/mirroredShare)
		switch hasRoom := m.takes(piece.Owner, 0) <= mostMirroredLoad*solution.Seconds; {
		case s.mirrorOf(piece) != nil || (!hasRoom && !retried):
			continue
		case !hasRoom:
			count = 1 + mostMirrors*m.load(piece.Slice)/m.owned[piece.Owner]
		}
		count = min(count, mostMirrors, piece.Chunks())
		for i := range count {
			part := piece.Slice
			part.From, part.To = piece.From+piece.Chunks()*i/count, piece.From+piece.Chunks()*(i+1)/count
			if mirror := m.choose(part); mirror != allreduce.NoMirror {
				m.name(part, mirror)
			}
		}
	}
	slices.SortFunc(m.named, func(a, b allreduce.Slice) int { return cmp.Or(a.Group-b.Group, a.From-b.From) })
	return joined(m.named)
}

func (m *mirroring) load(slice allreduce.Slice) int { return m.members[slice.Group] * slice.Chunks() }

// takes is how long a seat needs for its vector, its slices and some more load.
func (m *mirroring) takes(seat, more int) float64 {
	return m.bytes(m.layout.Chunks()+m.owned[seat]+more) / min(m.seats[seat].up.Sure(), m.seats[seat].down.Sure())
}

func (m *mirroring) name(slice allreduce.Slice, mirror int) {
	m.copied[mirror] += m.load(slice)
	m.legacy[ends{slice.Owner, mirror}] += m.load(slice)
	slice.Owner = mirror
	m.named = append(m.named, slice)
}

// choose picks the owner that could serve a slice soonest, if possible at another site.
func (m *mirroring) choose(slice allreduce.Slice) (mirror int) {
	const sameSite = 1.25
	mirror, best := allreduce.NoMirror, boundless
	for i, share := range m.solution.Shares[slice.Group] {
		inherited := m.load(slice) + m.legacy[ends{slice.Owner, i}]
		if share == 0 || i == slice.Owner || !m.mayOwn(m.seats[i]) || m.takes(i, inherited) > mostInheritedLoad*m.solution.Seconds {
			continue
		}
		cost := m.takes(i, inherited+m.copied[i]/2)
		if m.seats[i].site == m.seats[slice.Owner].site {
			cost *= sameSite
		}
		if cost < best {
			mirror, best = i, cost
		}
	}
	return mirror
}

// inherit passes the chunks of the owners that cannot keep them to their mirrors.
func (s *stage) inherit(keeps func(group int, owner *seat) float64) (next []allreduce.Slice) {
	for _, piece := range allreduce.Overlay(s.slices, s.mirrors) {
		if heir := s.mirrorOf(piece); heir != nil && keeps(piece.Group, s.seats[piece.Owner]) == 0 && keeps(piece.Group, heir) > 0 {
			piece.Owner, heir.inherits = heir.index, true
		}
		next = append(next, piece.Slice)
	}
	return next
}

// mirroredSeats are those whose parts owners copy: the ones that could not send them again, or only by holding the round up.
func (s *stage) mirroredSeats(now time.Time) []byte {
	if len(s.mirrors) == 0 {
		return nil
	}
	const slowPart = 0.6
	var seats vector.Set
	for _, seat := range s.seats {
		slow := float64(s.layout.Bytes())/seat.up.Sure() > slowPart*s.seconds && (seat.measured || seat.up.Found())
		if seat.mirrored = s.started() && (seat.mirrored || slow || seat.gone != nil || seat.IsUnheard(now)); seat.mirrored && seat.isMember() {
			seats.Add(seat.index)
		}
	}
	return seats.Append(nil)
}

// A churn is a stage's recent deaths, and the time in rounds over which they were seen. Both count for less as they age.
type churn struct {
	deaths, seconds float64
}

func (c *churn) pass(elapsed time.Duration) {
	const memory = 2 * time.Minute
	kept := math.Exp(-elapsed.Seconds() / memory.Seconds())
	c.deaths, c.seconds = c.deaths*kept, c.seconds*kept+elapsed.Seconds()
}

// within is how many deaths to expect in some time. A stage is taken to have begun with a calm spell.
func (c *churn) within(span time.Duration) float64 {
	const calm = 20 * time.Second
	return c.deaths * span.Seconds() / (c.seconds + calm.Seconds())
}

// mirrorsAll reports whether everybody's parts are worth copying. Otherwise a member's are copied only once it is missed,
// which is too late if an owner dies within a repair of it.
func (s *stage) mirrorsAll() bool {
	const repair, likely = 2 * (commit.SilentAfter + commit.RoundTrips), 0.6 // deaths within a repair
	s.mirroredAll = s.mirroredAll || (s.started() && s.churn.within(repair) > likely)
	return s.mirroredAll
}
