package step

import (
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// Nothing is drawn here, so the stages must agree.
func TestAFalseWeightDoesNotCommitBesideAFencedWorkerOfTheLastStage(t *testing.T) {
	const symptom = "weigh the batch as"
	testkit.KnownBug(t, "a-false-weight-passes-beside-a-repair", symptom)
	b := newBench(t, 1)
	delete(b.rates, 3)
	b.tick()
	var totals [2]float64
	for peer, each := range []int{10, 10, 20} {
		owes := b.assignment(uint64(peer)).Owes
		weight := float64(each * owes.CountWithout())
		c := b.sum(uint64(peer), 1, owes, weight)
		b.say(uint64(peer), Account{Contributions: []Contribution{c}})
		b.rounds[peer/2].Averaged = append(b.rounds[peer/2].Averaged, c.ID)
		totals[peer/2] += weight
	}
	if b.tick(); len(b.ended) == 1 && b.ended[0].Phase() == Committed {
		t.Errorf("the step commits, though its stages %s %v", symptom, totals)
	}
}
