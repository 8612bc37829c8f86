package step

import "testing"

func TestAThirdStepOpensOnlyWhenTheSecondRunsOut(t *testing.T) {
	for depth := 2; depth <= MostDepth; depth++ {
		b := newBench(t, depth)
		b.tick()
		begin := func(peer uint64, cells int) int {
			a := b.Order(Worker{Peer: peer}).Steps[1]
			b.Hear(Report{From: Worker{Peer: peer}, Steps: []Account{{Key: a.Key, Seat: a.Seat.Number, Granted: a.Granted, Begun: cells}}})
			b.tick()
			return len(b.Open())
		}
		if open := begin(0, 20); open != 2 {
			t.Errorf("%d steps are open while all have seconds of work", open)
		}
		if open := begin(2, 50); open != 2 {
			t.Errorf("%d steps are open for a later stage's sake", open)
		}
		if open := begin(0, 45); open != depth {
			t.Errorf("%d steps of %d are open as half of the first stage runs out", open, depth)
		}
	}
}
