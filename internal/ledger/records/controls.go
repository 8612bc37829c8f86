package records

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
)

// ChangeControls stores what change makes of the organiser's controls, and returns it.
func (b *Book) ChangeControls(ctx context.Context, change func(*pb.Controls) *pb.Controls) (*pb.Controls, error) {
	return update(ctx, b, controlsKey, change)
}

// ControlsAtHand returns the newest controls in this coordinator's copy. They are empty if there are none.
func (b *Book) ControlsAtHand(ctx context.Context) (*pb.Controls, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(controlsKey, clientv3.WithSerializable()))
	if err != nil {
		return nil, err
	}
	return decode[pb.Controls](found.Value(0))
}
