package ledger

import (
	"errors"
	"testing"
	"time"
)

// etcd does not give up a call to a silent member when it is stopped.
func TestADamagedMemberThatIsOnlySlowToStopDoesNotEndItsProcess(t *testing.T) {
	t.Parallel()
	n := newRun(t, 1)[0]
	server := n.replica.member()
	server.GoAttach(func() { time.Sleep(2 * server.Cfg.ReqTimeout()) })
	n.replica.quarantine(server, errors.New("damaged"))
	<-server.StopNotify()
}
