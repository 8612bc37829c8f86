package conductor

import (
	"math"
	"time"
)

// A churn is what a stage has lately seen of deaths, and of silences that turned out to be none. All count for less as they age.
type churn struct {
	deaths, hiccups, peerSeconds float64
	mortality                    mortality
}

func (c *churn) pass(elapsed time.Duration, peers int) {
	const memory = 5 * time.Minute
	kept := math.Exp(-elapsed.Seconds() / memory.Seconds())
	c.deaths, c.hiccups, c.peerSeconds = c.deaths*kept, c.hiccups*kept, c.peerSeconds*kept+float64(peers)*elapsed.Seconds()
}

// hazard is the usual peer's chance of dying in one second. However calm a stage has been, volunteers leave at 1% a minute.
func (c *churn) hazard() float64 {
	const usual, calmSeconds = 0.01 / 60, 600
	return max(usual, c.deaths/(c.peerSeconds+calmSeconds))
}

// fatality is the chance that a peer which has fallen silent is dead. Until more is known, four in five are.
// One that has lately come back from a silence is taken to have them at that rate.
func (c *churn) fatality(now time.Time, v *volunteer) float64 {
	usual := (c.deaths + 4) / (c.deaths + c.hiccups + 5)
	return min(usual, c.hazard()/(c.hazard()+1/now.Sub(v.hiccupAt).Seconds()))
}

// watch counts how each of a peer's silences ends.
func (c *churn) watch(now time.Time, v *volunteer, among []*seat) {
	switch was := v.health; {
	case v.silence(now) != nil:
		if v.health = dead; was != dead && v.hello != nil {
			c.deaths++
			c.mortality.note(now, v, among)
		}
		v.presentAt = now
	case v.Unheard(now) > presumeAfter:
		v.health = max(was, doubtful)
	default:
		if v.health = alive; was == doubtful {
			c.hiccups, v.hiccupAt = c.hiccups+1, now
		}
	}
}

type health uint8

const (
	alive health = iota
	doubtful
	dead
)
