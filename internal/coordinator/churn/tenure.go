package churn

import (
	"iter"
	"math/bits"
	"time"

	"github.com/commonweal/swarmweave/internal/assert"
)

// Some volunteers stay for weeks, and some for minutes. A peer's tenure is how long it has been there without a break,
// and the run's own deaths show what that says of its risk. If they strike at random, it says nothing.

// Tenures are sorted into classes, each four times as long as the last: up to 15 s, a minute, and on to three days and more.
const shortestTenure, tenureClasses = 15 * time.Second, 9

func (l *Life) tenureClass(now time.Time) int {
	spans := max(0, now.Sub(l.presentAt)/shortestTenure)
	return min(tenureClasses-1, (bits.Len64(uint64(spans))+1)/2)
}

// A mortality has, for each class, the deaths that it had, and those that it would have had if all peers were alike.
type mortality [tenureClasses]struct{ seen, expected float64 }

// note takes a death among some lives, which include the victim's. About the last hundred count.
func (m *mortality) note(now time.Time, victim *Life, among iter.Seq[*Life]) {
	const kept = 0.99
	var atRisk [tenureClasses]float64
	all := 0.0
	for l := range among {
		if l.sign < Dead || l == victim {
			atRisk[l.tenureClass(now)]++
			all++
		}
	}
	assert.That(all > 0, "the dead peer is among those at risk")
	for class := range m {
		m[class].seen, m[class].expected = kept*m[class].seen, kept*m[class].expected+atRisk[class]/all
	}
	m[victim.tenureClass(now)].seen++
}

// Frailty is how many times likelier a peer is to die than the usual one.
func (t *Tally) Frailty(now time.Time, l *Life) float64 {
	const doubt = 3 // as if so many deaths had shown its class to be like any other
	count := t.mortality[l.tenureClass(now)]
	return (count.seen + doubt) / (count.expected + doubt)
}
