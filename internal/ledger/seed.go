package ledger

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"os"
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
