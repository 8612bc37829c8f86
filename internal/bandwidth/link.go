package bandwidth

import "time"

// A Link is what is believed of one direction of an access link, a shared link or a path.
type Link struct {
	// Proven is what it has kept up for a second since it last fell.
	Proven float64
	// Likely is the rate to plan with. For a link that was never full it is a fair guess: that of links like it.
	Likely float64
	// Limited says that it has been full, so that Likely is its limit. Full says that it was within the last seconds.
	Limited, Full bool
	// Spread is the part of Likely by which its limit usually strays.
	Spread float64
	// Age is the time since it was last full, or since a cut began.
	Age   time.Duration
	Cause Cause
}

// A Cause is why a link carries no more than it does.
type Cause uint8

// The causes. A link that was never full has none that is known.
const (
	Unknown   Cause = iota
	Line            // that is its speed
	Fallen          // it has been much faster
	Household       // other traffic takes its share
	Shared          // it is in front of a whole site
	ThinPath        // both ends could carry more
	Cut             // nothing gets through
)
