package ledger

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

// Resign passes the lead to a coordinator that can be heard, if this one leads and there is one. It does not wait for
// the outcome. Close hands over to etcd's favourite, but here it is any: the favourite may be resigning too.
func (l *Ledger) Resign() { l.resignTo(l.Heard()) }

func (l *Ledger) resignTo(heard []string) {
	if leaderOf(l.server) != l.folder.address || len(heard) == 0 || !l.resigning.CompareAndSwap(false, true) {
		return
	}
	successor := votersAmong(l.server.Cluster().Members())[heard[rand.IntN(len(heard))]]
	go func() {
		defer l.resigning.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), electionTicks*tick) // Raft gives up then too.
		defer cancel()
		_ = l.server.MoveLeader(ctx, uint64(l.server.MemberID()), uint64(successor)) // Leads shows whether it worked.
	}()
}

// HearsAll says whether all the other voters are up and have caught up, so that this one could restart without waiting.
func (l *Ledger) HearsAll() bool { return len(l.Heard()) == l.Voters()-1 }

// Heard lists the other voters whose heartbeats arrive, and whose disks answer.
func (l *Ledger) Heard() (addresses []string) {
	if m := l.replica.monitor.Load(); m != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		addresses = m.detector.sound()
	}
	return addresses
}

// Hangs says whether another coordinator has last said that its disk does not answer.
func (l *Ledger) Hangs(address string) (hangs bool) {
	if m := l.replica.monitor.Load(); m != nil {
		m.with(func(d *detector, _ time.Duration) {
			hangs = d.neighbours[address] != nil && d.neighbours[address].last.Hung
		})
	}
	return hangs
}

// IsSound says whether a coordinator is this one or is heard by it, and has a disk that answers.
func (l *Ledger) IsSound(address string) (sound bool) {
	m := l.replica.monitor.Load()
	if address == l.folder.address {
		return m == nil || !m.hung.Load()
	}
	if m != nil {
		m.with(func(d *detector, _ time.Duration) { sound = slices.Contains(d.sound(), address) })
	}
	return sound
}
