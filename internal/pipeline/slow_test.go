package pipeline_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/pipeline/station"
)

// runWithoutFaults draws a swarm whose links and computers may be very slow, and wants all its microbatches.
func runWithoutFaults(t *testing.T, seed uint64) {
	const mbit = 125e3
	random := rand.New(rand.NewPCG(seed, 9))
	pick := func(among ...float64) float64 { return among[random.IntN(len(among))] }
	stages := make([][]*peer, 2+random.IntN(3))
	usualS, natShare := pick(0.05, 0.5, 3), pick(0, 0.5, 0.9)
	for i := range stages {
		for range 1 + random.IntN(4) {
			stages[i] = append(stages[i], &peer{
				up: mbit * pick(2.5, 10, 20, 100), down: mbit * pick(50, 100), computeS: usualS * pick(0.3, 1, 1, 3), natted: random.Float64() < natShare,
			})
		}
	}
	stages[random.IntN(len(stages))][0].natted = false
	s := newSwarm(t, &pb.Pipeline{
		Microbatches: uint32(pick(4, 12, 24)), ActivationBytes: uint32(pick(2e4, 3e5, 1e6)), Ring: random.IntN(4) == 0, EqualMicrobatches: random.IntN(5) == 0,
	}, stages)
	s.dealer.Deadline = seconds(pick(10, 30))
	untimed, overrates := random.IntN(3) == 0, random.IntN(3) == 0
	for _, p := range slices.Concat(stages...) {
		if untimed {
			p.station = station.New(p.id, p.life)
		}
		if overrates && random.IntN(3) == 0 {
			p.overratedBy = 4
		}
		p.station.Measure(&pb.Estimate{Up: float32((1 + p.overratedBy) * p.up), Down: float32((1 + p.overratedBy) * p.down)})
	}
	if tookS := s.run(); slices.Min(s.finished()) != int(s.settings.Microbatches) {
		t.Errorf("seed %d: the stages finished %v of %d in %.0f s", seed, s.finished(), s.settings.Microbatches, tookS)
	}
}

func TestASlowStepIsNotCutShortWhileItsMicrobatchesComeBack(t *testing.T) {
	runWithoutFaults(t, 550)
	runWithoutFaults(t, 865)
}

// All that these swarms send goes through one relay of 2.5 Mbit/s, so the first microbatch needs over ten deadlines to come back.
func TestASlowStepIsNotCutShortWhileItsMicrobatchesGoOn(t *testing.T) {
	for _, seed := range []uint64{1402, 1660, 1758} {
		runWithoutFaults(t, seed)
	}
}

func TestAMicrobatchWaitsForANeighbourBehindAFullRelay(t *testing.T) { runWithoutFaults(t, 323) }

func TestAnOverratedRelayCostsNoMicrobatches(t *testing.T) {
	runWithoutFaults(t, 281)
}

func TestAParcelIsNotBegunAnewWhileNotesWaitInARelay(t *testing.T) { runWithoutFaults(t, 258) }

func TestMicrobatchesThatGetOnTogetherAreWaitedFor(t *testing.T) {
	for _, seed := range []uint64{2250, 2332, 3825} {
		runWithoutFaults(t, seed)
	}
}
