package control

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A Mailbox holds the one message that waits for a stream. Messages carry whole states, so a slow stream
// costs its reader old news, and its writer nothing.
type Mailbox[M any] struct {
	merge func(older, newer *M) *M
	full  chan struct{}

	mu      sync.Mutex
	waiting *M
}

// NewMailbox returns an empty mailbox. Merge says what is left of a message that another overtakes.
func NewMailbox[M any](merge func(older, newer *M) *M) *Mailbox[M] {
	return &Mailbox[M]{merge: merge, full: make(chan struct{}, 1)}
}

// Put never blocks.
func (b *Mailbox[M]) Put(message *M) {
	b.mu.Lock()
	if b.waiting != nil {
		message = b.merge(b.waiting, message)
	}
	b.waiting = message
	b.mu.Unlock()
	select {
	case b.full <- struct{}{}:
	default:
	}
}

// Drain sends the mailbox's messages until that fails or ctx ends.
func (b *Mailbox[M]) Drain(ctx context.Context, send func(*M) error) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-b.full:
		}
		b.mu.Lock()
		message := b.waiting
		b.waiting = nil
		b.mu.Unlock()
		if message != nil {
			if err := send(message); err != nil {
				return err
			}
		}
	}
}

// MergeReports keeps the hello of a report that was never sent, if its schedule is still the one followed.
func MergeReports(older, newer *pb.Report) *pb.Report {
	if older.Hello.GetSchedule() == nil || newer.Hello != nil || older.Epoch != newer.Epoch || older.Serial != newer.Serial {
		return newer
	}
	merged := proto.CloneOf(newer) // other lines may be sending it
	merged.Hello = older.Hello
	return merged
}

// MergeOrders keeps from an order that was never sent whatever the next one does not replace.
func MergeOrders(older, newer *pb.Order) *pb.Order {
	if newer.Coordinators == nil {
		newer.Coordinators = older.Coordinators
	}
	if newer.Revoked == nil {
		newer.Revoked = older.Revoked
	}
	newer.LastSteps = WithLastSteps(older.LastSteps, newer.LastSteps)
	newer.HistoryLost, newer.CopyWanted = newer.HistoryLost || older.HistoryLost, newer.CopyWanted || older.CopyWanted
	newer.SeenAs, newer.Controls = cmp.Or(newer.SeenAs, older.SeenAs), cmp.Or(newer.Controls, older.Controls)
	newer.Rings = append(older.Rings[max(0, len(older.Rings)-mostRings):], newer.Rings...)
	if newer.Epoch == 0 { // no conductor's, so it replaces only news
		older.Coordinators, older.Revoked, older.SeenAs, older.Rings = newer.Coordinators, newer.Revoked, newer.SeenAs, newer.Rings
		older.Controls, older.LastSteps, older.CopyWanted = newer.Controls, newer.LastSteps, newer.CopyWanted
		return older
	}
	if older.Epoch == newer.Epoch {
		newer.Receipt = cmp.Or(newer.Receipt, older.Receipt)
		newer.Schedule = cmp.Or(newer.Schedule, older.Schedule)
		newer.Work = cmp.Or(newer.Work, older.Work)
		newer.Pace = cmp.Or(newer.Pace, older.Pace)
		for _, duty := range newer.Duties {
			if i := slices.IndexFunc(older.Duties, func(d *pb.Duty) bool { return d.Stage == duty.Stage }); i >= 0 {
				duty.Schedule = cmp.Or(duty.Schedule, older.Duties[i].Schedule)
			}
		}
	}
	return newer
}

// WithLastSteps keeps one receipt of each stage. It changes neither list.
func WithLastSteps(older, newer []*pb.Receipt) []*pb.Receipt {
	return append(slices.DeleteFunc(slices.Clone(older), func(old *pb.Receipt) bool {
		return slices.ContainsFunc(newer, func(r *pb.Receipt) bool { return r.Stage == old.Stage })
	}), newer...)
}
