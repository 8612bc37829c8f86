package outside_test

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// age leaves the ledger only its last two receipts, as thousands of steps would.
func (s *swarm) age() {
	killAll(s.coordinator)
	var l *ledger.Ledger
	testkit.Eventually(s, "the ledger free", func() bool { // the worker outlives its supervisor for a moment
		l, _ = ledger.Open(s.ctx, ledger.Config{Dir: filepath.Join(s.dir, "run"), Address: s.address})
		return l != nil
	})
	testkit.Check(s, l.Prune(s.ctx, records.Retention{ReceiptsPerStage: 2, ReceiptBytes: 1 << 20, NewestPlans: 64, Volunteers: 64}))
	l.Close()
	s.coordinator = s.start((*exec.Cmd).Start, "coordinator", "--dir=run")
}

func TestARestartKeepsACheckpointThatIsOlderThanTheReceipts(t *testing.T) {
	s := newSwarm(t, testkit.CoordinatorAddress(t))
	ada, ben, archive := s.enlist("ada", 1), s.enlist("ben", 3), s.startArchive("0")
	for range 5 {
		s.archiveSteps(2, ada, ben)
	}
	s.age()
	s.archiveSteps(1, ada, ben)
	s.rewind(2)
	s.follow(ada, ben)
	killAll(ada.process, ben.process, archive)
	s.wantNewcomerTrue("ada") // in her old folder
	if aside := testkit.Must(filepath.Glob(filepath.Join(s.dir, "ada", "set-aside", "stage-0-step-2-*"))); aside != nil {
		t.Errorf("she has set aside %v", aside)
	}
}
