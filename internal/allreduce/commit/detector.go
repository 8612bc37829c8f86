package commit

import (
	"slices"
	"time"
)

// How long a peer goes unheard before that means something.
const (
	// QuietAfter is several reports.
	QuietAfter = time.Second
	// SilentAfter covers a hiccup of 2 s, a report's interval and TCP's next retry.
	SilentAfter = 3 * time.Second
	// MuteAfter is for a peer that others still hear, though the leader does not.
	MuteAfter = 8 * time.Second
)

// A Detector is the failure detector for one peer.
type Detector struct {
	ReportedAt time.Time
	// OverheardAt is when anyone last had bytes from it.
	OverheardAt time.Time
	// ExcusedAt is when the leader was last unable to listen. No silence counts from before.
	ExcusedAt time.Time
	// SparedAt is when a step opened during what may still be a hiccup. That step allows one of its own.
	SparedAt time.Time
}

// Unreported is how long the leader has listened without a report.
func (d *Detector) Unreported(now time.Time) time.Duration {
	return now.Sub(latest(d.ReportedAt, d.ExcusedAt))
}

// Unheard is how long nobody at all has heard the peer.
func (d *Detector) Unheard(now time.Time) time.Duration {
	return now.Sub(latest(d.ReportedAt, d.ExcusedAt, d.OverheardAt))
}

// IsQuiet reports whether the leader has missed several of the peer's reports.
func (d *Detector) IsQuiet(now time.Time) bool { return d.Unreported(now) > QuietAfter }

// IsUnheard reports whether the other peers have missed it too.
func (d *Detector) IsUnheard(now time.Time) bool { return d.Unheard(now) > QuietAfter }

// IsSilent reports whether the peer counts as dead.
func (d *Detector) IsSilent(now time.Time) bool {
	return min(d.Unheard(now), now.Sub(d.SparedAt)) > SilentAfter
}

// IsMute reports whether the peer has lost the leader for too long to follow the round.
func (d *Detector) IsMute(now time.Time) bool { return d.Unreported(now) > MuteAfter }

func latest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }
