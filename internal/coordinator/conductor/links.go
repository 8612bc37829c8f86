package conductor

import "github.com/commonweal/swarmweave/internal/bandwidth"

// A flow crosses two access links, and may cross two ports and a slow path.
const mostCrossed = 5

func uplink(seat int) int   { return 2 * seat }
func downlink(seat int) int { return 2*seat + 1 }

// A way is one direction of an access link or a port.
type way int

const (
	outbound way = iota
	inbound
)

// access returns the seat whose own link this is, and which way. The seat is nil for a port or a path.
func (s *stage) access(link int) (*seat, way) {
	if link/2 >= len(s.seats) {
		return nil, 0
	}
	return s.seats[link/2], way(link % 2)
}

func (s *stage) isUplink(link int) bool {
	seat, way := s.access(link)
	return seat != nil && way == outbound
}

// links numbers all that can hold a stage's flows up: access links first, then ports, then slow paths.
type links struct {
	gauges []*bandwidth.Gauge // nil for a port that has never been full
	ports  map[int]int        // by site: its uplink, which its downlink follows
	portOf []int              // by seat: the same, or 0
	paths  map[pair]int
}

func (s *stage) links() links {
	l := links{ports: map[int]int{}, paths: map[pair]int{}}
	crowd := map[int]int{}
	for _, seat := range s.seats {
		l.gauges = append(l.gauges, seat.up, seat.down)
		crowd[seat.site]++
	}
	for _, seat := range s.seats {
		if _, done := l.ports[seat.site]; !done && seat.site >= 0 && crowd[seat.site] >= leastBehindPort {
			l.ports[seat.site] = len(l.gauges)
			p := s.ports[seat.site]
			if p == nil {
				p = &port{}
			}
			l.gauges = append(l.gauges, p.up, p.down)
		}
		l.portOf = append(l.portOf, l.ports[seat.site])
	}
	for _, ids := range s.pathOrder() {
		if p := s.troubledPaths[ids]; p.gauge != nil {
			l.paths[ids], l.gauges = len(l.gauges), append(l.gauges, p.gauge)
		}
	}
	s.numbered = l
	return l
}

// crossed lists the links between two seats, the sender's uplink first.
func (l *links) crossed(from, to *seat) []int {
	return l.appendCrossed(make([]int, 0, mostCrossed), from, to)
}

func (l *links) appendCrossed(crossed []int, from, to *seat) []int {
	crossed = append(crossed, uplink(from.index), downlink(to.index))
	if port := l.portOf[from.index]; port > 0 && from.site != to.site {
		crossed = append(crossed, port)
	}
	if port := l.portOf[to.index]; port > 0 && from.site != to.site {
		crossed = append(crossed, port+1)
	}
	if path, ok := l.paths[pair{from.id, to.id}]; ok {
		crossed = append(crossed, path)
	}
	return crossed
}

func (l links) capacities() []float64 {
	capacities := make([]float64, len(l.gauges))
	for i, gauge := range l.gauges {
		if capacities[i] = boundless; gauge != nil {
			capacities[i] = gauge.Pace()
		}
	}
	return capacities
}

func (l links) seconds(flows []bandwidth.Flow) []float64 {
	return bandwidth.Seconds(l.capacities(), flows)
}

// at reads a figure of the last pace, which may have known fewer links.
func at(byLink []float64, link int) float64 {
	if link < len(byLink) {
		return byLink[link]
	}
	return 0
}
