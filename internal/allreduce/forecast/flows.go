package forecast

import (
	"math/bits"
	"slices"

	"github.com/commonweal/swarmweave/internal/allreduce"
)

// An Amount is the bytes of one kind that a flow carries in all, and those that have yet to arrive.
type Amount struct{ All, Left float64 }

func (a *Amount) add(bytes, left float64) { a.All, a.Left = a.All+bytes, a.Left+bytes*left }

// LeftBeside is what must yet travel of some results, if a share of them has drafts, each of which spares a share of its bytes.
// Results come in the same order in every attempt, so the drafts are of the first.
func (a Amount) LeftBeside(drafted, spared float64) float64 {
	return a.Left - spared*max(0, a.Left-(1-drafted)*a.All)
}

// A Flow is what one peer owes another. Replies are results for a member, and means for an owner in another group.
type Flow struct {
	Path
	Parts, Replies Amount
	// Means is how many bytes of all the replies are such.
	Means float64
}

// A table finds flows by their ends. A map would do, but would take most of a leader's time.
type table struct {
	flows  []Flow
	places []int32 // in flows, from 1; by hash, and at most half full
}

func newTable(flows []Flow) *table {
	t := &table{flows: flows}
	t.index()
	return t
}

func (t *table) index() {
	t.places = make([]int32, 2<<bits.Len(uint(cap(t.flows))))
	for i := range t.flows {
		*t.place(t.flows[i].Path) = int32(i + 1)
	}
}

func (t *table) place(path Path) *int32 {
	const goldenRatio = 0x9e3779b97f4a7c15 // of 1<<64
	for i := uint64(path.From<<20+path.To) * goldenRatio >> 32; ; i++ {
		if place := &t.places[i&uint64(len(t.places)-1)]; *place == 0 || t.flows[*place-1].Path == path {
			return place
		}
	}
}

// between returns a flow, which it adds if need be. The pointer is good until the next call.
func (t *table) between(from, to int) *Flow {
	if 2*len(t.flows) >= len(t.places) {
		t.index()
	}
	place := t.place(Path{from, to})
	if *place == 0 {
		t.flows = append(t.flows, Flow{Path: Path{from, to}})
		*place = int32(len(t.flows))
	}
	return &t.flows[*place-1]
}

// left is the share of a flow's parts and of its replies that has yet to arrive. Of one that never was, that is all.
func (t *table) left(from, to int) (parts, replies float64) {
	share := func(a Amount) float64 {
		if a.All == 0 {
			return 1
		}
		return a.Left / a.All
	}
	if place := *t.place(Path{from, to}); place > 0 {
		return share(t.flows[place-1].Parts), share(t.flows[place-1].Replies)
	}
	return 1, 1
}

// A routing is the working out of one layout's flows from the progress under another.
type routing struct {
	*Round
	groups   [][]int
	was, now *table
}

// Route lists the flows that a layout calls for, and how much of each would be left if the peers changed to it now.
func (r Round) Route(layout Layout) []Flow {
	t := routing{Round: &r, groups: r.Groups(), was: newTable(r.Flows), now: newTable(make([]Flow, 0, len(r.Flows)))}
	for _, piece := range layout {
		if piece.Group >= len(t.groups) || len(t.groups[piece.Group]) == 0 {
			continue
		}
		fresh := piece
		for was := range r.Layout.within(piece.Slice) {
			piece.From, piece.To, fresh.From = was.From, was.To, was.To
			t.route(layout, piece, was)
		}
		if fresh.Chunks() > 0 {
			t.route(layout, fresh, allreduce.Piece{Slice: allreduce.Slice{Owner: Nobody}, Mirror: Nobody})
		}
	}
	return t.now.flows
}

// route adds the flows of one piece, given the piece that its chunks were.
func (t *routing) route(layout Layout, piece, was allreduce.Piece) {
	owner, result := piece.Owner, t.resultBytes(piece.Slice)
	for _, m := range t.groups[piece.Group] {
		peer := &t.Peers[m]
		if peer.Receives && m != owner {
			t.now.between(owner, m).Replies.add(result, t.repliesLeft(was.Owner, m))
		}
		switch part := t.PartBytes(m) * float64(piece.Chunks()); {
		case !peer.Sends:
		case m != owner:
			t.now.between(m, owner).Parts.add(part, t.partsLeft(m, owner, was))
		case piece.Mirror != Nobody: // or its own parts would never leave it
			t.now.between(m, piece.Mirror).Parts.add(part, t.partsLeft(m, piece.Mirror, was))
		}
	}
	for group, members := range t.groups {
		if group == piece.Group || len(members) == 0 {
			continue
		}
		for other := range layout.within(allreduce.Slice{Group: group, From: piece.From, To: piece.To}) {
			if other.Owner != owner {
				f, bytes := t.now.between(owner, other.Owner), t.resultBytes(other.Slice)
				f.Replies.add(bytes, t.repliesLeft(was.Owner, other.Owner))
				f.Means += bytes
			}
		}
	}
}

func (t *routing) repliesLeft(from, to int) float64 {
	if t.Retrying {
		return 1
	}
	_, left := t.was.left(from, to)
	return left
}

// partsLeft is the share of a sender's parts of a piece that a holder lacks.
func (t *routing) partsLeft(sender, holder int, was allreduce.Piece) float64 {
	switch inherits := holder == was.Mirror; {
	case holder == was.Owner || (inherits && sender == was.Owner):
		left, _ := t.was.left(sender, holder)
		return left
	case inherits && t.Peers[sender].Copied:
		left, _ := t.was.left(sender, was.Owner)
		return left
	}
	return t.repliesLeft(was.Owner, holder) // a chunk whose result is here needs no parts
}

// lost lists the members that are gone, although some flow has parts of theirs left.
func (r *Round) lost(flows []Flow) (members []int) {
	for _, f := range flows {
		if f.Parts.Left > 0 && r.Peers[f.From].Gone && !slices.Contains(members, f.From) {
			members = append(members, f.From)
		}
	}
	return members
}
