package pb

import "cmp"

// A Rank is an order's place among all that conductors have given.
type Rank struct{ Epoch, Number uint64 }

// Admit moves on to an order's rank, and reports false instead if the order has been overtaken.
func (r *Rank) Admit(order *Order) bool {
	if cmp.Or(cmp.Compare(order.Epoch, r.Epoch), cmp.Compare(order.Number, r.Number)) < 0 {
		return false
	}
	*r = Rank{order.Epoch, order.Number}
	return true
}
