package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/commonweal/swarmweave/internal/ledger/integrity"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Init creates a run, with dir as the folder of its first coordinator, which others reach at address.
// The run's own key signs its code.
func Init(dir, address string, settings *pb.Settings) error {
	return InitAs(identity.NewAuthority(), nil, dir, address, settings)
}

// InitAs is Init, for a run with this key, which may have handed the signing of code over.
func InitAs(authority *identity.Authority, handovers identity.Handovers, dir, address string, settings *pb.Settings) error {
	if err := records.CheckSettings(settings); err != nil {
		return err
	}
	f := &folder{dir: dir, address: address, authority: authority}
	return f.found(nil, func(d records.Database) (uint64, error) {
		return firstGeneration, errors.Join(records.Found(d, settings), records.SetHandovers(d, handovers))
	})
}

// refound makes f the first coordinator of a run that goes on from a copy of its database.
func (f *folder) refound(database io.Reader, how records.Refounding, adapt adaptation) error {
	return f.found(database, func(d records.Database) (generation uint64, err error) {
		generation, f.restoredFrom, err = how.Refound(d)
		if generation > lastGeneration {
			err = errors.New("this machine's clock is far in the future: set it")
		}
		return generation, cmp.Or(err, records.NoteFounding(d), adapt(f, d))
	})
}

// found fills a new folder with a database, in which it is the only member. Edit changes that, and gives its generation.
func (f *folder) found(database io.Reader, edit func(records.Database) (uint64, error)) error {
	if err := CheckAddress(f.address); err != nil {
		return err
	}
	if _, err := os.Stat(f.savedPath()); err == nil {
		return fmt.Errorf("%s already holds a run: start it with `swarmweave coordinator`, or choose another --dir", f.dir)
	}
	if _, err := os.Stat(f.dataDir()); err == nil {
		return fmt.Errorf("%s is in the way: move it, or choose another --dir", f.dataDir())
	}
	founder := newMember(f.address)
	var settings *pb.Settings
	var handovers identity.Handovers
	prepare := func(store backend.Backend) (raftLog, error) {
		if err := leaveOnly(founder, store); err != nil {
			return raftLog{}, err
		}
		keys := mvcc.New(zap.NewNop(), store, &lease.FakeLessor{}, mvcc.StoreConfig{})
		transaction := keys.Write(traceutil.TODO())
		generation, err := edit(unserved{transaction})
		if err == nil {
			settings, err = records.ReadSettings(unserved{transaction}.Get)
		}
		if err == nil {
			handovers, err = records.ReadHandovers(unserved{transaction})
		}
		transaction.Put([]byte(integrity.MarkerKey), integrity.NewMarker(), lease.NoLease)
		transaction.End()
		return raftLog{Cluster: newClusterID(generation, settings.GetCoordinators())}, errors.Join(err, keys.Close())
	}
	switch err := (seed{member: founder.ID, database: database, prepare: prepare}).install(f.dataDir()); {
	case errors.Is(err, ErrDamaged):
		return fmt.Errorf("%w: use another backup", err)
	case err != nil:
		return fmt.Errorf("cannot create the ledger (%w): check --dir and its free space", err)
	}
	// From now on the folder's invites name the key that signs code.
	if _, err := (identity.TrustFile{Dir: f.dir, Run: f.authority.Pin()}).Follow(handovers); err != nil {
		return err
	}
	f.coordinators, f.alone = []string{f.address}, settings.Coordinators <= 1
	return f.save()
}

// leaveOnly makes founder a database's one member, with a log that begins afresh.
func leaveOnly(founder *membership.Member, store backend.Backend) error {
	members := schema.NewMembershipBackend(zap.NewNop(), store)
	members.MustCreateBackendBuckets()
	schema.CreateMetaBucket(store.BatchTx())
	store.ForceCommit()
	if err := members.TrimMembershipFromBackend(); err != nil {
		return err
	}
	members.MustSaveMemberToBackend(founder)

	tx := store.BatchTx()
	tx.LockOutsideApply()
	schema.UnsafeUpdateConsistentIndexForce(tx, 1, 1)
	schema.MustUnsafeSaveConfStateToBackend(zap.NewNop(), tx, &raftpb.ConfState{Voters: []uint64{uint64(founder.ID)}})
	tx.Unlock()
	return nil
}

// An unserved database is one that no member runs yet.
type unserved struct{ keys mvcc.TxnWrite }

func (u unserved) Get(key string) ([]byte, error) {
	found, err := u.keys.Range(context.Background(), []byte(key), nil, mvcc.RangeOptions{})
	if err != nil {
		return nil, err
	}
	if len(found.KVs) == 0 {
		return nil, records.ErrNoRecord
	}
	return integrity.Unseal(found.KVs[0])
}

func (u unserved) Range(from, to string) (map[string][]byte, error) {
	found, err := u.keys.Range(context.Background(), []byte(from), []byte(to), mvcc.RangeOptions{})
	values := map[string][]byte{}
	for i := 0; err == nil && i < len(found.KVs); i++ {
		values[string(found.KVs[i].Key)], err = integrity.Unseal(found.KVs[i])
	}
	return values, err
}

func (u unserved) Revision(from, to string) (revision int64, _ error) {
	found, err := u.keys.Range(context.Background(), []byte(from), []byte(to), mvcc.RangeOptions{})
	for i := 0; err == nil && i < len(found.KVs); i++ {
		revision = max(revision, found.KVs[i].ModRevision)
	}
	return revision, err
}

func (u unserved) Delete(key string) { u.keys.DeleteRange([]byte(key), nil) }

func (u unserved) Put(key, value string) {
	u.keys.Put([]byte(key), integrity.Seal([]byte(key), []byte(value)), lease.NoLease)
}
