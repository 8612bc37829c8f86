package archive

import "slices"

// IsNewest reports whether the archive counts on a snapshot, and has none of a later step.
func (a *Archive) IsNewest(item *Item) bool {
	s := a.stages[item.Stage]
	return slices.Contains(s.items, item) && item.Step >= s.newest().GetStep()
}

// Expel sets a snapshot aside that has proved forged since it was added.
func (a *Archive) Expel(forged *Item) {
	if s := a.stages[forged.Stage]; slices.Contains(s.items, forged) {
		a.host.SetUndoneAside(forged)
		a.discard(s, func(item *Item) bool { return item == forged })
		a.target = nil
	}
}
