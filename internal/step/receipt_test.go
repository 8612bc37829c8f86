package step

import "testing"

func TestOnlyMicrobatchesWhoseLossWasComputedAgainMayWeighDifferently(t *testing.T) {
	const mean = 10
	for name, c := range map[string]struct {
		by        uint64
		reweighed int
		extra     float64
		commits   bool
	}{
		"two were only shed":           {2, 0, mean, false},
		"two weigh less":               {2, 2, -mean, true},
		"two weigh more":               {2, 2, 2 * mean, true},
		"two weigh far more":           {2, 2, 7 * mean, false},
		"a worker without losses says": {1, 2, mean, false},
	} {
		b := newBench(t, 1)
		b.say(0, Account{Yielded: lowest(b.assignment(0).Owes, 2)})
		b.tick()
		b.say(c.by, Account{Reweighed: c.reweighed})
		b.finish(48*mean, 52*mean+c.extra, 50*mean, 50*mean)
		if b.tick(); len(b.ended) != 1 || (b.ended[0].Phase() == Committed) != c.commits {
			t.Errorf("%s: the steps that have ended are %+v", name, b.ended)
		}
	}
}

func TestTheLossesOfAFencedWorkerMayWeighDifferentlyAndNoOtherCells(t *testing.T) {
	for dead, commits := range map[uint64]bool{1: false, 3: true} {
		b := newBench(t, 1)
		delete(b.rates, dead)
		b.tick()
		for peer := range b.rates {
			owes := b.assignment(peer).Owes
			c := b.sum(peer, 1, owes, float64(owes.CountWithout()*int(10+peer/2)))
			b.say(peer, Account{Contributions: []Contribution{c}})
			b.rounds[peer/2].Averaged = append(b.rounds[peer/2].Averaged, c.ID)
		}
		if b.tick(); len(b.ended) != 1 || (b.ended[0].Phase() == Committed) != commits {
			t.Errorf("without worker %d, the steps that have ended are %+v", dead, b.ended)
		}
	}
}
