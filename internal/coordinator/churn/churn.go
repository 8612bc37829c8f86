// Package churn learns from a run's deaths how likely the next one is, and whether a peer that has fallen silent is dead.
package churn

import (
	"iter"
	"math"
	"time"
)

// A Sign is what is heard of a peer at one moment.
type Sign uint8

const (
	Alive Sign = iota
	// Doubtful is a silence that is too short to be sure of.
	Doubtful
	Dead
	// Unmet is the silence of a peer that was never heard. It is no death.
	Unmet
)

// A Life is what has been seen of one peer.
type Life struct {
	sign      Sign
	presentAt time.Time // since when it has been there without a break
	hiccupAt  time.Time // when it last came back from a silence that might have been a death
}

// Begin starts the life of a peer that has just come.
func Begin(now time.Time) Life { return Life{presentAt: now} }

// A Tally is what has lately been seen of deaths, and of silences that turned out to be none. All count for less as they age.
type Tally struct {
	deaths, hiccups, peerSeconds float64
	mortality                    mortality
}

// Pass counts the time for which some peers were watched.
func (t *Tally) Pass(elapsed time.Duration, peers int) {
	const memory = 5 * time.Minute
	kept := math.Exp(-elapsed.Seconds() / memory.Seconds())
	t.deaths, t.hiccups, t.peerSeconds = t.deaths*kept, t.hiccups*kept, t.peerSeconds*kept+float64(peers)*elapsed.Seconds()
}

// Watch counts how each of a peer's silences ends. It must be among the lives of its stage.
func (t *Tally) Watch(now time.Time, l *Life, sign Sign, among iter.Seq[*Life]) {
	was := l.sign
	l.sign = sign
	switch sign {
	case Alive:
		if was == Doubtful {
			t.hiccups, l.hiccupAt = t.hiccups+1, now
		}
	case Doubtful:
		l.sign = max(was, Doubtful)
	default:
		if sign == Dead && was < Dead {
			t.deaths++
			t.mortality.note(now, l, among)
		}
		l.presentAt = now
	}
}

// Add pools another stage's tally with this one.
func (t *Tally) Add(other *Tally) {
	t.deaths, t.hiccups, t.peerSeconds = t.deaths+other.deaths, t.hiccups+other.hiccups, t.peerSeconds+other.peerSeconds
	for class, count := range other.mortality {
		t.mortality[class].seen += count.seen
		t.mortality[class].expected += count.expected
	}
}

// Hazard is the usual peer's chance of dying in one second. However calm a stage has been, volunteers leave at 1% a minute.
func (t *Tally) Hazard() float64 {
	const usual, calmSeconds = 0.01 / 60, 600
	return max(usual, t.deaths/(t.peerSeconds+calmSeconds))
}

// IsLikelyDead reports whether to give a silent peer up pays. That saves the rest of the wait, and a wrong guess costs a repair, which
// takes half as long again: journal/1131-what-a-repair-waits-for.md. It takes deaths to show that, so a calm run's hiccups are free.
func (t *Tally) IsLikelyDead(now time.Time, l *Life) bool {
	const breakEven = 0.6
	return t.deaths > breakEven*(t.deaths+t.hiccups+1) && t.Fatality(now, l) > breakEven
}

// Fatality is the chance that a peer which has fallen silent is dead. Until more is known, four in five are.
// One that has lately come back from a silence is taken to have them at that rate.
func (t *Tally) Fatality(now time.Time, l *Life) float64 {
	usual := (t.deaths + 4) / (t.deaths + t.hiccups + 5)
	return min(usual, t.Hazard()/(t.Hazard()+1/now.Sub(l.hiccupAt).Seconds()))
}
