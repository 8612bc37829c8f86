// Package budget bounds the memory of all that a peer holds or relays for others, in all stages: parts, frames that came
// early, fetches and microbatches that it passes on, and activations that wait for its trainer.
package budget

// DefaultBytes is the budget of a part that has not been given one.
const DefaultBytes = 512 << 20

// A Budget is not safe for concurrent use, and neither are its accounts.
type Budget struct{ limitBytes, heldBytes int64 }

// New returns a budget of which nothing is held.
func New(limitBytes int64) *Budget { return &Budget{limitBytes: limitBytes} }

// SpareBytes is what nobody holds.
func (b *Budget) SpareBytes() int64 { return b.limitBytes - b.heldBytes }

// Admits reports whether a sender that has some bytes here may have more. None gets more than it leaves for the others.
func (b *Budget) Admits(heldBytes, moreBytes int64) bool {
	return heldBytes+2*moreBytes <= b.SpareBytes()
}

// An Account is what one part of the peer holds of a budget.
type Account struct {
	*Budget
	bytes int64
}

// Open returns an empty account.
func (b *Budget) Open() Account { return Account{Budget: b} }

// Bytes is what the account holds.
func (a *Account) Bytes() int64 { return a.bytes }

// Add takes bytes, or if they are negative gives them back.
func (a *Account) Add(bytes int64) { a.Set(a.bytes + bytes) }

// Set says what the account holds now.
func (a *Account) Set(bytes int64) { a.heldBytes, a.bytes = a.heldBytes+bytes-a.bytes, bytes }
