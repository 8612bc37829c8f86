package forecast

// Uplink is the number of a peer's own link outward.
func Uplink(peer int) int { return 2 * peer }

// Downlink is the number of a peer's own link inward.
func Downlink(peer int) int { return 2*peer + 1 }

// A Path is one direction between two peers.
type Path struct{ From, To int }

// A Network numbers the links that flows may cross: the peers' own, and then any that are shared, and any thin paths.
type Network struct {
	// Rates are by link. A cut is a path at zero.
	Rates []float64
	// Busy is by link, or nil: the seconds that it needs for traffic of other rounds and of fetches.
	Busy []float64
	// Shared is by peer, or nil: the uplink that it shares with others, which their downlink follows, or 0.
	Shared []int
	Paths  map[Path]int
	// RoundTrip is the longest between two peers.
	RoundTrip float64
}

// MostCrossed is the links that one flow may cross: two access links, two shared links and a path.
const MostCrossed = 5

// Crossed lists the links from one peer to another, in room. An end that is Nobody has none.
func (n *Network) Crossed(room *[MostCrossed]int, from, to int) []int {
	switch {
	case from == Nobody:
		return append(room[:0], Downlink(to))
	case to == Nobody:
		return append(room[:0], Uplink(from))
	}
	links := append(room[:0], Uplink(from), Downlink(to))
	if n.Shared != nil && n.Shared[from] != n.Shared[to] {
		if up := n.Shared[from]; up > 0 {
			links = append(links, up)
		}
		if up := n.Shared[to]; up > 0 {
			links = append(links, up+1)
		}
	}
	if path, thin := n.Paths[Path{from, to}]; thin {
		links = append(links, path)
	}
	return links
}

// IsCut reports whether nothing gets through from one peer to another, or back.
func (n *Network) IsCut(a, b int) bool {
	link, known := n.Paths[Path{a, b}]
	back, knownBack := n.Paths[Path{b, a}]
	return (known && n.Rates[link] == 0) || (knownBack && n.Rates[back] == 0)
}

// takes is how long a link needs for some bytes. Even a cut needs no time for none.
func (n *Network) takes(link int, bytes float64) float64 {
	if bytes == 0 {
		return 0
	}
	return bytes / n.Rates[link]
}

// slowest is the latest time of any of the links.
func slowest(links []int, times []float64) (latest float64) {
	for _, link := range links {
		latest = max(latest, times[link])
	}
	return latest
}
