package ledger

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// The first to join may apply its own promotion before a busy founder does. That does not make the founder's disk old.
func TestAFounderIsNotOutgrownByItsOwnJoiner(t *testing.T) {
	t.Parallel()
	founder, settings := newNode(t, ""), testSettings()
	settings.Coordinators = 3
	testkit.Check(t, Init(founder.config.Dir, founder.config.Address, settings))
	rep, joiner := founder.openReplica(), newNode(t, testkit.Must(ReadToken(founder.config.Dir)).Encode()).openReplica()
	startUnheard(t, rep)
	ctx := within(t, longWait)
	eventually(t, "the founder lead", func() bool { return rep.becomeVoter(ctx, rep.member()) == nil })
	rep.hearOf(joiner.from)
	own := reportRunning(rep.member(), rep.from)
	reportTwoVoters := func(cluster clusterID) {
		joiner.mu.Lock()
		defer joiner.mu.Unlock()
		joiner.stopped = report{Address: joiner.from, Cluster: cluster, End: own.End, Voters: map[string]types.ID{rep.from: 1, joiner.from: 2}}
	}
	outgrown := func() bool { return errors.Is(rep.checkFormed(ctx, rep.member()), errOutgrown) }

	reportTwoVoters(own.Cluster ^ 1)
	eventually(t, "it yield to another founding", outgrown)
	reportTwoVoters(own.Cluster)
	if outgrown() {
		t.Error("it would stop, and leave its learners without a leader")
	}
}

func TestARestoredRunBeginsOnlyWithAllThree(t *testing.T) {
	t.Parallel()
	old, founder, backup := newRun(t, 1), newNode(t, ""), filepath.Join(t.TempDir(), "backup.zip")
	_, _, term := lead(old)
	commit(t, term, 0, 3)
	testkit.Must(Backup(within(t, longWait), old[0].config.Dir, backup))
	old[0].kill()
	testkit.Check(t, Restore(backup, founder.config.Dir, founder.config.Address, 3))
	token := testkit.Must(ReadToken(founder.config.Dir)).Encode()
	all := []*node{founder, newNode(t, token), newNode(t, token)}
	wantNoRunOf(t, founder, all[1])
	open(all...)
	wantSteps(t, 3, all...)
}

func wantNoRunOf(t *testing.T, founder, other *node) {
	t.Helper()
	founder.begin()
	other.begin()
	eventually(t, "it admitted", func() bool {
		return slices.Contains(testkit.Must(ReadToken(founder.config.Dir)).Coordinators, other.config.Address)
	})
	if time.Sleep(stallLimit); len(founder.opened)+len(other.opened) > 0 {
		t.Fatal("two of three have begun the run")
	}
}
