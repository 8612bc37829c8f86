package records

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
)

// A bundle is written in pieces, so that no receipt waits long behind one.
const bundlePieceBytes = 128 << 10

func bundleKey(digest string, piece uint32) string {
	return bundlePrefix + digest + "/" + number(uint64(piece))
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

// PrefixBundles puts before each edition's bundle what prefix makes of it. The bundle keeps its name.
func PrefixBundles(database Database, prefix func(bundle []byte) []byte) error {
	stored, err := database.Get(controlsKey)
	if err != nil && !errors.Is(err, ErrNoRecord) {
		return err
	}
	controls, err := decode[pb.Controls](stored)
	done := map[string]bool{"": true}
	for _, edition := range controls.GetEditions() {
		if digest := hex.EncodeToString(edition.Code); err == nil && !done[digest] {
			done[digest], err = true, prefixBundle(database, digest, prefix)
		}
	}
	return err
}

func prefixBundle(database Database, digest string, prefix func([]byte) []byte) error {
	var pieces []*pb.BundlePiece
	var whole []byte
	for isWhole := false; !isWhole; {
		stored, err := database.Get(bundleKey(digest, uint32(len(pieces))))
		if err != nil {
			return err
		}
		piece, err := decode[pb.BundlePiece](stored)
		if err != nil {
			return err
		}
		pieces, whole, isWhole = append(pieces, piece), append(whole, piece.Data...), piece.Last
	}
	pieces[0].Data = slices.Concat(prefix(whole), pieces[0].Data)
	encoded, err := encode(pieces[0])
	database.Put(bundleKey(digest, 0), encoded)
	return err
}
