package controls_test

import (
	"fmt"
	"testing"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestBackupsThatAreMadeAtOnceKeepEachOthersSteps(t *testing.T) {
	span := func(from, to uint64) map[uint32][2]uint64 { return map[uint32][2]uint64{0: {from, to}} }
	begins := func(step uint64) controls.Change { return controls.Change{BackingUp: span(step, step+32)} }
	fails := func(step uint64) controls.Change { return controls.Change{Releases: span(step, step+32)} }
	ends := func(step uint64) controls.Change {
		return controls.Change{BackedUp: span(step, step), Releases: span(step, step+32)}
	}
	for name, c := range map[string]struct {
		changes []controls.Change
		want    string // what is pinned, what is reserved, and whether the last change is told that it is overtaken
	}{
		"both are under way":          {[]controls.Change{begins(10), begins(12)}, "0-0 10-42 12-44 false"},
		"the first is whole":          {[]controls.Change{begins(10), begins(12), ends(10)}, "10-10 12-44 false"},
		"both are whole":              {[]controls.Change{begins(10), begins(12), ends(10), ends(12)}, "12-12 false"},
		"the first ends last":         {[]controls.Change{begins(10), begins(12), ends(12), ends(10)}, "10-12 false"},
		"one of the same step fails":  {[]controls.Change{begins(10), begins(10), fails(10)}, "0-0 10-42 false"},
		"the first was killed":        {[]controls.Change{begins(10), begins(90), ends(90)}, "90-90 false"},
		"the first was only too slow": {[]controls.Change{begins(10), begins(90), ends(90), ends(10)}, "90-90 true"},
	} {
		var now *pb.Controls
		for _, change := range c.changes {
			now = change.After(now)
		}
		pinned, reserved := controls.Pins(now, 0)
		got := ""
		for _, span := range append([]*pb.Span{pinned}, reserved...) {
			got += fmt.Sprintf("%d-%d ", span.GetFromStep(), span.GetToStep())
		}
		got += fmt.Sprint(c.changes[len(c.changes)-1].IsOvertaken(now))
		if got != c.want {
			t.Errorf("if %s, got %s, want %s", name, got, c.want)
		}
	}
}

func TestABackupWhoseReservationWasPushedOutIsToldThatItsLastStepsAreNotKept(t *testing.T) {
	span := func(from, to uint64) map[uint32][2]uint64 { return map[uint32][2]uint64{0: {from, to}} }
	now := controls.Change{BackingUp: span(11, 43)}.After(controls.Change{BackedUp: span(10, 12)}.After(nil))
	for step := range uint64(8) {
		now = controls.Change{BackingUp: span(20+step, 52+step)}.After(now)
	}
	ends := controls.Change{BackedUp: span(11, 14), Releases: span(11, 43)}
	now = ends.After(now)
	if pinned, _ := controls.Pins(now, 0); pinned.ToStep < 14 && !ends.IsOvertaken(now) {
		t.Errorf("it is not told, though only %v is kept", pinned)
	}
}

func TestTheBackupBeforeTheLastStaysPinnedThoughAWriteIsRepeated(t *testing.T) {
	var now *pb.Controls
	for _, step := range []uint64{10, 20, 30, 30} {
		now = controls.Change{}.After(controls.Change{BackedUp: map[uint32][2]uint64{0: {step, step}}}.After(now))
	}
	if before := controls.PinBefore(now, 0); before.GetToStep() != 20 {
		t.Errorf("it is %v", before)
	}
}
