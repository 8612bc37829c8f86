package ledger

import (
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestAWriteWaitsForAStalledDiskForAsLongAsItsCallerAllows(t *testing.T) {
	t.Parallel()
	l, _, term := lead(newRun(t, 1))
	commit(t, term, 0, 1)
	database := l.server.Backend().BatchTx()
	database.LockOutsideApply()
	time.AfterFunc(l.server.Cfg.ReqTimeout()+time.Second, database.Unlock)
	testkit.Check(t, term.Commit(within(t, longWait), receipt(0, 1, 1)))
	wantSteps(t, 2, l)
}
