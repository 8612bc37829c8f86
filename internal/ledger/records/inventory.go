package records

import (
	"context"
	"crypto/sha256"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
)

// Witnesses keep the records on which the next steps rest. Those are cut into pieces that are named by their digests, so
// that a witness fetches only what has changed. Receipts and deals change with each step, and come with a receipt's proof.

const (
	inventoryPieceBytes = 256 << 10
	// A stage that lags by more plans goes on under an older one.
	inventoryPlans = 8
)

// witnessed begin the keys that an inventory lists.
var witnessed = []string{
	recipeKey, controlsKey, codeKeysKey, editionPrefix, firstWeightsPrefix, bundlePrefix, checkpointPrefix, planPrefix, revokedPrefix, withdrawnPrefix,
}

// A Copy is an inventory with its pieces. Do not change it.
type Copy struct {
	Inventory *pb.Inventory
	// Pieces are by digest.
	Pieces  map[[sha256.Size]byte][]byte
	bunches map[bunchName]*pb.Inventory_Bunch
}

// A bunchName changes with any of its records.
type bunchName struct {
	from, to string
	count    int
	revision int64
}

// bunchOf gives records that change together, or never, the same name.
func bunchOf(key string) string {
	if strings.HasPrefix(key, planPrefix) || !strings.Contains(key, "/") {
		return key
	}
	return path.Dir(key)
}

// list returns the witnessed records' bunches and their stamp, at a revision of this coordinator's copy.
func (b *Book) list(ctx context.Context) (names []bunchName, inventory *pb.Inventory, revision int64, err error) {
	gets := []clientv3.Op{clientv3.OpGet(credenceKey, clientv3.WithSerializable())}
	for _, prefix := range witnessed {
		gets = append(gets, clientv3.OpGet(prefix, clientv3.WithPrefix(), clientv3.WithKeysOnly(), clientv3.WithSerializable()))
	}
	found, err := b.store.Read(ctx, gets...)
	if err != nil {
		return nil, nil, 0, err
	}
	credence, err := decode[pb.Credence](found.Value(0))
	if err != nil {
		return nil, nil, 0, err
	}
	stamp := &pb.Stamp{Lineage: max(credence.PardonedBelow, credence.RecoveredAt)}
	for i, prefix := range witnessed {
		pairs := found.pairs(i + 1)
		if prefix == planPrefix {
			pairs = pairs[max(0, len(pairs)-inventoryPlans):]
		}
		for _, pair := range pairs {
			if key := string(pair.Key); len(names) == 0 || bunchOf(names[len(names)-1].from) != bunchOf(key) {
				names = append(names, bunchName{from: key})
			}
			names[len(names)-1].add(pair)
			stamp.Revision = max(stamp.Revision, pair.ModRevision)
		}
	}
	told := &pb.Credence{PardonedBelow: credence.PardonedBelow, PardonedPlan: credence.PardonedPlan, DoubtfulFrom: credence.DoubtfulFrom, Archives: credence.Archives}
	return names, &pb.Inventory{Stamp: stamp, Credence: told}, found.Header.Revision, nil
}

func (n *bunchName) add(pair *mvccpb.KeyValue) {
	n.to, n.count, n.revision = string(pair.Key)+"\x00", n.count+1, max(n.revision, pair.ModRevision)
}

// Copy reads what has changed in this coordinator's ledger since an earlier one, which may be nil.
func (b *Book) Copy(ctx context.Context, earlier *Copy) (*Copy, error) {
	names, inventory, revision, err := b.list(ctx)
	if err != nil {
		return nil, err
	}
	c := &Copy{Inventory: inventory, Pieces: map[[sha256.Size]byte][]byte{}, bunches: map[bunchName]*pb.Inventory_Bunch{}}
	for _, name := range names {
		var bunch *pb.Inventory_Bunch
		if earlier != nil && earlier.bunches[name] != nil {
			bunch = earlier.bunches[name]
			for _, digest := range bunch.Pieces {
				c.Pieces[[sha256.Size]byte(digest)] = earlier.Pieces[[sha256.Size]byte(digest)]
			}
		} else if bunch, err = b.readBunch(ctx, name, revision, c); err != nil {
			return nil, err
		}
		c.bunches[name], inventory.Bunches = bunch, append(inventory.Bunches, bunch)
	}
	return c, nil
}

// readBunch adds its pieces to a copy.
func (b *Book) readBunch(ctx context.Context, name bunchName, revision int64, into *Copy) (*pb.Inventory_Bunch, error) {
	get := clientv3.OpGet(name.from, clientv3.WithRange(name.to), clientv3.WithRev(revision), clientv3.WithSerializable())
	found, err := b.store.Try(ctx, nil, []clientv3.Op{get}, nil) // once, as that revision may be compacted
	if err != nil {
		return nil, err
	}
	all := &pb.Records{}
	for _, pair := range found.pairs(0) {
		all.Records = append(all.Records, &pb.Records_Record{Key: string(pair.Key), Value: pair.Value})
	}
	encoded, err := proto.Marshal(all)
	bunch := &pb.Inventory_Bunch{IsBulky: strings.HasPrefix(name.from, bundlePrefix)}
	for piece := range slices.Chunk(encoded, inventoryPieceBytes) {
		digest := sha256.Sum256(piece)
		bunch.Pieces, into.Pieces[digest] = append(bunch.Pieces, digest[:]), piece
	}
	return bunch, err
}

// Lacks returns the digests of the pieces that are missing, and whether there is more than code among them.
func (c *Copy) Lacks() (digests [][]byte, isMoreThanCode bool) {
	for _, bunch := range c.Inventory.GetBunches() {
		for _, digest := range bunch.Pieces {
			if c.Pieces[[sha256.Size]byte(digest)] == nil {
				digests, isMoreThanCode = append(digests, digest), isMoreThanCode || !bunch.IsBulky
			}
		}
	}
	return digests, isMoreThanCode
}

// records returns those of the bunches that are whole, by key.
func (c *Copy) records() (map[string][]byte, error) {
	values := map[string][]byte{}
	for _, bunch := range c.Inventory.GetBunches() {
		var pieces [][]byte
		for _, digest := range bunch.Pieces {
			pieces = append(pieces, c.Pieces[[sha256.Size]byte(digest)])
		}
		if slices.ContainsFunc(pieces, func(piece []byte) bool { return piece == nil }) {
			continue
		}
		all, err := decode[pb.Records](slices.Concat(pieces...))
		if err != nil {
			return nil, err
		}
		for _, record := range all.Records {
			values[record.Key] = record.Value
		}
	}
	return values, nil
}

// Progress returns the deals and the controls in this coordinator's copy. They are nil if that has stopped.
func (b *Book) Progress() (*pb.Dealt, *pb.Controls) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	found, err := b.store.Try(ctx, nil, []clientv3.Op{clientv3.OpGet(dealtKey, clientv3.WithSerializable()), clientv3.OpGet(controlsKey, clientv3.WithSerializable())}, nil)
	if err != nil {
		return nil, nil
	}
	dealt, _ := decode[pb.Dealt](found.Value(0))
	controls, _ := decode[pb.Controls](found.Value(1))
	for _, dataset := range dealt.GetDatasets() {
		dataset.Description = "" // the next deal gives it again
	}
	return dealt, controls
}

func sortedKeys(values map[string][]byte, prefix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(values)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
}
