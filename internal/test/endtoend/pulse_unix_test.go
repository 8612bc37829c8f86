//go:build unix

package endtoend_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// Only its probe hangs, on a pipe that nobody reads. So it goes on asking the leader for glances, as it would on a hung disk.
func TestStatusShowsACoordinatorAsMissingWhileItsDiskHangs(t *testing.T) {
	s := newRun(t, oneGroup, func(settings *pb.Settings) { settings.Coordinators = 3 })
	all := []ledger.Config{s.founder}
	for i := 1; i < 3; i++ {
		all = append(all, ledger.Config{Dir: fmt.Sprint(s.founder.Dir, i), Address: testkit.CoordinatorAddress(t), JoinToken: s.token.Encode(), Log: s.log})
	}
	s.coordinateAll(all)
	var spare ledger.Config
	s.awaitOverview("two stand by", func(o observe.Overview) bool {
		spares := slices.DeleteFunc(slices.Clone(all), func(c ledger.Config) bool { return stateIn(o, c.Address) != observe.StandingBy })
		if len(spares) == 2 {
			spare = spares[1]
		}
		return len(spares) == 2
	})

	pipe, pulse := filepath.Join(s.dir, "pipe"), filepath.Join(spare.Dir, "pulse")
	testkit.Check(t, syscall.Mkfifo(pipe, 0o600))
	mend := func() {
		_ = os.Remove(pulse)
		reader := testkit.Must(os.OpenFile(pipe, os.O_RDWR, 0))
		t.Cleanup(func() { reader.Close() })
	}
	defer mend()
	testkit.Check(t, os.Link(pipe, pulse+".new"))
	testkit.Check(t, os.Rename(pulse+".new", pulse))
	s.awaitOverview("it missing", func(o observe.Overview) bool {
		return stateIn(o, spare.Address) == observe.Missing && s.countLines("disk does not answer") > 0
	})
	mend()
	s.awaitOverview("it back", func(o observe.Overview) bool { return stateIn(o, spare.Address) != observe.Missing })
}

func stateIn(o observe.Overview, address string) string {
	for _, c := range o.Coordinators {
		if c.Address == address {
			return c.State
		}
	}
	return observe.Missing
}
