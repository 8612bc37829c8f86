package search

import "slices"

// A Walk improves a layout by changes that its caller makes up.
type Walk[S any] struct {
	objective     Objective[S]
	current, next *state[S]
}

// NewWalk begins at a layout.
func NewWalk[S any](objective Objective[S], start Layout) *Walk[S] {
	return &Walk[S]{objective, newState(objective, start), newState(objective, start)}
}

// Layout is the cheapest so far. It is good until the next try.
func (w *Walk[S]) Layout() Layout { return w.current.layout }

// Try takes a layout if it is cheaper, and reports whether it was.
func (w *Walk[S]) Try(layout Layout) bool {
	w.next.copyFrom(w.current)
	copy(w.next.layout, layout)
	w.next.reprice(w.objective, w.current.layout)
	cheaper := w.next.cost.Compare(w.current.cost) < 0
	if cheaper {
		w.current, w.next = w.next, w.current
	}
	return cheaper
}

// Moved returns the layout with one peer in another stage.
func Moved(layout Layout, from, peer, to int) Layout {
	layout = slices.Clone(layout)
	layout[from] = slices.DeleteFunc(slices.Clone(layout[from]), func(other int) bool { return other == peer })
	layout[to] = append(slices.Clip(layout[to]), peer)
	return layout
}

// Swapped returns the layout with two peers in each other's stages.
func Swapped(layout Layout, a, inA, b, inB int) Layout {
	return Moved(Moved(layout, a, inA, b), b, inB, a)
}
