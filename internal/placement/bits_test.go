package placement

import (
	"math"
	"testing"

	"github.com/commonweal/swarmweave/internal/allreduce/precision"
	"github.com/commonweal/swarmweave/internal/vector"
	"github.com/commonweal/swarmweave/internal/vector/quantize"
)

// withSlowLines has so many lines of 20 Mbit/s behind NAT among 24 peers. The others have 400.
func withSlowLines(slow int) (Swarm, Work) {
	swarm, work := alike(24, 400, 400), pipelined(1, 2000)
	for i := range slow {
		swarm.Peers[i].Up, swarm.Peers[i].Down, swarm.Peers[i].Reachable = 20*mbit, 200*mbit, false
	}
	work.VectorBytes, work.Noise, work.ActivationBytes, work.ComputeS = 80e6, 0.05, 0.1e6, 0.05
	return swarm, work
}

func TestAStagesRoundIsAsLongAsPackagePrecisionWouldMakeIt(t *testing.T) {
	for _, slow := range []int{0, 1, 4, 12, 20} {
		swarm, work := withSlowLines(slow)
		m := must(newModel(swarm, work))
		l := rough{m}.Stage(0, m.everyone())
		problem := precision.Problem{Vector: vector.Layout{Values: 20e6, ChunkValues: vector.ChunkValues}.Quantized(quantize.OneBit), Noise: work.Noise}
		for _, p := range m.peers {
			problem.Parties = append(problem.Parties, precision.Party{Up: p.Up, Down: p.Down, Pull: math.Sqrt(p.rate[alone]), Sends: true, Receives: true, Owns: p.owns})
		}
		if wantS := problem.Shortest().Seconds; !near(l.transferS, wantS, 0.15) { // the rates are up to 8% apart
			t.Errorf("with %d slow lines the bytes take %.2f s, not %.2f", slow, l.transferS, wantS)
		}
	}
}

func TestSlowLinesThatCrowdOneStageLengthenItsRound(t *testing.T) {
	swarm, work := withSlowLines(8)
	work.Stages, work.Overlap = 2, true
	roundS := func(first ...uint64) float64 {
		plan := Plan{Stages: [][][]uint64{{nil}, {nil}}}
		for id := range uint64(24) {
			plan = plan.With(id, 1)
		}
		for _, id := range first {
			plan = plan.With(id, 0)
		}
		return must(Predict(plan, swarm, work)).Stages[0].AveragingS
	}
	if few, many := roundS(0, 8, 9, 10, 11, 12, 13, 14), roundS(0, 1, 2, 3, 4, 5, 8, 9); many < 1.5*few {
		t.Errorf("its bytes take %.2f s with one of them, and %.2f s with six", few, many)
	}
}
