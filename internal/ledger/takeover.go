package ledger

import (
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/commonweal/swarmweave/internal/pb"
)

// hurry saves a new leader's first write a round trip. Raft sends each follower one entry, and no more until it is
// answered. An answered heartbeat makes it send again, all that it has by then. This one acknowledges nothing.
func (l *Ledger) hurry(ctx context.Context) {
	self := l.server.MemberID()
	for _, voter := range votersAmong(l.server.Cluster().Members()) {
		if voter != self {
			// It names no election term, because etcd tells only that of the last entry that it has applied.
			answer := &raftpb.Message{Type: new(raftpb.MsgHeartbeatResp), From: new(uint64(voter)), To: new(uint64(self))}
			_ = l.server.Process(ctx, answer) // Without it, the write is only slower.
		}
	}
}

// Inheritance returns the kept plans, and each stage's last receipt or nil. It asks no other coordinator: the claim
// has been applied to this copy, and so has all that earlier Terms wrote.
func (t *Term) Inheritance(ctx context.Context) (plans []*pb.Plan, last []*pb.Receipt, err error) {
	l, local := t.ledger, clientv3.WithSerializable()
	if plans, err = readAll[pb.Plan](ctx, l, planKey(0), planKey(never), local); err != nil {
		return nil, nil, err
	}
	last = make([]*pb.Receipt, l.settings.Stages)
	for stage := range l.settings.Stages {
		if last[stage], err = l.lastReceipt(ctx, stage, local); err != nil && !errors.Is(err, ErrUndecided) {
			return nil, nil, err
		}
	}
	return plans, last, nil
}
