package ledger

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/commonweal/swarmweave/internal/ledger/boltfile"
)

const (
	// A scrub reads the whole database and log. So it rests by the size, and at least a second. How long it took says
	// more about the machine's load, and while damage goes unseen, a second disk may fail.
	scrubBytesPerSecond = 10 << 20
	leastScrubRest      = time.Second
	// A running member may change its files under a look at them. But damage stays, so it is believed the third time.
	looks = 3
)

// scrub verifies the running member's files again and again, until ctx ends. It finds damage that no read has met.
func (rep *replica) scrub(ctx context.Context, server *etcdserver.EtcdServer) {
	for rest := leastScrubRest; pause(ctx, rest) == nil; {
		scrubbing, done := context.WithCancel(ctx)
		go rep.watchStalled(scrubbing, server)
		_ = rep.withVerified(ctx, server, func(backend.Snapshot, *contents) {}) // It deals with damage, and the rest passes.
		done()
		rest = max(leastScrubRest, time.Duration(server.Backend().SizeInUse()/scrubBytesPerSecond)*time.Second)
	}
}

// watchStalled verifies the database without etcd's help for as long as a scrub is overdue. A scrub needs etcd's locks,
// and a damaged page may have left those held.
func (rep *replica) watchStalled(ctx context.Context, server *etcdserver.EtcdServer) {
	for found := 0; pause(ctx, callTimeout) == nil; {
		if _, err := verifyFile(datadir.ToBackendFileName(rep.folder.dataDir())); !errors.Is(err, ErrDamaged) {
			found = 0
		} else if found++; found == looks {
			rep.quarantine(server, err)
			return
		}
	}
}

// withVerified calls use with the running member's database as it is now, or else quarantines a damaged member.
func (rep *replica) withVerified(ctx context.Context, server *etcdserver.EtcdServer, use func(backend.Snapshot, *contents)) (err error) {
	for range looks {
		err = whileRunning(ctx, server, func(context.Context) error {
			applied, revision := server.AppliedIndex(), server.KV().Rev()
			snapshot := server.Backend().Snapshot()
			defer snapshot.Close()
			c, err := verifySnapshot(rep.folder.dataDir(), snapshot, applied)
			if err == nil && c.manifest.Revision < revision { // The log may hold no transaction that would show it.
				err = damaged("the database", errors.New("its last transactions are missing"))
			}
			if err == nil {
				use(snapshot, c)
			}
			return err
		})
		if !errors.Is(err, ErrDamaged) {
			return err
		}
		time.Sleep(tick)
	}
	rep.quarantine(server, err)
	return err
}

// verifySnapshot reads the file itself. etcd leaves a snapshot's pages as they are until it is closed.
func verifySnapshot(dataDir string, snapshot backend.Snapshot, applied uint64) (*contents, error) {
	file, err := os.Open(datadir.ToBackendFileName(dataDir))
	if err != nil {
		return nil, damaged("the database", err)
	}
	defer file.Close()
	log, err := readLog(dataDir)
	if err != nil {
		return nil, damaged("the log", err)
	}
	if applied > 0 && log.Snapshot.GetIndex() > applied { // The file may already be one that the leader has sent.
		return nil, errors.New("the log has moved on while the database was being checked")
	}
	var first firstPage
	_, _ = snapshot.WriteTo(&first) // It is cut short.
	head, err := boltfile.ParseHead(first)
	if err != nil {
		return nil, damaged("the database", err)
	}
	c, err := verifyDatabase(file, head)
	if err != nil {
		return nil, err
	}
	return c, c.verifyAgainst(log)
}

// A firstPage keeps the first write, and refuses more.
type firstPage []byte

func (p *firstPage) Write(page []byte) (int, error) {
	*p = append(*p, page...)
	return len(page), io.EOF
}
