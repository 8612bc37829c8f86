package slicing

import (
	"cmp"
	"math"
	"slices"
)

const (
	tolerance     = 1e-11 // by which a variable may leave its range
	smallestPivot = 1e-9
)

// A simplex finds shares that fit a model's shared limits. It is the dual
// simplex method over variables with ranges, which suits a bisection: a new
// pace changes only the ranges, so each fit starts from the last one's basis.
// A limit gets a row only once it has been broken, and few ever are.
//
// The variables are the shares, then each row's sum in the order of its adding.
type simplex struct {
	*model
	vars     []variable
	rows     [][]float64 // rows[r] gives basic[r] in terms of nonbasic
	basic    []int
	nonbasic []int
	costs    []float64 // of raising each nonbasic variable
	added    []bool    // for each shared limit
}

type variable struct {
	low, high, value float64
	limit            *limit  // whose traffic this is, if any
	scale            float64 // vectors of that traffic per unit of value
}

func newSimplex(m *model) *simplex {
	lp := &simplex{model: m, vars: make([]variable, len(m.seats)), added: make([]bool, len(m.shared))}
	for k, s := range m.seats {
		lp.nonbasic = append(lp.nonbasic, k)
		// Strong owners are cheap. Ties would let the method cycle, so break them.
		lp.costs = append(lp.costs, math.Log(greatestRate/m.strength(s.peer))+1+1e-3*math.Sin(float64(k)))
	}
	for _, seats := range m.ofGroup {
		if len(seats) > 0 {
			whole := make([]float64, len(m.seats))
			scatter(whole, seats, filled(len(seats), 1))
			lp.addRow(whole, variable{low: 1, high: 1})
		}
	}
	return lp
}

// fit returns shares within bounds that keep every shared limit at a pace.
func (lp *simplex) fit(bounds []float64, pace float64) (shares []float64, ok bool) {
	for k, bound := range bounds {
		lp.vars[k].high = bound
	}
	for v := range lp.vars {
		lp.vars[v].setPace(pace)
	}
	// Only rounding errors could use up the steps. Giving up costs time, never validity.
	for range 100 + 20*len(lp.seats) {
		lp.evaluate()
		if r, gap := lp.worstRow(); r >= 0 {
			c := lp.entering(r, gap)
			if c < 0 {
				return nil, false
			}
			lp.pivot(r, c, gap)
			continue
		}
		shares = make([]float64, len(bounds))
		for k, bound := range bounds {
			shares[k] = min(lp.vars[k].value, bound)
		}
		if !lp.addBrokenLimits(shares, pace) {
			return lp.normalized(shares), true
		}
	}
	return nil, false
}

func (v *variable) setPace(pace float64) {
	if v.limit != nil {
		v.high = min((v.limit.rate*pace-v.limit.fixed)/v.scale, float64(len(v.limit.terms)))
		v.low = min(v.high, -1)
	}
}

// addBrokenLimits gives a row to the most broken limit of each seat, taking a
// limit to belong to its first seat, and reports whether there was any.
func (lp *simplex) addBrokenLimits(shares []float64, pace float64) bool {
	worst, excess := make([]int, len(shares)), make([]float64, len(shares))
	for i := range lp.shared {
		l := &lp.shared[i]
		k := l.terms[0].seat
		if over := l.traffic(shares) - l.rate*pace; over > max(excess[k], tolerance) && !lp.added[i] {
			worst[k], excess[k] = i, over
		}
	}
	for k, i := range worst {
		if excess[k] > 0 {
			lp.addLimit(i, pace)
		}
	}
	return sum(excess) > 0
}

func (lp *simplex) addLimit(i int, pace float64) {
	lp.added[i] = true
	v := variable{limit: &lp.shared[i]}
	for _, t := range v.limit.terms {
		v.scale = max(v.scale, math.Abs(t.vectors))
	}
	v.setPace(pace)
	weights := make([]float64, len(lp.seats))
	for _, t := range v.limit.terms {
		weights[t.seat] = t.vectors / v.scale
	}
	lp.addRow(weights, v)
}

// addRow adds the basic variable v = sum(weight*share).
func (lp *simplex) addRow(weights []float64, v variable) {
	row := make([]float64, len(lp.nonbasic))
	for c, k := range lp.nonbasic {
		if k < len(weights) {
			row[c] = weights[k]
		}
	}
	for r, k := range lp.basic {
		if k < len(weights) {
			addScaled(row, lp.rows[r], weights[k])
		}
	}
	lp.rows = append(lp.rows, row)
	lp.basic = append(lp.basic, len(lp.vars))
	lp.vars = append(lp.vars, v)
}

// evaluate puts each nonbasic variable at the cheaper end of its range, and
// computes the basic ones from them.
func (lp *simplex) evaluate() {
	values := make([]float64, len(lp.nonbasic))
	for c, k := range lp.nonbasic {
		v := &lp.vars[k]
		v.value = v.low
		if math.Signbit(lp.costs[c]) {
			v.value = v.high
		}
		values[c] = v.value
	}
	for r, row := range lp.rows {
		total := 0.0
		for c, a := range row {
			total += a * values[c]
		}
		lp.vars[lp.basic[r]].value = total
	}
}

// worstRow returns the row furthest out of its range, or -1, and the signed gap that it must close.
func (lp *simplex) worstRow() (row int, gap float64) {
	row, gap = -1, tolerance
	for r, k := range lp.basic {
		v := &lp.vars[k]
		if to := min(max(v.value, v.low), v.high) - v.value; math.Abs(to) > math.Abs(gap) {
			row, gap = r, to
		}
	}
	return row, gap
}

// entering returns the column that closes the gap of row r, or -1 if all
// together cannot. Cheaper columns that are too short for it are passed over:
// the pivot turns their costs round, which sends them to their other end.
func (lp *simplex) entering(r int, gap float64) int {
	type move struct {
		column       int
		price, reach float64
	}
	var moves []move
	for c, a := range lp.rows[r] {
		v := &lp.vars[lp.nonbasic[c]]
		gain := a * math.Copysign(1, gap) * math.Copysign(1, lp.costs[c])
		if gain > smallestPivot && v.low < v.high {
			moves = append(moves, move{c, math.Abs(lp.costs[c]) / gain, gain * (v.high - v.low)})
		}
	}
	slices.SortFunc(moves, func(a, b move) int { return cmp.Compare(a.price, b.price) })
	left := math.Abs(gap)
	for _, m := range moves {
		left -= m.reach
		if left < tolerance {
			return m.column
		}
	}
	return -1
}

// pivot swaps the basic variable of row r for the nonbasic one of column c.
func (lp *simplex) pivot(r, c int, gap float64) {
	row := lp.rows[r]
	a := row[c]
	row[c] = -1
	for j := range row {
		row[j] /= -a
	}
	substitute := func(other []float64) {
		weight := other[c]
		other[c] = 0
		addScaled(other, row, weight)
	}
	for i, other := range lp.rows {
		if i != r {
			substitute(other)
		}
	}
	substitute(lp.costs)
	// Even at no cost, the leaving variable must rest at the end that it broke.
	lp.costs[c] = math.Copysign(lp.costs[c], gap)
	lp.basic[r], lp.nonbasic[c] = lp.nonbasic[c], lp.basic[r]
}

func addScaled(to, from []float64, weight float64) {
	if weight == 0 {
		return
	}
	for i, v := range from {
		to[i] += weight * v
	}
}
