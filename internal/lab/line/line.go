// Package line describes a rough access link, and draws what it does over time. The emulator, the simulator and the
// judge all replay the same draws from the seed, so the judge needs no word from the others about a link's true rate.
package line

import (
	"cmp"
	"math"
	"time"
)

// A Line is the `line` of a scenario's peer entry. It holds for both directions. The zero Line is a steady link.
type Line struct {
	// BufferMs is the length of the drop-tail queue at the full rate.
	BufferMs float64 `yaml:"buffer_ms,omitempty"`
	// JitterMs is the mean of an exponential extra delay, each way. Packets stay in order.
	JitterMs float64 `yaml:"jitter_ms,omitempty"`
	Wander   Wander  `yaml:"wander,omitempty"`
	Stall    Stall   `yaml:"stall,omitempty"`
	Bursts   Bursts  `yaml:"bursts,omitempty"`
	// PolicerKB is the size of a token bucket that takes the place of the queue.
	PolicerKB float64 `yaml:"policer_kb,omitempty"`
	Drift     Drift   `yaml:"drift,omitempty"`
}

// Wander redraws the rate, evenly between Least and 1 times the full rate, EveryS apart on average.
type Wander struct {
	Least  float64 `yaml:"least"`
	EveryS float64 `yaml:"every_s"`
}

// Stall stops the line for up to LongestS, EveryS apart on average. Packets queue meanwhile.
type Stall struct {
	EveryS   float64 `yaml:"every_s"`
	LongestS float64 `yaml:"longest_s"`
}

// Bursts lose every packet for ForMs, EveryS apart on average.
type Bursts struct {
	EveryS float64 `yaml:"every_s"`
	ForMs  float64 `yaml:"for_ms"`
}

// Drift redraws an extra round trip of up to MostMs, exactly EveryS apart.
type Drift struct {
	MostMs float64 `yaml:"most_ms"`
	EveryS float64 `yaml:"every_s"`
}

const (
	defaultBufferMs = 50
	// LeastBufferBytes is the smallest queue of a rough line.
	LeastBufferBytes = 128_000
)

// IsRough reports whether the line differs from a steady link at all.
func (l Line) IsRough() bool { return l != Line{} }

// Buffer is the length of the queue at the full rate.
func (l Line) Buffer() time.Duration { return milliseconds(cmp.Or(l.BufferMs, defaultBufferMs)) }

// UsualSpeed is the share of its full rate that the line has in the long run.
func (l Line) UsualSpeed() float64 {
	speed := 1.0
	if l.Wander.EveryS > 0 {
		speed = (1 + l.Wander.Least) / 2
	}
	if l.Stall.EveryS > 0 {
		speed *= math.Exp(-l.Stall.LongestS / 2 / l.Stall.EveryS)
	}
	return speed
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func milliseconds(ms float64) time.Duration { return seconds(ms / 1000) }
