package conductor

// pairs keeps a value for some ordered pairs of seats. A map would do, but would take most of a conductor's time.
type pairs[T any] struct {
	seats  int
	places []int32 // in values, from 1
	values []*T    // in the order in which they were added
	spare  []T
}

func newPairs[T any](seats int) *pairs[T] {
	return &pairs[T]{seats: seats, places: make([]int32, seats*seats)}
}

// find returns nil for a pair that was never added.
func (p *pairs[T]) find(from, to int) *T {
	if place := p.places[from*p.seats+to]; place > 0 {
		return p.values[place-1]
	}
	return nil
}

func (p *pairs[T]) add(from, to int, value T) *T {
	const batch = 64
	if len(p.spare) == 0 {
		p.spare = make([]T, batch)
	}
	added := &p.spare[0]
	*added, p.spare, p.values = value, p.spare[1:], append(p.values, added)
	p.places[from*p.seats+to] = int32(len(p.values))
	return added
}

// sorted returns the values by their first seat, and then by their second.
func (p *pairs[T]) sorted() []*T {
	sorted := make([]*T, 0, len(p.values))
	for _, place := range p.places {
		if place > 0 {
			sorted = append(sorted, p.values[place-1])
		}
	}
	return sorted
}
