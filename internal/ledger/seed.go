package ledger

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// A seed is what a member is made from.
type seed struct {
	member   types.ID
	cluster  clusterID // Zero for that of the log.
	database io.Reader // Nil for a new run.
	// vet, if there is one, may refuse a database that passes its own checks.
	vet func(*contents) error
	// prepare, if there is one, may edit the stored database, and gives the log that follows it.
	prepare func(backend.Backend) (raftLog, error)
}

// install replaces dataDir with a new member, unless its database is damaged. The old one is left for settleInstall,
// which must follow, also after a crash.
func (s seed) install(dataDir string) error {
	fresh := dataDir + freshSuffix
	defer os.RemoveAll(fresh) // What a failure leaves would keep a full disk full.
	if _, err := settleInstall(dataDir); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(fresh), os.RemoveAll(dataDir+previousSuffix), os.MkdirAll(datadir.ToSnapDir(fresh), 0o700)); err != nil {
		return err
	}
	if s.database != nil {
		err := atomicfile.Write(datadir.ToBackendFileName(fresh), s.database)
		if file, ok := s.database.(*os.File); ok {
			_ = file.Close() // Windows renames no folder with an open file.
		}
		var c *contents
		if err == nil {
			c, err = verifyFile(datadir.ToBackendFileName(fresh))
		}
		if err == nil && s.vet != nil {
			err = s.vet(c)
		}
		if err != nil {
			return err
		}
	}
	store := backend.NewDefaultBackend(zap.NewNop(), datadir.ToBackendFileName(fresh))
	if err := errors.Join(s.beginLog(fresh, store), store.Close(), atomicfile.SyncDir(datadir.ToSnapDir(fresh)), atomicfile.SyncDir(fresh)); err != nil {
		return err
	}
	if err := noteReachOf(fresh); err != nil {
		return err
	}
	if err := os.Rename(dataDir, dataDir+staleSuffix); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return atomicfile.Rename(fresh, dataDir)
}

// relabel gives a sound member another cluster ID. Unlike install it neither copies nor reads the database, which takes
// seconds. It fails where files cannot be linked, and settleInstall must then follow.
func relabel(dataDir string, log raftLog, cluster clusterID) error {
	fresh, stale := dataDir+freshSuffix, dataDir+staleSuffix
	defer os.RemoveAll(fresh)
	if exists(stale) {
		return errors.New("an earlier install is not settled")
	}
	err := errors.Join(os.RemoveAll(fresh), os.MkdirAll(datadir.ToSnapDir(fresh), 0o700),
		os.Link(log.databasePath(dataDir), datadir.ToBackendFileName(fresh)), os.Link(filepath.Join(dataDir, reachFile), filepath.Join(fresh, reachFile)))
	if err != nil {
		return err
	}
	store := backend.NewDefaultBackend(zap.NewNop(), datadir.ToBackendFileName(fresh))
	s := seed{member: log.Member, cluster: cluster, prepare: func(backend.Backend) (raftLog, error) { return log, nil }}
	if err := errors.Join(s.beginLog(fresh, store), store.Close(), atomicfile.SyncDir(datadir.ToSnapDir(fresh)), atomicfile.SyncDir(fresh)); err != nil {
		return err
	}
	if err := os.Rename(dataDir, stale); err != nil {
		return err
	}
	if err := atomicfile.Rename(fresh, dataDir); err != nil {
		return err
	}
	if os.Rename(stale, fresh) != nil { // Half of it would pass for a damaged ledger.
		_, _ = settleInstall(dataDir) // The next install tries again.
	}
	return nil
}

// beginLog writes a log that begins where the database ends.
func (s seed) beginLog(dataDir string, store backend.Backend) (err error) {
	var log raftLog
	if s.prepare != nil {
		if log, err = s.prepare(store); err != nil {
			return err
		}
		store.ForceCommit()
	}
	index, term := schema.ReadConsistentIndex(store.ReadTx())
	if log.Snapshot.GetIndex() > index {
		return errors.New("the log has moved on since the database was copied")
	}
	entries := slices.DeleteFunc(log.Entries, func(entry *raftpb.Entry) bool { return entry.GetIndex() <= index })
	header, err := proto.Marshal(&etcdserverpb.Metadata{NodeID: new(uint64(s.member)), ClusterID: new(uint64(cmp.Or(s.cluster, log.Cluster)))})
	if err != nil {
		return err
	}
	file, err := wal.Create(zap.NewNop(), datadir.ToWALDir(dataDir), header)
	if err != nil {
		return err
	}
	members, _ := schema.NewMembershipBackend(zap.NewNop(), store).MustReadMembersFromBackend()
	return errors.Join(
		file.SaveSnapshot(&walpb.Snapshot{Index: &index, Term: &term, ConfState: confStateOf(slices.Collect(maps.Values(members)))}),
		file.Save(&raftpb.HardState{Term: new(max(term, log.State.GetTerm())), Commit: &index}, entries),
		file.Close())
}
