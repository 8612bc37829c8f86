package archivestore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// A Drawer is a folder of small records. Each one's name ends in a hash of its bytes, so that damage shows.
type Drawer[R Record] struct {
	dir   string
	blank func() R
}

// A Record is kept in a Drawer.
type Record interface {
	proto.Message
	GetStep() uint64
}

// Checkpoints has the ledger's records of the states. They stay here when their files are set aside.
func (s Store) Checkpoints() Drawer[*pb.Checkpoint] {
	return Drawer[*pb.Checkpoint]{filepath.Join(s.Dir, "checkpoint-records"), func() *pb.Checkpoint { return &pb.Checkpoint{} }}
}

// Receipts has those of the results, and of the aborted steps among them.
func (s Store) Receipts() Drawer[*pb.Receipt] {
	return Drawer[*pb.Receipt]{filepath.Join(s.Dir, "receipts"), func() *pb.Receipt { return &pb.Receipt{} }}
}

// LastReceipts has the newest of each stage that is here, or nil.
func (s Store) LastReceipts(stages int) []*pb.Receipt {
	last := make([]*pb.Receipt, stages)
	all, _ := s.Receipts().All() // they only add to an export's warnings
	for _, receipt := range all {
		if int(receipt.Stage) < stages && receipt.Step > last[receipt.Stage].GetStep() {
			last[receipt.Stage] = receipt
		}
	}
	return last
}

// Objections names the checkpoints' files that are unlike what the archive's own script has computed.
func (s Store) Objections() Drawer[*pb.Snapshot] {
	return Drawer[*pb.Snapshot]{filepath.Join(s.Dir, "objections"), func() *pb.Snapshot { return &pb.Snapshot{} }}
}

const recordPrefix = "step-"

func endingOf(encoded []byte) string {
	sum := sha256.Sum256(encoded)
	return fmt.Sprintf("-%x.pb", sum[:16])
}

func (d Drawer[R]) encode(record R) (path string, encoded []byte) {
	encoded, _ = proto.MarshalOptions{Deterministic: true}.Marshal(record) // it was decoded once
	return filepath.Join(d.dir, fmt.Sprint(recordPrefix, record.GetStep(), endingOf(encoded))), encoded
}

// Put returns once a record would survive a loss of power. It writes only if the drawer has no sound copy.
func (d Drawer[R]) Put(record R) error {
	if len(d.copiesOf(record)) > 0 {
		return nil
	}
	if err := os.MkdirAll(d.dir, 0o700); err != nil {
		return err
	}
	path, encoded := d.encode(record)
	return errors.Join(atomicfile.Write(path, bytes.NewReader(encoded)), atomicfile.SyncDir(filepath.Dir(d.dir)))
}

// Jot is Put without a sync or a search, for what the ledger has too.
func (d Drawer[R]) Jot(record R) error {
	path, encoded := d.encode(record)
	return errors.Join(os.MkdirAll(d.dir, 0o700), os.WriteFile(path, encoded, 0o600))
}

// Remove deletes records. One that stays only takes room.
func (d Drawer[R]) Remove(records ...R) {
	for _, path := range d.copiesOf(records...) {
		_ = os.Remove(path)
	}
}

// copiesOf finds records by what they say. Another release may have encoded them otherwise, and so under other names.
func (d Drawer[R]) copiesOf(records ...R) (paths []string) {
	byStep := map[uint64][]R{}
	for _, record := range records {
		byStep[record.GetStep()] = append(byStep[record.GetStep()], record)
	}
	_ = d.each(func(step uint64) bool { return byStep[step] != nil }, func(path string, found R) { // a damaged one is no copy
		if slices.ContainsFunc(byStep[found.GetStep()], func(record R) bool { return proto.Equal(record, found) }) {
			paths = append(paths, path)
		}
	})
	return paths
}

// All returns the sound records. The error names those that are damaged, or cannot be read.
func (d Drawer[R]) All() ([]R, error) { return d.Since(0) }

// Since is All for the records of a step and later ones.
func (d Drawer[R]) Since(first uint64) (records []R, flaws error) {
	flaws = d.each(func(step uint64) bool { return step >= first }, func(_ string, record R) { records = append(records, record) })
	return records, flaws
}

// each visits the sound records of some steps. A name is checked against the file's own bytes.
func (d Drawer[R]) each(isWanted func(step uint64) bool, visit func(path string, record R)) (flaws error) {
	entries, err := os.ReadDir(d.dir)
	if !errors.Is(err, os.ErrNotExist) {
		flaws = err
	}
	for _, entry := range entries {
		var step uint64
		if _, err := fmt.Sscanf(entry.Name(), recordPrefix+"%d", &step); err != nil || !isWanted(step) || !strings.HasSuffix(entry.Name(), ".pb") {
			continue
		}
		path, record := filepath.Join(d.dir, entry.Name()), d.blank()
		switch encoded, err := os.ReadFile(path); {
		case errors.Is(err, os.ErrNotExist): // a running archive has just removed it
		case err != nil:
			flaws = errors.Join(flaws, err)
		case !strings.HasSuffix(path, endingOf(encoded)) || proto.Unmarshal(encoded, record) != nil:
			flaws = errors.Join(flaws, fmt.Errorf("%s is damaged", path))
		default:
			visit(path, record)
		}
	}
	return flaws
}

func (s Store) footingPath(stage uint32) string {
	return filepath.Join(s.Dir, fmt.Sprintf("footing-%d.pb", stage))
}

// Footing is what the archive's state of a stage rests on. It is empty if none has been stored.
func (s Store) Footing(stage uint32) (*pb.Footing, error) {
	footing := &pb.Footing{}
	encoded, err := os.ReadFile(s.footingPath(stage))
	if errors.Is(err, os.ErrNotExist) {
		return footing, nil
	}
	return footing, errors.Join(err, proto.Unmarshal(encoded, footing))
}

// SetFooting returns once that would survive a loss of power.
func (s Store) SetFooting(stage uint32, footing *pb.Footing) error {
	encoded, _ := proto.Marshal(footing) // it has no text
	return atomicfile.Write(s.footingPath(stage), bytes.NewReader(encoded))
}
