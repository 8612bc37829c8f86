package ledger

import (
	"context"
	"os"
	"path/filepath"
	"time"
)

// A member answers raft's heartbeats and ours without its disk, and the others confirm writes without it. So each
// tries its own disk, and tells them if that hangs.

const (
	pulseFile  = "pulse"
	pulseEvery = time.Second
)

// probeDisk returns when ctx ends.
func (m *monitor) probeDisk(ctx context.Context) {
	for pause(ctx, pulseEvery) == nil {
		done := make(chan struct{})
		go func() {
			defer close(done)
			m.pulse(ctx)
		}()
		select {
		case <-done:
		case <-time.After(callTimeout):
			m.hung.Store(true)
			m.replica.log.Error("this coordinator's disk does not answer, so it is no spare: check the disk", "dir", m.replica.folder.dir)
			<-done
			m.hung.Store(false)
		}
	}
}

// pulse waits for the database's writer, and for a write of its own. It only times them: etcd meets any error itself.
func (m *monitor) pulse(ctx context.Context) {
	_ = whileRunning(ctx, m.server, func(context.Context) error {
		database := m.server.Backend().BatchTx()
		database.LockOutsideApply()
		database.Unlock()
		return nil
	})
	m.outlook.Look(m.replica.folder.dir)
	if file, err := os.OpenFile(filepath.Join(m.replica.folder.dir, pulseFile), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_, _ = file.WriteString("\n")
		_ = file.Sync()
		_ = file.Close()
	}
}
