package link

import (
	"net"
	"time"
)

// Flows are paced already, so a connection's congestion control should only stay out of the way. Neither kind
// always does. Reno takes a stray loss for congestion, which starves a thick flow, and starts small after a pause.
// BBR allows only two of its shortest round trips in flight, which starves a flow that meets any longer delay: on a short
// path, on a line with jitter, or behind somebody else's queue. It also spreads a frame out
// at its own pace, so a slow uplink cannot be kept full. CUBIC is Reno here, but that it takes jitter for a queue.
const (
	shortPath = 30 * time.Millisecond
	// A thin flow needs no more than this in flight, which Reno allows even at 0.1% loss.
	thinBytes = 48 << 10
	// A connection gets this long to show what a restart has done.
	restartEvery = time.Second
	// Ten seconds after it began, BBR all but stops for 200 ms and a round trip. Every result of the round would wait for that.
	longestBBR = 8 * time.Second
)

// A congestion is one connection's congestion control.
type congestion struct {
	conn        net.Conn
	reno        bool
	outgrown    bool // Reno will not do for the rest of this round
	restartedAt time.Time
	timeout     time.Duration // the longest
}

// Tune sets a TCP connection up for paced frames, as far as the system allows: without that things are only slower.
func Tune(conn net.Conn) { tune(conn) }

func tune(conn net.Conn) congestion {
	setOptions(conn)
	roundTrip, _ := RoundTrip(conn)
	c := congestion{conn: conn}
	c.bound(roundTrip)
	c.use(roundTrip > 0 && roundTrip < shortPath)
	return c
}

// suitsReno reports whether the connection should use Reno rather than BBR. Between rounds every long one has BBR,
// which keeps its window through the pause. A thin flow changes once it has begun, and back if it thickens or falls behind.
func (c *congestion) suitsReno(seen kernelInfo, wish Wish) bool {
	inFlight := wish.Rate * seen.roundTrip.Seconds()
	c.outgrown = wish.Watch && (c.outgrown || (c.reno && seen.unsentBytes > thinBytes) || inFlight > 2*thinBytes)
	switch {
	case seen.roundTrip == 0:
		return c.reno
	case seen.roundTrip < shortPath || wish.dripped:
		return true
	case !wish.Watch:
		return false
	case seen.lately > 2*seen.roundTrip || (c.reno && seen.lately > seen.roundTrip*3/2):
		return true
	}
	return !c.outgrown && (c.reno || (inFlight > 0 && inFlight < thinBytes))
}

// suit changes or restarts the congestion control if the flow calls for that.
func (c *congestion) suit(now time.Time, seen kernelInfo, wish Wish) {
	c.bound(seen.lately)
	if reno := c.suitsReno(seen, wish); reno != c.reno {
		c.use(reno)
	} else if !reno && wish.PlannedRate > 0 && now.Sub(c.restartedAt) > longestBBR {
		c.restart(now)
	}
}

// bound has the connection carry on within a second of a hiccup, instead of backing off. Behind a long queue it must
// wait longer, or it would take every packet for lost.
func (c *congestion) bound(roundTrip time.Duration) {
	if timeout := (2 * roundTrip).Truncate(time.Second) + time.Second; timeout != c.timeout {
		c.timeout = timeout
		setLongestTimeout(c.conn, timeout)
	}
}

// use starts either kind afresh, so that it finds its path's rate by doubling. Beginning BBR is what makes a connection
// forget its losses. A system that refuses BBR is left with Reno, which every user may have.
func (c *congestion) use(reno bool) {
	setCongestionControl(c.conn, "reno")
	setCongestionControl(c.conn, "bbr")
	c.reno = reno
	if reno {
		setCongestionControl(c.conn, "reno")
	}
}

// restart is for a connection with a stale idea of its path. Left alone, Reno gains a packet in each round trip. BBR gains
// a quarter in eight, and after heavy loss it takes the path for a policed one and gains nothing in 48.
func (c *congestion) restart(now time.Time) {
	if now.Sub(c.restartedAt) > restartEvery {
		c.restartedAt = now
		c.use(c.reno)
	}
}
