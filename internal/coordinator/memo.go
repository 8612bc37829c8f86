package coordinator

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/wayback"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// The peers that have seen what an old disk lacks may all be away. So each coordinator is a witness too: it keeps its
// newest testimonies in the machine's memory, which outlives the process and does not go back with the disk.

// A memo is that file. If it is missing or behind, only the peers can tell.
type memo struct {
	path string // empty if none is kept
	log  *slog.Logger
	// isWhole says that it has been kept since beginMemo. Only then does it prove anything of the ledger.
	isWhole bool

	mu        sync.Mutex
	kept      pb.Dossier
	hasWarned bool
}

// MemoPath is where the coordinator of a run at an address keeps its memo.
func MemoPath(dir string, authority *identity.Authority, address string) string {
	const nameBytes = 16
	return filepath.Join(dir, "swarmweave-"+hex.EncodeToString(authority.Seal([]byte("\x00memo" + address))[:nameBytes]))
}

// openMemo has the ledger answer to what this machine has confirmed. It must do so before anything is decided.
func (c *Coordinator) openMemo(ctx context.Context, dir string) error {
	if dir == "" {
		return nil
	}
	m := &c.memo
	m.path, m.log = MemoPath(dir, c.authority, c.ledger.Address()), c.log
	sealed := slices.DeleteFunc(c.recall(dir), func(t *pb.Testimony) bool { return c.wasUnclaimed(ctx, t) })
	for _, t := range sealed {
		m.take(t)
	}
	m.isWhole = m.kept.Plan != nil
	if err := c.insist(ctx, func() error { return c.answerTo(ctx, sealed) }); !errors.Is(err, errOldLedger) {
		return err
	}
	return nil
}

// wasUnclaimed reports whether a recovery may have gone on without a last step or change that no witness had been given.
func (c *Coordinator) wasUnclaimed(ctx context.Context, t *pb.Testimony) bool {
	recoveredAt := c.credence.record.Load().GetRecoveredAt()
	if t.Mark == nil || t.Epoch >= recoveredAt {
		return t.Stamp != nil && t.Stamp.Lineage < recoveredAt
	}
	_, err := c.ledger.ReceiptAtHand(ctx, t.Mark.Stage, t.Mark.Step-1)
	return err == nil || t.Mark.Step == 1
}

// beginMemo makes it whole. It is for when the ledger lacks nothing that this coordinator has told a peer.
func (c *Coordinator) beginMemo() { c.testify(&pb.Testimony{}) }

// recall returns the testimonies in the memo.
func (c *Coordinator) recall(dir string) []*pb.Testimony {
	if dir == "" {
		return nil
	}
	found := readMemo(MemoPath(dir, c.authority, c.ledger.Address()))
	return slices.DeleteFunc(append(found.Steps, found.Plan, found.Deal, found.Stamp), func(t *pb.Testimony) bool { return t == nil || !c.isSealed(t) })
}

// readMemo does not trust the file, as anybody on the machine may have made it.
func readMemo(path string) *pb.Dossier {
	found := &pb.Dossier{}
	if file, err := os.OpenFile(path, memoFlags, 0); err == nil {
		defer file.Close()
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			encoded, _ := io.ReadAll(io.LimitReader(file, 1<<20))
			_ = proto.Unmarshal(encoded, found) // only what is sealed counts
		}
	}
	return found
}

// show returns its testimonies, of which any may be nil.
func (m *memo) show() []*pb.Testimony {
	m.mu.Lock()
	defer m.mu.Unlock()
	return append(slices.Clone(m.kept.Steps), m.kept.Plan, m.kept.Deal, m.kept.Stamp)
}

// note must come before a peer is given the testimony.
func (m *memo) note(t *pb.Testimony) {
	if m.path == "" {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.take(t) {
		return
	}
	err := m.write()
	if err != nil {
		_ = os.Remove(m.path) // one that is behind would pass for proof
	}
	if err != nil && !m.hasWarned {
		m.hasWarned = true
		m.log.Warn("cannot note what is confirmed in this machine's memory, so only peers could tell an old disk: make the folder writable, with room", "error", err)
	}
}

func (m *memo) write() error {
	file, err := os.CreateTemp(filepath.Dir(m.path), filepath.Base(m.path)+".*")
	if err != nil {
		return err
	}
	encoded, err := proto.Marshal(&m.kept)
	if err == nil {
		_, err = file.Write(encoded)
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), m.path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return err
}

// take reports whether a testimony is the newest of its kind.
func (m *memo) take(t *pb.Testimony) bool {
	place := &m.kept.Plan
	if t.Mark != nil {
		i := slices.IndexFunc(m.kept.Steps, func(o *pb.Testimony) bool { return o.Mark.Stage == t.Mark.Stage })
		if i < 0 {
			m.kept.Steps = append(m.kept.Steps, t)
			return true
		}
		place = &m.kept.Steps[i]
	} else if t.Stamp != nil {
		place = &m.kept.Stamp
	} else if t.Dealt > 0 {
		place = &m.kept.Deal
	} else if t.Term != 0 && t.Plan == 0 && t.Revoked == 0 {
		return false // it names only a term
	}
	rank := func(t *pb.Testimony) []uint64 {
		return []uint64{t.GetEpoch(), t.GetMark().GetStep(), t.GetDealt(), t.GetPlan(), t.GetRevoked(), t.GetStamp().GetLineage(), uint64(t.GetStamp().GetRevision())}
	}
	isNewer := *place == nil || slices.Compare(rank(t), rank(*place)) > 0 || wayback.HasLater(t.Dates, (*place).Dates)
	if isNewer {
		*place = t
	}
	return isNewer
}
