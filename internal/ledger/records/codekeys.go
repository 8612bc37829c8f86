package records

import (
	"context"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Handovers are those of the key that signs code. The ledger only carries them: each reader checks them itself.
func (b *Book) Handovers(ctx context.Context) (identity.Handovers, error) {
	found, err := b.store.Read(ctx, clientv3.OpGet(codeKeysKey))
	if err != nil {
		return nil, err
	}
	keys, err := decode[pb.CodeKeys](found.Value(0))
	return keys.GetHandovers(), err
}

// ExtendHandovers stores a key's, unless the ledger has gone on to another key.
func (b *Book) ExtendHandovers(ctx context.Context, handovers identity.Handovers) error {
	stored, err := update(ctx, b, codeKeysKey, func(kept *pb.CodeKeys) *pb.CodeKeys {
		if len(handovers) > len(kept.GetHandovers()) && handovers.Extends(kept.GetHandovers()) {
			return &pb.CodeKeys{Handovers: handovers}
		}
		return kept
	})
	if err == nil && !handovers.Extends(stored.GetHandovers()) {
		return errors.New("that key for code has been replaced: give the newest with --code-key. " +
			"If you did not replace it, somebody else has the run's key: start a new run")
	}
	return err
}

// ReadHandovers is Handovers, for a ledger that no coordinator runs.
func ReadHandovers(database Database) (identity.Handovers, error) {
	stored, err := database.Get(codeKeysKey)
	if err != nil && !errors.Is(err, ErrNoRecord) {
		return nil, err
	}
	keys, err := decode[pb.CodeKeys](stored)
	return keys.GetHandovers(), err
}

// SetHandovers replaces them in such a ledger.
func SetHandovers(database Database, handovers identity.Handovers) error {
	encoded, err := encode(&pb.CodeKeys{Handovers: handovers})
	database.Put(codeKeysKey, encoded)
	return err
}
