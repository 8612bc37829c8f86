package guard_test

import (
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// What docs/threat-model.md says that a hostile member can still do to the guard.

const liarsBug = "a-liar-can-bias-or-stop-a-stage"

// It keeps silent in the sums, which must then leave room for its part.
func TestNoOwnerHalvesItsSlices(t *testing.T) {
	testkit.KnownBug(t, liarsBug, "a false result commits")
	s := newStage(t, 16, 4, 4, 4)
	s.run(5, s.allCount)
	s.volunteers[0].mean, s.volunteers[0].measures = times(0.5), func(m *pb.Measures) { m.Residuals = nil }
	if s.round(); !s.isTrue && s.aborted == "" {
		t.Error("a false result commits")
	}
}

func TestFalseSumsAbortNoLateStep(t *testing.T) {
	testkit.KnownBug(t, liarsBug, "the members' gradients do not bear out the average")
	s := newStage(t, 4, 4, 4, 4)
	s.isLate, s.volunteers[3].measures = true, spoilSums
	if s.run(1, s.allCount); s.aborted != "" {
		t.Error(s.aborted)
	}
}

func TestWildActivationsBesideOneNeighbourSuspendTheirSender(t *testing.T) {
	testkit.KnownBug(t, liarsBug, "it has raised no alarm")
	g := settled()
	for step := range 20 {
		g = hear(step, g, 3, slices.Concat(sound(2), sound(3), []word{{1, ada, 20, false}})...)
	}
	if alarmsOf(g, 1) == 0 {
		t.Error("it has raised no alarm")
	}
}

func TestTwoNeighboursFrameNobody(t *testing.T) {
	testkit.KnownBug(t, liarsBug, "the honest peer 1 is suspended")
	g := settled()
	for step := range 3 {
		g = hear(step, g, 3, slices.Concat(sound(2), sound(3), both(1, 20))...)
	}
	for _, one := range g.Suspensions {
		t.Errorf("the honest peer %d is suspended", one.Id)
	}
}
