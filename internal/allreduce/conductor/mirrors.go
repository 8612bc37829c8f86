package conductor

import (
	"cmp"
	"os"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/slicing"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A contribution is safe when it is on two machines. While its sender lives, a part is. But an owner's own parts never
// leave it, and those of the dead are with their owners alone. So where links have room, chunks have a mirror: a second
// owner that gets copies of their parts, and takes them over if the first one fails.

const (
	// An owner has mirrors only if its own bytes take no more than this part of the round.
	mostMirroredLoad = 0.7
	// A large slice has several mirrors, so that no heir has to serve all of it.
	mostMirrors, mirroredShare = 6, 0.04
)

var mirrorPolicy = os.Getenv("SW_MIRROR")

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

// nameMirrors keeps the mirrors that are still good, and gives the other chunks the owner that could serve them soonest,
// if possible at another site.
func (s *stage) nameMirrors(cut, kept []allreduce.Slice, solution slicing.Solution) (mirrors []allreduce.Slice) {
	members := make([]int, s.groups)
	for _, seat := range s.seats {
		if seat.isMember() {
			members[seat.group]++
		}
	}
	// Loads are in chunks that a seat's links must carry each way.
	load, pieces := make([]int, len(s.seats)), allreduce.Overlay(cut, kept)
	takes := func(seat *seat, more int) float64 {
		return s.bytes(s.layout.Chunks()+load[seat.index]+more) / min(seat.up.Sure(), seat.down.Sure())
	}
	copies, legacy := make([]int, len(s.seats)), map[ends]int{}
	name := func(owner int, mirror allreduce.Slice) {
		copies[mirror.Owner] += members[mirror.Group] * mirror.Chunks()
		legacy[ends{owner, mirror.Owner}] += members[mirror.Group] * mirror.Chunks()
		mirrors = append(mirrors, mirror)
	}
	for _, piece := range pieces {
		if load[piece.Owner] += members[piece.Group] * piece.Chunks(); s.mirrorOf(piece) != nil {
			name(piece.Owner, allreduce.Slice{Group: piece.Group, Owner: piece.Mirror, From: piece.From, To: piece.To})
		}
	}
	choose := func(slice allreduce.Slice) (mirror int) {
		const sameSite = 2
		mirror, best, more := allreduce.NoMirror, boundless, members[slice.Group]*slice.Chunks()
		for i, share := range solution.Shares[slice.Group] {
			cost := takes(s.seats[i], more+copies[i])
			if share == 0 || i == slice.Owner || !s.mayOwn(s.seats[i]) || takes(s.seats[i], more+legacy[ends{slice.Owner, i}]) > solution.Seconds {
				continue
			}
			if s.seats[i].site == s.seats[slice.Owner].site {
				cost *= sameSite
			}
			if cost < best {
				mirror, best = i, cost
			}
		}
		return mirror
	}
	for _, piece := range pieces {
		if s.mirrorOf(piece) != nil {
			continue
		}
		count := min(mostMirrors, piece.Chunks(), 1+int(float64(piece.Chunks())/float64(s.layout.Chunks())/mirroredShare))
		for i := 0; i < count && takes(s.seats[piece.Owner], 0) <= mostMirroredLoad*solution.Seconds; i++ {
			part := piece.Slice
			part.From, part.To = piece.From+piece.Chunks()*i/count, piece.From+piece.Chunks()*(i+1)/count
			if part.Owner = choose(part); part.Owner != allreduce.NoMirror {
				name(piece.Owner, part)
			}
		}
	}
	slices.SortFunc(mirrors, func(a, b allreduce.Slice) int { return cmp.Or(a.Group-b.Group, a.From-b.From) })
	return mirrors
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
		slow := float64(s.layout.Bytes())/seat.up.Sure() > slowPart*s.seconds && seat.measured
		switch mirrorPolicy {
		case "none":
			slow = false
		case "all":
			slow = true
		}
		if seat.mirrored = s.started() && (seat.mirrored || slow || seat.gone != nil || seat.IsUnheard(now)); seat.mirrored && seat.isMember() {
			seats.Add(seat.index)
		}
	}
	return seats.Append(nil)
}
