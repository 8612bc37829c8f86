package link

import (
	"net"
	"time"
)

// Flows are paced already, so a connection's congestion control should only stay out of the way. Neither kind
// always does. CUBIC takes a stray loss for congestion, and starts small after a pause: that starves a thick flow.
// BBR allows only two round trips' worth in flight, which starves a short path with any queue. It also stalls
// every ten seconds and spreads a frame out at its own pace, so a slow uplink cannot be kept full.
const (
	shortPath = 30 * time.Millisecond
	// A thin flow needs no more than this in flight, which CUBIC allows even at 0.1% loss.
	thinBytes = 48 << 10
	// BBR gets this long to show what a restart has done.
	restartEvery = time.Second
)

// A congestion is one connection's congestion control.
type congestion struct {
	conn        net.Conn
	cubic       bool // suits it
	hasBBR      bool // which a system may refuse, even where it suits
	restartedAt time.Time
}

// Tune sets a TCP connection up for paced frames, as far as the system allows: without that things are only slower.
func Tune(conn net.Conn) { tune(conn) }

func tune(conn net.Conn) congestion {
	setOptions(conn)
	roundTrip, _ := RoundTrip(conn)
	c := congestion{conn: conn}
	c.use(suitsCubic(false, roundTrip, 0, Wish{}))
	return c
}

// suitsCubic reports whether a connection should use CUBIC rather than BBR. A thin flow takes to it between rounds,
// and leaves it at once if it thickens or falls behind.
func suitsCubic(was bool, roundTrip time.Duration, unsentBytes int, wish Wish) bool {
	switch inFlight := wish.Rate * roundTrip.Seconds(); {
	case roundTrip == 0:
		return was
	case roundTrip < shortPath:
		return true
	case unsentBytes > thinBytes || inFlight > 2*thinBytes:
		return false
	default:
		return was || (inFlight > 0 && inFlight < thinBytes && !wish.Watch)
	}
}

// suit changes the congestion control if the flow calls for that.
func (c *congestion) suit(seen kernelInfo, wish Wish) {
	if cubic := suitsCubic(c.cubic, seen.roundTrip, seen.unsentBytes, wish); cubic != c.cubic {
		c.use(cubic)
	}
}

func (c *congestion) use(cubic bool) {
	c.cubic, c.hasBBR = cubic, false
	if !cubic {
		c.hasBBR = setCongestionControl(c.conn, "bbr")
	} else if !setCongestionControl(c.conn, "cubic") {
		setCongestionControl(c.conn, "reno") // which every user may have
	}
}

// restart has BBR find its path's rate anew, by doubling. Left alone it gains a quarter in eight round trips,
// and after heavy loss it takes the path for a policed one and gains nothing in 48.
func (c *congestion) restart(now time.Time) {
	if c.hasBBR && now.Sub(c.restartedAt) > restartEvery {
		c.restartedAt = now
		setCongestionControl(c.conn, "reno")
		c.use(false)
	}
}
