package records

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A bundle is written in pieces, so that no receipt waits long behind one.
const bundlePieceBytes = 128 << 10

func bundleKey(digest string, piece uint32) string {
	return "bundle/" + digest + "/" + number(uint64(piece))
}

// StoreBundle keeps a run's code for good, as a rewind or a replay may need any that it has had.
func (b *Book) StoreBundle(ctx context.Context, digest string, bundle []byte) error {
	pieces := slices.Collect(slices.Chunk(bundle, bundlePieceBytes))
	for i, data := range pieces {
		encoded, err := encode(&pb.BundlePiece{Data: data, Last: i == len(pieces)-1})
		if err == nil {
			_, err = b.store.Insist(ctx, nil, []clientv3.Op{clientv3.OpPut(bundleKey(digest, uint32(i)), encoded)}, nil)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// BundlePiece returns nil if there is no such piece.
func (b *Book) BundlePiece(ctx context.Context, digest string, index uint32) (*pb.BundlePiece, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(bundleKey(digest, index)))
	if err != nil || found.Value(0) == nil {
		return nil, err
	}
	return decode[pb.BundlePiece](found.Value(0))
}
