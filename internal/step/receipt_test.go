package step

import "testing"

func TestOnlyMicrobatchesThatWereDoneAgainMayWeighDifferently(t *testing.T) {
	const mean = 10
	for extra, commits := range map[float64]bool{0: true, -mean: true, 2 * mean: true, 7 * mean: false} {
		b := newBench(t, 1)
		b.say(0, Account{Yielded: lowest(b.assignment(0).Owes, 2)})
		b.tick()
		b.finish(48*mean, 52*mean+extra, 50*mean, 50*mean)
		if b.tick(); len(b.ended) != 1 || (b.ended[0].Phase() == Committed) != commits {
			t.Errorf("with %v more for two microbatches, the steps that have ended are %+v", extra, b.ended)
		}
	}
}
