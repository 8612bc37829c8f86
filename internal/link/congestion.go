package link

import "time"

// Flows are paced already, so a connection's congestion control should only stay out of the way. Neither kind
// always does. CUBIC takes a stray loss for congestion, and starts small after a pause: that starves a thick flow.
// BBR allows only two round trips' worth in flight, which starves a short path with any queue. It also stalls
// every ten seconds and spreads a frame out at its own pace, so a slow uplink cannot be kept full.
const (
	shortPath = 30 * time.Millisecond
	// A thin flow needs no more than this in flight, which CUBIC allows even at 0.1% loss.
	thinBytes = 48 << 10
)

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

// suit changes the connection's congestion control if its flow calls for that.
func (s *socket) suit(wish Wish) {
	if cubic := suitsCubic(s.cubic, s.seen.roundTrip, s.seen.unsentBytes, wish); cubic != s.cubic {
		s.cubic = cubic
		setCongestionControl(s.tcp, cubic)
	}
}
