package checkpointstore

import (
	"bytes"
	"cmp"
	"errors"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// What speaks for a snapshot is recorded in a folder beside the store's. One that is saved with a sketch says so in its
// name, and is doubted unless a record vouches for it. So a record that is lost or cannot be read makes no state look sound.
const (
	recordsSuffix = "-sketches"
	doubtedInName = "doubted-"
)

// A record has the name of its snapshot's file, and one of these endings. Only the sketch, the word's step and the tie's have any contents.
const (
	sketchRecord  = ""
	vouchedRecord = ".vouched"
	agreedRecord  = ".agreed"
	twiceRecord   = ".twice"
	alikeRecord   = ".alike"
	opposedRecord = ".opposed"
	revokedRecord = ".revoked"
	tracedRecord  = ".traced"
	wordRecord    = ".word"
	voidedRecord  = ".voided"
)

func (f *File) recordsDir() string {
	return cmp.Or(f.store.Home, filepath.Dir(f.Name())) + recordsSuffix
}

func (f *File) recordPath(ending string) string {
	return filepath.Join(f.recordsDir(), filepath.Base(f.Name())+ending)
}

func (f *File) hasRecord(ending string) bool {
	_, err := os.Stat(f.recordPath(ending))
	return err == nil
}

// writeRecords is for a new file.
func (f *File) writeRecords() error {
	if f.Snapshot.Sketch == nil {
		return f.note(f.Snapshot)
	}
	encoded, err := proto.Marshal(f.Snapshot.Sketch)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(f.recordsDir(), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(f.recordPath(sketchRecord), bytes.NewReader(encoded))
}

// readRecords fills in what speaks for a snapshot. One that is doubted gets its sketch, or else an empty one.
func (f *File) readRecords(s *pb.Snapshot) {
	encoded, err := os.ReadFile(f.recordPath(sketchRecord))
	neverDoubted := errors.Is(err, os.ErrNotExist) && !strings.Contains(filepath.Base(f.Name()), doubtedInName)
	if neverDoubted || f.hasRecord(vouchedRecord) {
		s.Agreed, s.Twice, s.Disowned = f.hasRecord(agreedRecord), f.hasRecord(twiceRecord), f.hasRecord(revokedRecord)
		s.Alike, s.Opposed = f.hasRecord(alikeRecord), f.hasRecord(opposedRecord)
	} else if s.Sketch = (&pb.Sketch{}); err != nil || proto.Unmarshal(encoded, s.Sketch) != nil {
		s.Sketch = &pb.Sketch{}
	}
	s.Traced = s.Sketch != nil && f.hasRecord(tracedRecord)
	if f.hasRecord(wordRecord) {
		text, _ := os.ReadFile(f.recordPath(wordRecord))
		if s.WordStep, err = strconv.ParseUint(string(text), 10, 64); err != nil {
			s.WordStep = s.Step // the worst that it can have said
		}
	}
	if f.hasRecord(voidedRecord) {
		text, _ := os.ReadFile(f.recordPath(voidedRecord))
		if s.VoidedBy, err = strconv.ParseUint(string(text), 10, 64); err != nil {
			s.VoidedBy = math.MaxUint64 // which no tie gives back
		}
	}
}

// Vouch records where the snapshot came from and, if it has no sketch any more, what has borne it out.
// If that fails, it is only in doubt again after a restart.
func (f *File) Vouch(as *pb.Snapshot) {
	if f.note(as) == nil && as.Sketch == nil {
		_ = os.Rename(f.recordPath(sketchRecord), f.recordPath(vouchedRecord)) // which a full disk allows too
	}
	go func() { _ = syncNewDir(f.recordsDir()) }()
}

// note fails only if it cannot record the word on which the snapshot rests. Without any other record, less speaks for it.
func (f *File) note(as *pb.Snapshot) error {
	if as.WordStep == 0 {
		os.Remove(f.recordPath(wordRecord))
	} else if err := errors.Join(os.MkdirAll(f.recordsDir(), 0o700),
		os.WriteFile(f.recordPath(wordRecord), strconv.AppendUint(nil, as.WordStep, 10), 0o600)); err != nil {
		return err
	}
	if as.VoidedBy == 0 {
		os.Remove(f.recordPath(voidedRecord))
	} else if os.MkdirAll(f.recordsDir(), 0o700) == nil {
		_ = os.WriteFile(f.recordPath(voidedRecord), strconv.AppendUint(nil, as.VoidedBy, 10), 0o600)
	}
	if !as.Traced {
		os.Remove(f.recordPath(tracedRecord))
	}
	for ending, holds := range map[string]bool{
		agreedRecord: as.Agreed, twiceRecord: as.Twice, alikeRecord: as.Alike, opposedRecord: as.Opposed, revokedRecord: as.Disowned, tracedRecord: as.Traced,
	} {
		if holds && os.MkdirAll(f.recordsDir(), 0o700) == nil {
			_ = os.WriteFile(f.recordPath(ending), nil, 0o600)
		}
	}
	return nil
}

// remove deletes the file, once the records of the snapshots that replace it would survive a loss of power. Its own go last.
func (f *File) remove() {
	f.Close()
	hasRecords := atomicfile.SyncDir(f.recordsDir()) == nil
	if os.Remove(f.Name()) != nil || !hasRecords || (f.hasRecord(sketchRecord) && atomicfile.SyncDir(filepath.Dir(f.Name())) != nil) {
		return
	}
	for _, ending := range []string{sketchRecord, vouchedRecord, agreedRecord, twiceRecord, alikeRecord, opposedRecord, revokedRecord, tracedRecord, wordRecord, voidedRecord} {
		os.Remove(f.recordPath(ending))
	}
}
