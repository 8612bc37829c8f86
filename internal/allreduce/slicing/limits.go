package slicing

import "slices"

// A model is the linear program of a stage with given seats. Its variables are
// the seats' shares. Traffic is counted in vectors, so a "pace" is seconds per
// byte of the vector, and nothing here depends on the vector's size.
type model struct {
	*stage
	seats   []seat
	ofGroup [][]int // indices into seats
	ofPeer  [][]int
	own     []limit // each is an upper bound on one share at most
	shared  []limit // the others; only these need the simplex
}

// A limit is one direction of one link: fixed + sum(vectors*share) <= rate*pace.
type limit struct {
	rate, fixed float64
	terms       []term
}

type term struct {
	seat    int
	vectors float64
}

func (l *limit) charge(seat int, vectors float64) {
	if vectors != 0 {
		l.terms = append(l.terms, term{seat, vectors})
	}
}

func (l *limit) traffic(shares []float64) float64 {
	vectors := l.fixed
	for _, t := range l.terms {
		vectors += t.vectors * shares[t.seat]
	}
	return vectors
}

func newModel(st *stage, seats []seat) *model {
	m := &model{
		stage: st, seats: seats,
		ofGroup: make([][]int, len(st.groups)),
		ofPeer:  make([][]int, len(st.peers)),
		own:     make([]limit, 0, 2*len(st.peers)),
		shared:  make([]limit, 0, len(st.caps)),
	}
	for k, s := range seats {
		m.ofGroup[s.group] = append(m.ofGroup[s.group], k)
		m.ofPeer[s.peer] = append(m.ofPeer[s.peer], k)
	}
	for i := range st.peers {
		m.addAccessLink(i)
	}
	for port := 1; port < len(st.ports); port++ {
		m.addPort(port)
	}
	for _, c := range st.caps {
		m.addPath(c)
	}
	return m
}

func (m *model) add(l limit) {
	switch {
	case l.rate == 0:
	case len(l.terms) == 0 || len(l.terms) == 1 && l.terms[0].vectors > 0:
		m.own = append(m.own, l)
	default:
		m.shared = append(m.shared, l)
	}
}

func (m *model) addAccessLink(i int) {
	peer := m.peers[i]
	up := limit{rate: peer.Up, fixed: peer.sends()}
	down := limit{rate: peer.Down, fixed: 1}
	for _, k := range m.ofPeer[i] {
		sent, received := m.ownerTraffic(m.seats[k])
		up.charge(k, sent)
		down.charge(k, received)
	}
	m.add(up)
	m.add(down)
}

func (m *model) addPort(port int) {
	inside := make([]group, len(m.groups))
	for _, peer := range m.peers {
		if peer.Port == port {
			inside[peer.Group].members++
			inside[peer.Group].contributors += peer.sends()
		}
	}
	linkedInside, linkedOutside := m.linkedAcross(port)
	up, down := limit{rate: m.ports[port].Up}, limit{rate: m.ports[port].Down}
	for k, s := range m.seats {
		all, in := m.groups[s.group], inside[s.group]
		if m.peers[s.peer].Port == port {
			up.charge(k, all.members-in.members+linkedInside[s.group])
			down.charge(k, all.contributors-in.contributors+linkedInside[s.group])
		} else {
			up.charge(k, in.contributors+linkedOutside[s.group])
			down.charge(k, in.members+linkedOutside[s.group])
		}
	}
	m.add(up)
	m.add(down)
}

// linkedAcross bounds the traffic between co-owners that crosses a port, in
// vectors each way for a share of 1 of each group, owned inside or outside.
//
// Whatever the cut, g's owners inside and h's owners outside have in common no
// more than either of them owns. Either sum is a linear bound; we charge the
// one that the owners' strength suggests is smaller. That is exact for groups
// that lie wholly on one side.
func (m *model) linkedAcross(port int) (inside, outside []float64) {
	strengthInside := make([]float64, len(m.groups))
	for g, seats := range m.ofGroup {
		in, all := 0.0, 0.0
		for _, k := range seats {
			i := m.seats[k].peer
			all += m.strength(i)
			in += m.strength(i) * count(m.peers[i].Port == port)
		}
		strengthInside[g] = in / max(all, leastRate)
	}
	inside, outside = make([]float64, len(m.groups)), make([]float64, len(m.groups))
	for g := range m.groups {
		for h := range m.groups {
			switch {
			case g == h || m.groups[g].members == 0 || m.groups[h].members == 0:
			case strengthInside[g] <= 1-strengthInside[h]:
				inside[g]++
			default:
				outside[h]++
			}
		}
	}
	return inside, outside
}

// addPath charges a path with the sender's part of the receiver's slice, the
// result of the sender's slice, and what they may have in common as co-owners:
// at most all of the weaker one's slice.
func (m *model) addPath(c pathCap) {
	weaker := c.From
	if m.strength(c.To) < m.strength(c.From) {
		weaker = c.To
	}
	l := limit{rate: c.rate, terms: make([]term, 0, 2)}
	chargeEnd := func(end, other int, servesOther float64) {
		for _, k := range m.ofPeer[end] {
			g := m.seats[k].group
			vectors := servesOther * count(g == m.peers[other].Group)
			for _, coOwner := range m.ofPeer[other] {
				vectors += count(end == weaker && m.seats[coOwner].group != g)
			}
			l.charge(k, vectors)
		}
	}
	chargeEnd(c.From, c.To, 1)
	chargeEnd(c.To, c.From, m.peers[c.From].sends())
	m.add(l)
}

// pace is the time that shares take, per byte of the vector.
func (m *model) pace(shares []float64) float64 {
	return max(slowest(m.own, shares), slowest(m.shared, shares))
}

func slowest(limits []limit, shares []float64) float64 {
	pace := 0.0
	for i := range limits {
		pace = max(pace, limits[i].traffic(shares)/limits[i].rate)
	}
	return pace
}

// bounds is the most that each seat can own at a pace, by its own limits alone.
func (m *model) bounds(pace float64) []float64 {
	bounds := filled(len(m.seats), 1)
	for _, l := range m.own {
		for _, t := range l.terms {
			bounds[t.seat] = min(bounds[t.seat], max(0, l.rate*pace-l.fixed)/t.vectors)
		}
	}
	return bounds
}

// covered reports whether bounds add up to the whole vector in every group.
func (m *model) covered(bounds []float64) bool {
	return !slices.ContainsFunc(m.ofGroup, func(seats []int) bool {
		return len(seats) > 0 && sum(gather(bounds, seats)) < 1
	})
}

// dust is a share so small that it may be a rounding error, which on a very
// slow link would still cost time.
const dust = 1e-8

// normalized scales each group's amounts, less the dust, to sum to 1.
func (m *model) normalized(amounts []float64) []float64 {
	shares := make([]float64, len(amounts))
	totals := make([]float64, len(m.groups))
	for k, amount := range amounts {
		if amount > dust {
			shares[k] = amount
			totals[m.seats[k].group] += amount
		}
	}
	for k, s := range m.seats {
		shares[k] /= totals[s.group]
	}
	return shares
}

func (m *model) solution(shares []float64) Solution {
	table := make([][]float64, len(m.groups))
	for k, s := range m.seats {
		if table[s.group] == nil {
			table[s.group] = make([]float64, len(m.peers))
		}
		table[s.group][s.peer] = shares[k]
	}
	return Solution{Shares: table, Seconds: m.pace(shares) * m.bytes}
}
