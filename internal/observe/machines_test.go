package observe

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestFailuresAreGroupedAndBounded(t *testing.T) {
	var m Machines
	now := time.Now()
	for id := range uint64(5) {
		m.Hear(now, id, "ada", &pb.MachineReport{Gpus: "small", Error: fmt.Sprintf("tried for %d.5 GiB", 7*id), Failures: 2, HasRecovered: id == 0})
	}
	for id := range uint64(30) {
		odd := strings.Repeat("\x1b", int(id)) + "z" + strings.Repeat("\u202e", 1000)
		m.Hear(now, 100+id, "eve", &pb.MachineReport{Gpus: odd, Release: odd, Error: odd})
	}
	fleet := m.Fleet(now, []uint64{4})
	if first := fleet.Failures[0]; first.Machines != 4 || first.Failing != 3 || first.Times != 8 || first.GPUs[0] != (Tally{"small", 4}) {
		t.Errorf("the commonest failure is %+v", first)
	}
	if all := fmt.Sprint(fleet); len(fleet.Failures) != mostGroups || len(all) > 10_000 || strings.ContainsAny(all, "\x1b\u202e") {
		t.Errorf("%d failures are shown, as %q", len(fleet.Failures), all)
	}
	if later := m.Fleet(now.Add(time.Hour), nil); len(later.GPUs) > 0 || len(later.Failures) == 0 {
		t.Errorf("an hour later, there is %+v", later)
	}
	if m.Fleet(now.Add(day), nil); len(m.byID) > 0 {
		t.Errorf("a day later, %d machines are kept", len(m.byID))
	}
}
