// Package latency clusters peers into sites and infers every round trip from a few measured ones.
//
// A round trip is taken to be that between two sites, plus what each peer's access link adds to all its paths.
// So two peers of one site differ by the same amount towards every landmark, which is how sites are found;
// and a sample between two peers speaks for all peers of their sites. The package is pure, and the order of
// peers and samples does not matter.
package latency

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// A Sample is a measured round trip from a peer, A, to another peer or a landmark, B.
type Sample struct {
	A, B uint64
	RTT  time.Duration
}

// A Map answers for the peers with which it was made, by their index in that list.
type Map struct {
	site    []int
	access  []time.Duration   // beyond that of the site's founder
	between [][]time.Duration // the founders of two sites
}

// These err on the large side. Taking two sites for one costs a little speed, but taking one for two could
// leave a stage's weights in one place.
const (
	siteSpread = 20 * time.Millisecond // how unevenly two peers of one site may differ towards the landmarks
	mostAccess = 60 * time.Millisecond // how much one access link may add beyond another
)

// withinSite is assumed until two peers of the site have measured each other.
const withinSite = 5 * time.Millisecond

// Infer makes a map of the peers. The landmarks are machines that every peer measures: the coordinators. Three
// that are far apart tell continents and coasts apart; one tells only near from far. Of several samples of one
// pair the least counts, since queues only add. A peer that has measured no landmark is put in site 0.
func Infer(peers, landmarks []uint64, samples []Sample) *Map {
	peerAt, landmarkAt := indexes(peers), indexes(landmarks)
	views := make([]view, len(peers))
	for i := range views {
		views[i] = make(view, len(landmarks))
	}
	pairs := map[pair]time.Duration{}
	for _, s := range samples {
		a, known := peerAt[s.A]
		if !known || s.RTT <= 0 {
			continue
		}
		if l, ok := landmarkAt[s.B]; ok {
			views[a][l] = shorter(views[a][l], s.RTT)
		} else if b, ok := peerAt[s.B]; ok && a != b {
			pairs[pairOf(a, b)] = shorter(pairs[pairOf(a, b)], s.RTT)
		}
	}
	m := &Map{site: make([]int, len(peers)), access: make([]time.Duration, len(peers))}
	m.tabulate(m.cluster(peers, views), pairs)
	return m
}

// RTT is the round trip between two peers. It is safe for concurrent use.
func (m *Map) RTT(a, b int) time.Duration {
	if a == b {
		return 0
	}
	return max(0, m.between[m.site[a]][m.site[b]]+m.access[a]+m.access[b])
}

// Site numbers a peer's site, from 0. The numbers mean nothing in another map.
func (m *Map) Site(peer int) int { return m.site[peer] }

// cluster puts each peer in the site whose founder has the most similar view, and returns the founders' views.
// Peers with the fullest views and the quickest access come first, and found a site if none fits.
func (m *Map) cluster(peers []uint64, views []view) (founders []view) {
	order := make([]int, len(peers))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(a, b int) int {
		return cmp.Or(views[b].known()-views[a].known(), cmp.Compare(views[a].sum(), views[b].sum()), cmp.Compare(peers[a], peers[b]))
	})
	for _, i := range order {
		m.site[i] = len(founders)
		least := siteSpread
		for site, founder := range founders {
			if access, spread := views[i].beyond(founder); spread < least && access.Abs() <= mostAccess {
				m.site[i], m.access[i], least = site, access, spread
			}
		}
		if m.site[i] == len(founders) {
			founders = append(founders, views[i])
		}
	}
	return founders
}

// tabulate sets the round trip between each two sites: the median of their peers' samples, or else a guess.
func (m *Map) tabulate(founders []view, pairs map[pair]time.Duration) {
	measured := map[pair][]time.Duration{}
	for peers, rtt := range pairs {
		sites := pairOf(m.site[peers[0]], m.site[peers[1]])
		measured[sites] = append(measured[sites], rtt-m.access[peers[0]]-m.access[peers[1]])
	}
	m.between = make([][]time.Duration, len(founders))
	for a := range founders {
		m.between[a] = make([]time.Duration, len(founders))
		for b := range founders {
			switch rtts := measured[pairOf(a, b)]; {
			case len(rtts) > 0:
				slices.Sort(rtts)
				m.between[a][b] = rtts[len(rtts)/2]
			case a == b:
				m.between[a][b] = withinSite
			default:
				m.between[a][b] = founders[a].viaLandmark(founders[b])
			}
		}
	}
}

// A view is one peer's round trip to each landmark; 0 where it is not measured.
type view []time.Duration

func (v view) known() int {
	known := 0
	for _, rtt := range v {
		if rtt > 0 {
			known++
		}
	}
	return known
}

func (v view) sum() (sum time.Duration) {
	for _, rtt := range v {
		sum += rtt
	}
	return sum
}

// beyond says how much longer v's round trips are than other's, and by how much that differs among landmarks.
func (v view) beyond(other view) (middle, spread time.Duration) {
	least, most := time.Duration(math.MaxInt64), time.Duration(math.MinInt64)
	for l := range v {
		if v[l] > 0 && other[l] > 0 {
			least, most = min(least, v[l]-other[l]), max(most, v[l]-other[l])
		}
	}
	if least > most {
		return 0, 0
	}
	return (least + most) / 2, most - least
}

// viaLandmark is the shortest detour between two peers through a landmark. The direct path is seldom longer.
func (v view) viaLandmark(other view) (shortest time.Duration) {
	for l := range v {
		if v[l] > 0 && other[l] > 0 {
			shortest = shorter(shortest, v[l]+other[l])
		}
	}
	return shortest
}

// shorter is min, but for a known round trip of 0, which is none yet.
func shorter(known, rtt time.Duration) time.Duration { return min(rtt, cmp.Or(known, rtt)) }

// A pair is two peers, or two sites, in no order.
type pair [2]int

func pairOf(a, b int) pair { return pair{min(a, b), max(a, b)} }

func indexes(ids []uint64) map[uint64]int {
	at := make(map[uint64]int, len(ids))
	for i, id := range ids {
		at[id] = i
	}
	return at
}
