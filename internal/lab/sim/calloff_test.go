package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

// newLongStep has two stages of three, whose workers each compute for six deadlines, and upload for half of one.
func newLongStep(t *testing.T, overlap bool) paced {
	t.Helper()
	pipeline := &pb.Pipeline{Microbatches: 18, ActivationBytes: 2560, Overlap: overlap}
	p := paced{world: newScripted(Churn, stormy, 6, &pb.Settings{Stages: 2, DeadlineMs: 5000, Pipeline: pipeline}), t: t}
	always := []span{{0, p.calmAt}}
	p.judge.disturbances, p.judge.weather, p.judge.throttles = always, always, always
	for _, m := range p.machines {
		m.computeTakes, m.delay, m.up.rate, m.down.rate = 5*time.Second, 10*time.Millisecond, 10_000, 1e6
		m.peer.station.Trial(m.computeTakes)
	}
	if *tells {
		p.transcript = t.Output()
	}
	p.play(warmUp)
	p.openRound()
	p.commit(1)
	return p
}

func TestNoFaultInTheUploadAbortsALongStep(t *testing.T) {
	t.Parallel()
	faults, delays := churnFaults[:1], []time.Duration{100 * time.Millisecond}
	if *seeds > usualSeeds {
		faults, delays = churnFaults, append(delays, 0, 500*time.Millisecond, time.Second, 2*time.Second)
	}
	for _, f := range faults {
		for _, overlap := range []bool{false, true} {
			for _, leaderDiesAfter := range []time.Duration{0, 4 * time.Second, 7 * time.Second} {
				t.Run(fmt.Sprintf("%s, overlap %v, an election after %v", f.name, overlap, leaderDiesAfter), func(t *testing.T) {
					t.Parallel()
					calledOff := 0
					for _, delay := range delays {
						p := newLongStep(t, overlap)
						key := stepKey{1, p.ledger.openStep(0) + 1}
						for end := p.now + 5*time.Minute; p.judge.clocks[key] == nil; {
							if broken := p.play(p.now + 10*time.Millisecond); broken != nil || p.now > end {
								t.Fatalf("the round does not begin: %v", broken)
							}
						}
						p.after(delay, func() { p.strikeOne(p.byID[p.ledger.placed(1, key.step)[0]], f, time.Minute) })
						if leaderDiesAfter > 0 {
							p.after(leaderDiesAfter, func() { p.strike(election, time.Second) })
						}
						p.commit(3)
						calledOff += p.tally.CalledOff
					}
					if calledOff == 0 && f.name == churnFaults[0].name {
						t.Error("no round was called off")
					}
				})
			}
		}
	}
}
