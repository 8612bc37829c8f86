package ledger

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/integrity"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// A database that has lost its last transactions whole is consistent in itself, and just after a snapshot the log has
// none to hold it against. If the snapshot is the member's own, the log's files still have them. If it is a copy, a
// small file says how far that reached.

const reachFile = "reach"

// A reach says that a database which has applied this entry has this revision.
type reach struct {
	Applied  uint64
	Revision int64
}

func (c *contents) noteReach(dataDir string) error {
	encoded, _ := binary.Append(nil, binary.BigEndian, reach{c.applied, c.manifest.Revision}) // Its size is fixed.
	return atomicfile.Write(filepath.Join(dataDir, reachFile), bytes.NewReader(integrity.Seal([]byte(reachFile), encoded)))
}

// noteReachOf is given a member that has just been made.
func noteReachOf(dataDir string) error {
	c, err := verifyFile(datadir.ToBackendFileName(dataDir))
	if err != nil {
		return err
	}
	return c.noteReach(dataDir)
}

// verifyReach passes a database against which nothing can be read.
func (c *contents) verifyReach(dataDir string, log raftLog) error {
	var noted reach
	sealed, _ := os.ReadFile(filepath.Join(dataDir, reachFile))
	encoded, _ := integrity.Unseal(&mvccpb.KeyValue{Key: []byte(reachFile), Value: sealed, Version: 1})
	_, _ = binary.Decode(encoded, binary.BigEndian, &noted)
	short := c.applied >= noted.Applied && c.manifest.Revision < noted.Revision
	applied := func(entry *raftpb.Entry) bool { return entry.GetIndex() <= c.applied && markerIn(entry) != nil }
	if !short && !c.alarmed && !slices.ContainsFunc(log.Entries, applied) {
		marker := markerBefore(dataDir, log.Snapshot)
		short = marker != nil && !bytes.Equal(marker, c.history.Marker) && !slices.ContainsFunc(log.Entries, isAlarm)
	}
	if short {
		return damaged("the database", errors.New("its last transactions are missing"))
	}
	return nil
}

// markerBefore returns that of the last transaction up to a snapshot, or nil if the log's files do not show it.
func markerBefore(dataDir string, snapshot *walpb.Snapshot) []byte {
	names, _ := fileutil.ReadDir(datadir.ToWALDir(dataDir), fileutil.WithExt(".wal"))
	var files []fileutil.FileReader
	for _, name := range names {
		file, err := os.Open(filepath.Join(datadir.ToWALDir(dataDir), name))
		if err != nil {
			return nil
		}
		defer file.Close()
		files = append(files, fileutil.NewFileReader(file))
	}
	entries := map[uint64]*raftpb.Entry{} // A later one replaces one that was never confirmed.
	for decoder, record := wal.NewDecoder(files...), new(walpb.Record); decoder.Decode(record) == nil; {
		if entry := new(raftpb.Entry); record.GetType() == wal.CrcType {
			decoder.UpdateCRC(record.GetCrc())
		} else if record.GetType() == wal.EntryType && proto.Unmarshal(record.Data, entry) == nil {
			entries[entry.GetIndex()] = entry
		}
	}
	if entries[snapshot.GetIndex()].GetTerm() != snapshot.GetTerm() {
		return nil
	}
	for index := snapshot.GetIndex(); entries[index] != nil && !isAlarm(entries[index]); index-- {
		if marker := markerIn(entries[index]); marker != nil {
			return marker
		}
	}
	return nil
}

// requestIn is nil for an entry that holds none.
func requestIn(entry *raftpb.Entry) *etcdserverpb.InternalRaftRequest {
	request := &etcdserverpb.InternalRaftRequest{}
	if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.Data, request) != nil {
		return nil
	}
	return request
}

func markerIn(entry *raftpb.Entry) []byte { return integrity.MarkerOf(requestIn(entry)) }
func isAlarm(entry *raftpb.Entry) bool    { return requestIn(entry).GetAlarm() != nil }
