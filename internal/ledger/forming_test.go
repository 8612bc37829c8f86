package ledger

import (
	"errors"
	"testing"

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
