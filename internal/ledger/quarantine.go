package ledger

import (
	"context"
	"errors"
	"io"
	"math"
	"runtime/debug"
	"time"

	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// quarantine takes a member whose copy is damaged out of service. Opening the ledger again then replaces the copy.
func (rep *replica) quarantine(server *etcdserver.EtcdServer, damage error) {
	if _, already := rep.quarantined.LoadOrStore(server, damage); already {
		return
	}
	rep.logDamage(damage)
	go func() {
		handOver(server)
		rep.restart() // That is safer than stopping, for which etcd writes to the database once more.
		server.HardStop()
	}()
}

func (rep *replica) logDamage(damage error) {
	rep.log.Error("this coordinator answers nobody until it has a sound copy; check its disk", "error", damage)
}

// damageOf returns why a member is in quarantine, or nil.
func (rep *replica) damageOf(server *etcdserver.EtcdServer) error {
	damage, _ := rep.quarantined.Load(server)
	err, _ := damage.(error)
	return err
}

// etcd maps its database into memory, so it may meet a damaged page before a scrub does. It then panics with its locks
// held, and cannot even be stopped. The rest of this file turns that into a restart of the process. One reader is out of
// reach: every four seconds, a goroutine of etcd's own looks up the database's version. If that is first, we crash.

// hookPanics routes etcd's panics to a panicHook. etcd reports to its logger those that it raises, and those of the jobs in
// which it applies the log, and guarded does the same for our calls. commitRegularly makes its commits one of those.
func (rep *replica) hookPanics(config *config.ServerConfig) {
	// Touching a mapped page that is gone is fatal, unless the goroutine has asked for a panic. Each of etcd's jobs
	// consults the logger before it touches one, and no other code of ours runs on their goroutines.
	askForPanics := zapcore.NewCore(zapcore.NewJSONEncoder(zapcore.EncoderConfig{}), zapcore.AddSync(io.Discard), zap.LevelEnablerFunc(func(zapcore.Level) bool {
		debug.SetPanicOnFault(true)
		return false
	}))
	config.Logger = config.Logger.WithOptions(zap.WithPanicHook(panicHook{rep}), zap.WithFatalHook(panicHook{rep}),
		zap.WrapCore(func(core zapcore.Core) zapcore.Core { return zapcore.NewTee(askForPanics, core) }))
	config.BackendBatchInterval = math.MaxInt64
}

// guarded makes a call that may touch the member's database.
func guarded(server *etcdserver.EtcdServer, call func()) {
	debug.SetPanicOnFault(true)
	defer func() {
		if reason := recover(); reason != nil {
			server.Logger().Panic("using the database failed", zap.Any("reason", reason))
		}
	}()
	call()
}

// commitInterval is etcd's own.
const commitInterval = 100 * time.Millisecond

// commitRegularly writes what the member has applied to its database, until it stops.
func commitRegularly(server *etcdserver.EtcdServer) {
	_ = whileRunning(context.Background(), server, func(ctx context.Context) error { // It ends only with the member.
		for committed := uint64(0); pause(ctx, commitInterval) == nil; {
			if applied := server.AppliedIndex(); applied != committed {
				server.KV().Commit()
				committed = applied
			}
		}
		return nil
	})
}

// A panicHook restarts the process if damage explains a panic. Any other is a bug, or a full disk, and takes its course.
type panicHook struct{ *replica }

func (h panicHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	if _, _, err := verifyStopped(h.folder.dataDir()); errors.Is(err, ErrDamaged) {
		h.logDamage(err)
		h.restart()
	}
	zapcore.WriteThenPanic.OnWrite(entry, fields)
}
