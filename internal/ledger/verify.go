package ledger

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/boltfile"
	"github.com/commonweal/swarmweave/internal/ledger/integrity"
)

// etcd never sees a database that has not passed these checks. Package boltfile vouches for its pages, and package
// integrity for our records. This file does so for etcd's own bookkeeping, mostly by holding it against the log.

// ErrDamaged means that a copy of the ledger does not hold what was written to it.
var ErrDamaged = errors.New("the ledger is damaged")

func damaged(where string, err error) error {
	if open := new(fs.PathError); err == nil || errors.As(err, &open) && open.Op == "open" && !errors.Is(err, fs.ErrNotExist) {
		return err // A lack of descriptors, or of permission, says nothing about the file.
	}
	return fmt.Errorf("%w: in %s, %w", ErrDamaged, where, err)
}

// The contents of a database that has been verified.
type contents struct {
	history  *integrity.History
	manifest integrity.Manifest
	members  []*membership.Member
	// The last entry of the log that has been applied to it.
	applied, appliedTerm uint64
	compacted            int64
	recordBytes          int64
	// alarmed means that etcd refuses writes, because a build that had a quota has reached it.
	alarmed bool
}

// errRewritten is no damage: without a snapshot, bbolt reuses a version's pages once it has committed the next.
var errRewritten = errors.New("the database was written to while it was being checked")

// verifyFile needs no help from etcd.
func verifyFile(path string) (*contents, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, damaged("the database", err)
	}
	defer file.Close()
	return verifyNewest(file)
}

func verifyNewest(file io.ReaderAt) (*contents, error) {
	head, err := boltfile.NewestHead(file)
	if err != nil {
		return nil, damaged("the database", err)
	}
	c, err := verifyDatabase(file, head)
	if since, sinceErr := boltfile.NewestHead(file); err != nil && sinceErr == nil && since != head {
		return nil, errRewritten
	}
	return c, err
}

func verifyDatabase(file io.ReaderAt, head boltfile.Head) (*contents, error) {
	c := &contents{history: integrity.NewHistory()}
	err := boltfile.Walk(file, head, c.visit)
	if err == nil {
		c.manifest, err = c.history.Verify()
	}
	if err == nil && (len(c.members) == 0 || c.applied == 0 || c.compacted > c.history.Agreed.Revision) {
		err = errors.New("etcd's bookkeeping does not fit the records")
	}
	return c, damaged("the database", err)
}

func (c *contents) visit(name []byte) (func(key, value []byte) error, error) {
	if !slices.ContainsFunc(schema.AllBuckets, func(b backend.Bucket) bool { return bytes.Equal(b.Name(), name) }) {
		return nil, fmt.Errorf("%.32q is not one of etcd's buckets", name)
	}
	if bytes.Equal(name, schema.Key.Name()) {
		return func(key, value []byte) error {
			c.recordBytes += int64(len(key) + len(value))
			return c.history.Add(key, value)
		}, nil
	}
	return func(key, value []byte) error {
		if !c.note(string(name), string(key), value) {
			return fmt.Errorf("etcd's entry %.32q in %q is malformed", key, name)
		}
		return nil
	}, nil
}

// note takes one entry of etcd's bookkeeping, and says whether etcd can have written it.
func (c *contents) note(bucket, key string, value []byte) bool {
	number := func(into *uint64) bool {
		size, _ := binary.Decode(value, binary.BigEndian, into)
		return size > 0 && size == len(value)
	}
	switch bucket {
	case schema.Members.String():
		member, decoder := &membership.Member{}, json.NewDecoder(bytes.NewReader(value))
		decoder.DisallowUnknownFields()
		c.members = append(c.members, member)
		return json.Valid(value) && decoder.Decode(member) == nil && member.ID.String() == key && matchesItsID(member)
	case schema.Alarm.String():
		var alarm etcdserverpb.AlarmMember
		c.alarmed = true
		return proto.Unmarshal([]byte(key), &alarm) == nil && alarm.Alarm == etcdserverpb.AlarmType_NOSPACE
	case schema.MembersRemoved.String():
		_, err := types.IDFromString(key)
		return err == nil
	}
	switch bucket + "/" + key {
	case "meta/consistent_index":
		return number(&c.applied)
	case "meta/term":
		return number(&c.appliedTerm)
	case "auth/authRevision":
		return number(new(uint64))
	case "meta/confState":
		return json.Unmarshal(value, &raftpb.ConfState{}) == nil
	case "meta/scheduledCompactRev", "meta/finishedCompactRev":
		revision, ordinal, deletes, err := integrity.ParseRevision(value)
		c.compacted = max(c.compacted, revision)
		return err == nil && revision > 0 && ordinal == 0 && !deletes
	case "meta/storageVersion", "cluster/clusterVersion":
		// etcd begins with the least version, and upgrades a database of the one before its own.
		var major, minor int
		_, _ = fmt.Sscanf(version.Version, "%d.%d", &major, &minor)
		known := []string{version.MinClusterVersion, fmt.Sprintf("%d.%d.0", major, minor), fmt.Sprintf("%d.%d.0", major, minor-1)}
		return slices.Contains(known, string(value))
	}
	return false
}

// verifyAgainst checks that the database is what the log makes of its snapshot, up to the entry that it says it has applied.
func (c *contents) verifyAgainst(log raftLog) error {
	term, inStep := log.Snapshot.GetTerm(), true
	mayHaveRefused, ahead := c.alarmed, false
	for _, entry := range log.Entries {
		var request etcdserverpb.InternalRaftRequest
		if entry.GetType() == raftpb.EntryNormal && proto.Unmarshal(entry.Data, &request) != nil {
			return damaged("the log", fmt.Errorf("entry %d is malformed", entry.GetIndex()))
		}
		marker, applied := integrity.MarkerOf(&request), entry.GetIndex() <= c.applied
		if applied {
			term = entry.GetTerm()
		}
		// The database's last marker must be that of the last transaction that it has applied, and of no later one.
		if matches := bytes.Equal(marker, c.history.Marker); marker != nil && (applied || matches) {
			inStep, ahead = applied && matches, !applied
		}
		mayHaveRefused = mayHaveRefused || request.Alarm != nil // A transaction that is refused leaves no marker.
	}
	if !inStep && (ahead || !mayHaveRefused) || c.applied < log.Snapshot.GetIndex() || c.applied > log.End.Index || c.appliedTerm != term {
		return damaged("the database or the log", fmt.Errorf("the two do not meet at entry %d", c.applied))
	}
	if !maps.Equal(log.membersAtEnd(confStateOf(c.members)), log.membersAtEnd(log.Snapshot.GetConfState())) {
		return damaged("the database", errors.New("the members are not those of the log"))
	}
	return nil
}

// verifyStopped reads and checks all that a member would start from.
func verifyStopped(dataDir string) (raftLog, *contents, error) {
	log, err := readLog(dataDir)
	if err != nil {
		return raftLog{}, nil, damaged("the log", err)
	}
	c, err := verifyFile(log.databasePath(dataDir))
	if err == nil && c.isAheadOf(log) {
		log = c.logAfter(log)
	}
	if err == nil {
		err = c.verifyAgainst(log)
	}
	if err == nil {
		err = c.verifyReach(dataDir, log)
	}
	return log, c, err
}

// isAheadOf says whether the database has gone on from the end of the log. A follower applies what is confirmed while
// it writes that to its log, so a crash or a full disk can leave it so. An index that is only damaged shows no later transaction.
func (c *contents) isAheadOf(log raftLog) bool {
	if log.Cluster.madeForOne() || c.applied <= log.End.Index || c.appliedTerm < log.End.Term {
		return false
	}
	for _, entry := range slices.Backward(log.Entries) {
		if marker := markerIn(entry); marker != nil {
			return c.history.GoesBeyond(marker)
		}
	}
	return false
}

// logAfter returns the log as it would be after a snapshot of this database.
func (c *contents) logAfter(log raftLog) raftLog {
	log.End.Term, log.End.Index, log.Entries = c.appliedTerm, c.applied, nil
	log.Snapshot = &walpb.Snapshot{Index: &c.applied, Term: &c.appliedTerm, ConfState: confStateOf(c.members)}
	log.State = &raftpb.HardState{Term: new(max(log.State.GetTerm(), c.appliedTerm)), Commit: &c.applied}
	return log
}
