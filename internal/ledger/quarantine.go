package ledger

import (
	"log/slog"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// stopLimit is how long a member may take to stop. etcd first ends its calls to the others, in turn, and waits 7 s for each that is silent.
const stopLimit = 40 * time.Second

// quarantine takes a member whose copy is damaged out of service. Opening the ledger again then replaces the copy.
func (rep *replica) quarantine(server *etcdserver.EtcdServer, damage error) {
	if _, already := rep.quarantined.LoadOrStore(server, damage); already {
		return
	}
	logDamage(rep.log, damage)
	go func() {
		// A damaged page can leave etcd stuck with its locks held. Then only a new process helps: see crash.go.
		defer time.AfterFunc(stopLimit, func() { panic(damage) }).Stop()
		handOver(server)
		server.HardStop()
	}()
}

func logDamage(log *slog.Logger, damage error) {
	log.Error("this coordinator answers nobody until it has a sound copy; check its disk", "error", damage)
}

// damageOf returns why a member is in quarantine, or nil.
func (rep *replica) damageOf(server *etcdserver.EtcdServer) error {
	damage, _ := rep.quarantined.Load(server)
	err, _ := damage.(error)
	return err
}
