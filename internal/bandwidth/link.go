// Package bandwidth has the words in which links are described, measured and shared. It is pure, and so are the
// packages below it: estimator learns what links can carry, and pacing sends at that rate. Rates are in bytes a second.
package bandwidth

import (
	"fmt"
	"log/slog"
	"time"
)

// FirstGuess is what a link is taken to carry while nothing is known of any: 8 Mbit/s.
const FirstGuess = 1e6

// A Link is what is believed of one direction of an access link, a shared link or a path.
type Link struct {
	// Proven is what it has kept up for a second since it was last full.
	Proven float64
	// Likely is the rate to plan with. For a link that was never full it is a fair guess: that of links like it.
	Likely float64
	// Pace is what may be put on it now: a little less than its limit, or more while that is being tried.
	Pace float64
	// Limited says that it has been full, so that Likely is its limit. Full says that it was within the last seconds.
	Limited, Full bool
	// Collapsed says that within the last seconds its rate has fallen below a quarter, so that what was sent at the
	// old one is still in the way.
	Collapsed bool
	// Age is the time since it was last full, or since a cut began.
	Age   time.Duration
	Cause Cause
}

// LogValue shows the likely rate in Mbit/s: with a ? if it is a guess, and a ! if the link is full.
func (l Link) LogValue() slog.Value {
	if !l.Limited {
		return slog.StringValue(fmt.Sprintf("%.4g?(%.4g)", 8e-6*l.Likely, 8e-6*l.Proven))
	}
	return slog.StringValue(fmt.Sprintf("%.4g%s", 8e-6*l.Likely, map[bool]string{true: "!"}[l.Full]))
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
