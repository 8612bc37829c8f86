package records

import (
	"context"
	"crypto/sha256"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
)

// Witnesses keep the records on which the next steps rest. Those are cut into pieces that are named by their digests, so
// that a witness fetches only what has changed. Receipts and deals change with each step, and come with a receipt's proof.

const (
	inventoryPieceBytes = 256 << 10
	// Archives keep all plans, the older ones in bunches of so many versions.
	bunchedPlans = 32
)

// Every witness keeps the plans from so many steps before the hindmost stage's, as its receipts may lag behind its copy.
var recentSteps uint64 = 64

// A Copy is an inventory with its pieces. Do not change it.
type Copy struct {
	Inventory *pb.Inventory
	// Pieces are by digest.
	Pieces map[[sha256.Size]byte][]byte
	// Testimony is for those who have stored it. It has no seal.
	Testimony *pb.Testimony
	bunches   map[bunchName]*pb.Inventory_Bunch
	// hasStepped is whether the inventory has been raised for a step under its stamp.
	hasStepped bool
}

// A bunchName changes with any of its records.
type bunchName struct {
	of, from, to string
	count        int
	revision     int64
	isBulky      bool
}

// bunchOf gives records that change together, or never, the same name. It is empty for one that no witness needs.
func bunchOf(k kind, key string, recentPlan uint64) (name string, isBulky bool) {
	switch isOld := k.merge == timeline && numberIn([]byte(key)) < recentPlan; {
	case isOld && k.name == planPrefix:
		return planKey(numberIn([]byte(key))/bunchedPlans) + " on", true
	case isOld:
		return "", false
	case k.name == planPrefix || k.merge == overlay || !strings.Contains(key, "/"):
		return key, k.isBulky
	}
	return path.Dir(key), k.isBulky
}

// recentPlan is the oldest version that every witness keeps.
func recentPlan(earliest, firstSteps []*mvccpb.KeyValue) (version uint64) {
	hindmost := uint64(never)
	for _, pair := range earliest {
		hindmost = min(hindmost, numberIn(pair.Value))
	}
	for _, pair := range firstSteps {
		if numberIn(pair.Value) < hindmost-min(hindmost, recentSteps) {
			version = numberIn(pair.Key)
		}
	}
	return version
}

func lineageOf(c *pb.Credence) uint64 { return max(c.PardonedBelow, c.RecoveredAt) }

// testimonyGets are what testimonyIn needs first in an outcome.
func testimonyGets(options ...clientv3.OpOption) []clientv3.Op {
	var gets []clientv3.Op
	for _, key := range []string{credenceKey, stampKey, controlsKey, codeKeysKey} {
		gets = append(gets, clientv3.OpGet(key, options...))
	}
	return append(gets, clientv3.OpGet(withdrawnPrefix, append(options, clientv3.WithPrefix(), clientv3.WithKeysOnly())...))
}

// datesOf are those of the controls. The counts of handovers and withdrawals pass for those of 0 and 1, which are no settings.
func datesOf(controls, codeKeys []byte, withdrawals int) ([]*pb.Date, error) {
	latest, err := decode[pb.Controls](controls)
	keys, undecoded := decode[pb.CodeKeys](codeKeys)
	return append([]*pb.Date{{At: uint64(len(keys.GetHandovers()))}, {Setting: 1, At: uint64(withdrawals)}}, latest.GetDates()...), errors.Join(err, undecoded)
}

// testimonyIn goes by the stamp's own key alone, as an earlier release's deletion may take any other away.
func testimonyIn(found Outcome) (*pb.Testimony, *pb.Credence, error) {
	credence, err := decode[pb.Credence](found.Value(0))
	if err != nil {
		return nil, nil, err
	}
	dates, err := datesOf(found.Value(2), found.Value(3), len(found.pairs(4)))
	t := &pb.Testimony{Epoch: credence.PardonedBelow + 1, Stamp: &pb.Stamp{Lineage: lineageOf(credence)}, Dates: dates}
	for _, pair := range found.pairs(1) {
		t.Stamp.Revision = pair.ModRevision
	}
	return t, credence, err
}

// Stamp says how far the witnessed records go.
func (b *Book) Stamp(ctx context.Context) (*pb.Testimony, error) {
	found, err := b.store.Read(ctx, testimonyGets()...)
	if err != nil {
		return nil, err
	}
	t, _, err := testimonyIn(found)
	return t, err
}

// list returns the witnessed records' bunches, and a Copy without any, at a revision of this coordinator's ledger.
func (b *Book) list(ctx context.Context) (names []bunchName, c *Copy, revision int64, err error) {
	local, listed := clientv3.WithSerializable(), kindsThat(func(k kind) bool { return k.fate == witnessed })
	gets := append(testimonyGets(local), clientv3.OpGet(earliestPrefix, clientv3.WithPrefix(), local), clientv3.OpGet(firstStepPrefix, clientv3.WithPrefix(), local))
	first := len(gets)
	for _, k := range listed {
		gets = append(gets, clientv3.OpGet(k.name, clientv3.WithRange(k.end()), clientv3.WithKeysOnly(), local))
	}
	found, err := b.store.Read(ctx, gets...)
	if err != nil {
		return nil, nil, 0, err
	}
	testimony, credence, err := testimonyIn(found)
	if err != nil {
		return nil, nil, 0, err
	}
	stamp, recent := proto.CloneOf(testimony.Stamp), recentPlan(found.pairs(first-2), found.pairs(first-1))
	for i, k := range listed {
		for _, pair := range found.pairs(first + i) {
			if k.isStamped() { // an earlier release has written it without the stamp
				stamp.Revision = max(stamp.Revision, pair.ModRevision)
			}
			name, isBulky := bunchOf(k, string(pair.Key), recent)
			if name == "" {
				continue
			} else if len(names) == 0 || names[len(names)-1].of != name {
				names = append(names, bunchName{of: name, from: string(pair.Key), isBulky: isBulky})
			}
			names[len(names)-1].add(pair)
		}
	}
	credence.Era, credence.BorneOutBy, credence.Lacks, credence.Doubt = 0, nil, nil, nil
	inventory := &pb.Inventory{Stamp: stamp, Credence: credence}
	for _, pair := range found.pairs(first - 2) {
		inventory.Reached += numberIn(pair.Value)
	}
	return names, &Copy{Inventory: inventory, Testimony: testimony}, found.Header.Revision, nil
}

func (n *bunchName) add(pair *mvccpb.KeyValue) {
	n.to, n.count, n.revision = string(pair.Key)+"\x00", n.count+1, max(n.revision, pair.ModRevision)
}

// Copy reads what has changed in this coordinator's ledger since an earlier one, which may be nil.
func (b *Book) Copy(ctx context.Context, earlier *Copy) (*Copy, error) {
	names, c, revision, err := b.list(ctx)
	if err != nil {
		return nil, err
	}
	// The first step under a stamp shows that its branch has trained on. Any more would have all witnesses store each again.
	if earlier != nil && proto.Equal(earlier.Inventory.Stamp, c.Inventory.Stamp) {
		if c.hasStepped = earlier.hasStepped || c.Inventory.Reached != earlier.Inventory.Reached; earlier.hasStepped {
			c.Inventory.Reached = earlier.Inventory.Reached
		}
	}
	c.Pieces, c.bunches = map[[sha256.Size]byte][]byte{}, map[bunchName]*pb.Inventory_Bunch{}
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
		c.bunches[name], c.Inventory.Bunches = bunch, append(c.Inventory.Bunches, bunch)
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
	bunch := &pb.Inventory_Bunch{IsBulky: name.isBulky}
	for piece := range slices.Chunk(encoded, inventoryPieceBytes) {
		digest := sha256.Sum256(piece)
		bunch.Pieces, into.Pieces[digest] = append(bunch.Pieces, digest[:]), piece
	}
	return bunch, err
}

// Lacks returns the digests of the pieces that are missing, and whether a recovery needs any of them.
func (c *Copy) Lacks() (digests [][]byte, isNeeded bool) {
	for _, bunch := range c.Inventory.GetBunches() {
		for _, digest := range bunch.Pieces {
			if c.Pieces[[sha256.Size]byte(digest)] == nil {
				digests, isNeeded = append(digests, digest), isNeeded || !bunch.IsBulky
			}
		}
	}
	return digests, isNeeded
}

// sourcesOf has the whole bunches of those copies that lack nothing needed. Copies share most bunches, so each is decoded once.
func sourcesOf(copies []*Copy) (sources []*wayback.Source, err error) {
	decoded := map[string]*pb.Records{}
	for _, c := range copies {
		if _, isNeeded := c.Lacks(); isNeeded {
			continue
		}
		source := &wayback.Source{Stamp: c.Inventory.Stamp, Reached: c.Inventory.Reached, Credence: c.Inventory.Credence, Records: map[string][]byte{}}
		for _, bunch := range c.Inventory.Bunches {
			name := string(slices.Concat(bunch.Pieces...))
			if decoded[name] == nil {
				if decoded[name], err = c.recordsOf(bunch); err != nil {
					return nil, err
				}
			}
			for _, record := range decoded[name].GetRecords() {
				source.Records[record.Key] = record.Value
			}
		}
		if source.Controls, err = decode[pb.Controls](source.Records[controlsKey]); err != nil {
			return nil, err
		}
		sources = append(sources, source)
	}
	return sources, nil
}

// recordsOf is nil if a piece is missing.
func (c *Copy) recordsOf(bunch *pb.Inventory_Bunch) (*pb.Records, error) {
	var encoded []byte
	for _, digest := range bunch.Pieces {
		piece := c.Pieces[[sha256.Size]byte(digest)]
		if piece == nil {
			return nil, nil
		}
		encoded = append(encoded, piece...)
	}
	return decode[pb.Records](encoded)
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
