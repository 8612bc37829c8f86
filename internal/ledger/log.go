package ledger

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// A raftLog is a member's log on disk, from its last snapshot on.
type raftLog struct {
	Member   types.ID
	Cluster  clusterID
	End      position
	State    *raftpb.HardState
	Snapshot *walpb.Snapshot
	Entries  []*raftpb.Entry
}

// readLog changes nothing, and works while the member runs.
func readLog(dataDir string) (log raftLog, err error) {
	defer func() { // A record's checksum leaves out its type, and etcd panics at one that is not what its type says.
		if reason := recover(); reason != nil {
			err = fmt.Errorf("a record is malformed: %v", reason)
		}
	}()
	dir := datadir.ToWALDir(dataDir)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), dir)
	if err != nil {
		return raftLog{}, err
	}
	if len(snapshots) == 0 {
		return raftLog{}, wal.ErrSnapshotNotFound
	}
	// A follower notes its own snapshots and its leader's from different goroutines, so the last need not be the newest.
	snapshot := slices.MaxFunc(snapshots, func(a, b *walpb.Snapshot) int { return cmp.Compare(a.GetIndex(), b.GetIndex()) })
	file, err := wal.OpenForRead(zap.NewNop(), dir, snapshot)
	if err != nil {
		return raftLog{}, err
	}
	defer file.Close()
	header, state, entries, err := file.ReadAll()
	var metadata etcdserverpb.Metadata
	if err = errors.Join(err, proto.Unmarshal(header, &metadata)); err != nil {
		return raftLog{}, err
	}
	cluster := clusterID(metadata.GetClusterID())
	end := position{cluster.generation(), snapshot.GetTerm(), snapshot.GetIndex()}
	if len(entries) > 0 {
		end.Term, end.Index = entries[len(entries)-1].GetTerm(), entries[len(entries)-1].GetIndex()
	}
	log = raftLog{types.ID(metadata.GetNodeID()), cluster, end, state, snapshot, entries}
	return log, log.checkShape()
}

// checkShape exposes a record that was taken for one of another type.
func (l raftLog) checkShape() error {
	term, index := l.Snapshot.GetTerm(), l.Snapshot.GetIndex()
	for _, entry := range l.Entries {
		if entry.GetIndex() != index+1 || entry.GetTerm() < term || entry.GetType() != raftpb.EntryNormal && entry.GetType() != raftpb.EntryConfChange {
			return fmt.Errorf("the entry after %d does not follow from it", index)
		}
		term, index = entry.GetTerm(), entry.GetIndex()
	}
	if l.Member == 0 || l.State.GetCommit() > index {
		return errors.New("its beginning or its end is missing")
	}
	return nil
}

// goesOnFrom says whether the log has this entry, and no change of members after it.
func (l raftLog) goesOnFrom(index, term uint64) bool {
	found := l.Snapshot.GetIndex() == index && l.Snapshot.GetTerm() == term
	for _, entry := range l.Entries {
		if entry.GetIndex() > index && entry.GetType() != raftpb.EntryNormal {
			return false
		}
		found = found || entry.GetIndex() == index && entry.GetTerm() == term
	}
	return found
}

// membersAtEnd says of each member whether it votes, at the end of the log, given the members as of any point in it.
func (l raftLog) membersAtEnd(known *raftpb.ConfState) map[uint64]bool {
	votes := map[uint64]bool{}
	for _, id := range slices.Concat(known.GetVoters(), known.GetLearners()) {
		votes[id] = slices.Contains(known.GetVoters(), id)
	}
	for _, entry := range l.Entries {
		var change raftpb.ConfChange
		if entry.GetType() != raftpb.EntryConfChange || proto.Unmarshal(entry.Data, &change) != nil {
			continue
		}
		if votes[change.GetNodeId()] = change.GetType() == raftpb.ConfChangeAddNode; change.GetType() == raftpb.ConfChangeRemoveNode {
			delete(votes, change.GetNodeId())
		}
	}
	return votes
}

// report describes the log, given the members as of any point in it, and an index up to which it has been applied.
func (l raftLog) report(address string, known []*membership.Member, applied uint64) (report, error) {
	r := report{Address: address, Member: l.Member, Cluster: l.Cluster, End: l.End, ElectionTerm: l.State.GetTerm()}
	members := map[types.ID]*membership.Member{}
	voters := func() map[string]types.ID { return votersAmong(slices.Collect(maps.Values(members))) }
	for _, member := range known {
		members[member.ID] = member.Clone()
	}
	for _, entry := range l.Entries {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		var change raftpb.ConfChange
		if err := proto.Unmarshal(entry.Data, &change); err != nil {
			return report{}, err
		}
		// Raft proposes a change only once the one before it is confirmed, so none but the last is in doubt.
		if entry.GetIndex() > max(applied, l.State.GetCommit()) {
			r.FormerVoters = voters()
		}
		switch id := types.ID(change.GetNodeId()); {
		case change.GetType() == raftpb.ConfChangeRemoveNode:
			delete(members, id)
		case change.GetType() == raftpb.ConfChangeAddLearnerNode:
			members[id] = &membership.Member{}
			if err := json.Unmarshal(change.Context, members[id]); err != nil {
				return report{}, err
			}
		case change.GetType() == raftpb.ConfChangeAddNode && members[id] != nil:
			members[id].IsLearner = false
		}
	}
	r.Voters = voters()
	return r, nil
}

// reportStopped describes the log of a member that is not running, unless its files are damaged.
func reportStopped(dataDir, address string) (report, error) {
	log, database, err := verifyStopped(dataDir)
	if err != nil {
		return report{}, err
	}
	return log.report(address, database.members, database.applied)
}

// databasePath finds a stopped member's database. If it died while taking one from its leader, it has two.
func (l raftLog) databasePath(dataDir string) string {
	taken := filepath.Join(datadir.ToSnapDir(dataDir), fmt.Sprintf("%016x.snap.db", l.Snapshot.GetIndex()))
	if _, err := os.Stat(taken); err == nil {
		return taken
	}
	return datadir.ToBackendFileName(dataDir)
}

func openDatabase(dataDir string) (*os.File, error) {
	log, _, err := verifyStopped(dataDir)
	if err != nil {
		return nil, err
	}
	return os.Open(log.databasePath(dataDir))
}

// awaitLog returns once a stopped member's log can be locked, because etcd ends the process if it cannot. A child that
// this process forks holds the lock until it has started, even if the file has been closed here.
func awaitLog(dataDir string) error {
	syscall.ForkLock.RLock() // No child gets hold of this look.
	defer syscall.ForkLock.RUnlock()
	dir := datadir.ToWALDir(dataDir)
	names, err := fileutil.ReadDir(dir, fileutil.WithExt(".wal"))
	for _, name := range names {
		file, lockErr := fileutil.LockFile(filepath.Join(dir, name), os.O_RDWR, fileutil.PrivateFileMode)
		if lockErr != nil {
			return lockErr
		}
		err = errors.Join(err, file.Close())
	}
	return err
}

// amendLog changes the election term, vote or commit index with which a stopped member will start. It also mends what a
// crash has left, so that etcd reads the log as verifyStopped does.
func amendLog(dataDir string, amend func(state *raftpb.HardState, end position)) error {
	written, err := readLog(dataDir)
	if err != nil {
		return err
	}
	log, c, err := verifyStopped(dataDir)
	if err != nil {
		return err
	}
	if len(log.Entries) == 0 { // A relabelled log has nothing to hold the database against.
		_ = c.noteReach(dataDir) // Or else the older note stays.
	}
	if err := errors.Join(awaitLog(dataDir), dropTornWrite(dataDir)); err != nil {
		return err
	}
	if err := awaitLog(dataDir); err != nil {
		return err
	}
	file, err := wal.Open(zap.NewNop(), datadir.ToWALDir(dataDir), written.Snapshot)
	if err != nil {
		return err
	}
	if _, _, _, err = file.ReadAll(); err == nil {
		err = file.SaveSnapshot(log.Snapshot) // etcd starts from the last that was noted.
	}
	if err == nil {
		amend(log.State, log.End)
		err = file.Save(log.State, nil)
	}
	return errors.Join(err, file.Close())
}

// dropTornWrite is given a log that can be read. So if it fails, that is no damage: etcd first copies the whole segment.
func dropTornWrite(dataDir string) error {
	dir := datadir.ToWALDir(dataDir)
	if wal.Repair(zap.NewNop(), dir) {
		return nil
	}
	copies, _ := fileutil.ReadDir(dir, fileutil.WithExt(".broken"))
	for _, name := range copies {
		_ = os.Remove(filepath.Join(dir, name)) // It has taken the last of the room.
	}
	return fmt.Errorf("its last write was cut short, and mending that takes %d MB", wal.SegmentSizeBytes>>20)
}
