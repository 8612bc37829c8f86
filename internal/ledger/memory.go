package ledger

import (
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"go.etcd.io/etcd/server/v3/etcdserver"
)

// A disk cannot prove that it is fresh, but a machine's memory can. A member that stops notes there where its log ends,
// and one that starts takes the note away. So a note that fits a log shows that nothing has run on from it. The note is
// an empty file whose name is sealed, so nothing is read that another user may have written.

// A memory is what a replica's machine knows of its log.
type memory struct {
	prefix string   // of its notes' paths, or empty if the machine keeps none
	logs   []string // the paths that there were
}

func sealedName(f *folder, text string) string {
	const nameBytes = 16
	return hex.EncodeToString(f.authority.Seal([]byte("\x00log" + f.address + text))[:nameBytes])
}

// recall takes the notes away. One that would stay proves nothing.
func recall(dir string, f *folder) (m memory) {
	if dir == "" {
		return m
	}
	m.prefix = filepath.Join(dir, "swarmweave-"+sealedName(f, "")+"-")
	paths, _ := filepath.Glob(m.prefix + "*")
	m.logs = slices.DeleteFunc(paths, func(path string) bool { return os.Remove(path) != nil })
	return m
}

func (m memory) nameOf(f *folder, r report) string {
	return m.prefix + sealedName(f, fmt.Sprint(" ", r.Member, r.Cluster, r.End, r.ElectionTerm))
}

// nameOfStopped is empty if the disk lacks what the member has applied.
func (m memory) nameOfStopped(f *folder, server *etcdserver.EtcdServer) string {
	log, err := readLog(f.dataDir())
	if err != nil || log.End.Index < server.AppliedIndex() {
		return ""
	}
	return m.nameOf(f, report{Member: log.Member, Cluster: log.Cluster, End: log.End, ElectionTerm: log.State.GetTerm()})
}

// leave notes the log of a member that has stopped. Without the note, it only waits for more of the others.
func (m memory) leave(f *folder, server *etcdserver.EtcdServer) {
	if m.prefix == "" || len(server.Cluster().Members()) == 1 {
		return
	}
	if file, err := os.OpenFile(m.nameOfStopped(f, server), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		_ = file.Close()
	}
}

// bearsOut is false after a minute, in which another machine may have had the address.
func (m memory) bearsOut(f *folder, stopped report) bool {
	return !f.isStale() && slices.Contains(m.logs, m.nameOf(f, stopped))
}
