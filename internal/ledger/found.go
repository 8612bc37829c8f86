package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"time"

	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/identity"
	"github.com/commonweal/swarmweave/internal/pb"
)

const maxStages = 1024

// Init creates a run, with dir as the folder of its first coordinator, which others reach at address.
func Init(dir, address string, settings *pb.Settings) error {
	if err := checkSettings(settings); err != nil {
		return err
	}
	encoded, err := proto.Marshal(settings)
	if err != nil {
		return err
	}
	f := &folder{dir: dir, address: address, authority: identity.NewAuthority()}
	return f.found(bytes.NewReader(nil), newClusterID(firstGeneration, settings.Coordinators), func(store mvcc.KV) error {
		put := func(key string, value []byte) { store.Put([]byte(key), value, lease.NoLease) }
		put(settingsKey, encoded)
		put(epochKey, []byte(number(0)))
		put(firstStepKey(1), []byte(number(never)))
		for stage := range settings.Stages {
			put(earliestKey(stage), []byte(number(0)))
			put(latestKey(stage), []byte(number(never)))
		}
		return nil
	})
}

func checkSettings(s *pb.Settings) error {
	switch {
	case s.GetValues() == 0:
		return errors.New("--values must be at least 1: give the length of a stage's vector")
	case s.Stages < 1 || s.Stages > maxStages:
		return fmt.Errorf("--stages must be from 1 to %d", maxStages)
	case s.GroupMin < 1 || s.GroupMin > s.GroupMax:
		return errors.New("--group-min must be from 1 to --group-max")
	case s.DeadlineMs == 0 || s.DeadlineMs == math.MaxUint32:
		return errors.New("--deadline must be from 1ms to 49 days")
	case !(s.Bounds.GetWeight() >= 0 && s.Bounds.GetNorm() >= 0):
		return errors.New("--max-weight and --max-norm must be positive, or 0 for no bound")
	case s.Pipeline.GetMicrobatches() > 1e6 || s.Pipeline.GetActivationBytes() > 1e9:
		return errors.New("--microbatches may be a million at most, and --activation-bytes a billion")
	}
	return nil
}

// refound makes f the first coordinator of a run that goes on from a copy of its database.
func (f *folder) refound(database io.Reader, coordinators uint32) error {
	// The run may have gone on after the copy, and the copy may have been restored before. So epochs leap: by a
	// million, or to a thousand for each millisecond since 1970 if that is more.
	clockMs := uint64(max(0, time.Now().UnixMilli()))
	return f.found(database, newClusterID(max(firstGeneration+1, clockMs), coordinators), func(store mvcc.KV) error {
		epoch, err := valueIn(store, epochKey)
		if err != nil {
			return err
		}
		store.Put([]byte(epochKey), []byte(number(max(numberIn(epoch)+1<<20, clockMs<<10))), lease.NoLease)
		return recount(store, coordinators)
	})
}

func recount(store mvcc.KV, coordinators uint32) error {
	encoded, err := valueIn(store, settingsKey)
	if err != nil {
		return err
	}
	settings, err := decode[pb.Settings](encoded)
	if err != nil {
		return err
	}
	settings.Coordinators = coordinators
	encoded, err = proto.Marshal(settings)
	store.Put([]byte(settingsKey), encoded, lease.NoLease)
	return err
}

func valueIn(store mvcc.KV, key string) ([]byte, error) {
	found, err := store.Range(context.Background(), []byte(key), nil, mvcc.RangeOptions{})
	if err != nil || len(found.KVs) == 0 {
		return nil, errors.Join(errors.New("the database holds no run"), err)
	}
	return found.KVs[0].Value, nil
}

// found fills a new folder with a database, edited, in which it is the only member.
func (f *folder) found(database io.Reader, cluster clusterID, edit func(mvcc.KV) error) error {
	if err := checkAddress(f.address); err != nil {
		return err
	}
	if _, err := os.Stat(f.savedPath()); err == nil {
		return fmt.Errorf("%s already holds a run: start it with `swarmweave coordinator`, or choose another --dir", f.dir)
	}
	if _, err := os.Stat(f.dataDir()); err == nil {
		return fmt.Errorf("%s is in the way: move it, or choose another --dir", f.dataDir())
	}
	founder := newMember(f.address)
	prepare := func(store backend.Backend) (raftLog, error) {
		members := schema.NewMembershipBackend(zap.NewNop(), store)
		members.MustCreateBackendBuckets()
		schema.CreateMetaBucket(store.BatchTx())
		store.ForceCommit()
		if err := members.TrimMembershipFromBackend(); err != nil {
			return raftLog{}, err
		}
		members.MustSaveMemberToBackend(founder)

		tx := store.BatchTx()
		tx.LockOutsideApply()
		schema.UnsafeUpdateConsistentIndexForce(tx, 1, 1)
		schema.MustUnsafeSaveConfStateToBackend(zap.NewNop(), tx, &raftpb.ConfState{Voters: []uint64{uint64(founder.ID)}})
		tx.Unlock()

		records := mvcc.New(zap.NewNop(), store, &lease.FakeLessor{}, mvcc.StoreConfig{})
		return raftLog{}, errors.Join(edit(records), records.Close())
	}
	if err := (seed{founder.ID, cluster, database, prepare}).install(f.dataDir()); err != nil {
		return fmt.Errorf("cannot create the ledger (%w): check --dir and its free space", err)
	}
	f.coordinators = []string{f.address}
	return f.save()
}
