package slicing

import "math"

const (
	pacePrecision = 1e-4
	leastPace     = 1 / greatestRate / 1e6
	// Borrowed owners make groups depend on each other, so they must save this much.
	borrowingGain = 1.05
)

// fastest seats the owners and gives them the shares that take the least time.
func fastest(p Problem) (*model, []float64, error) {
	st, err := newStage(p)
	if err != nil {
		return nil, nil, err
	}
	var (
		best   *model
		shares []float64
		toBeat = math.Inf(1)
	)
	home := st.homeSeats()
	if len(st.unserved(home)) == 0 {
		best = newModel(st, home)
		shares = best.minimax()
		toBeat = best.pace(shares) / borrowingGain
	}
	if borrowed := st.borrow(home, toBeat); len(borrowed) > 0 {
		m := newModel(st, append(borrowed, home...))
		if withBorrowed := m.minimax(); m.pace(withBorrowed) < toBeat {
			return m, withBorrowed, nil
		}
	}
	if best == nil {
		return nil, nil, ErrNoOwner
	}
	return best, shares, nil
}

// minimax bisects on the pace. Access links alone only bound each share, and
// that usually settles it; the simplex runs when a shared limit then binds.
func (m *model) minimax() []float64 {
	nothing, everything := filled(len(m.seats), 0), filled(len(m.seats), 1)
	low := max(leastPace, slowest(m.own, nothing))
	high := 2 * max(low, slowest(m.own, everything))
	low = bisect(low, high, pacePrecision/10, func(pace float64) bool { return m.covered(m.bounds(pace)) })

	best := m.normalized(m.bounds(low))
	high = m.pace(best)
	if high <= low*(1+pacePrecision) {
		return best
	}
	lp := newSimplex(m)
	bisect(low, high, pacePrecision, func(pace float64) bool {
		shares, ok := lp.fit(m.bounds(pace), pace)
		if ok {
			best = shares
		}
		return ok
	})
	return best
}
