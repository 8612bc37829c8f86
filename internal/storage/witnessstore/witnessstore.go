// Package witnessstore is the folder in which a peer keeps part of the ledger: the receipts that it has been given, and
// the records that an inventory lists. It checks nothing, as the coordinators' seals show any damage.
package witnessstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

const (
	inventoryFile = "inventory"
	piecePrefix   = "piece-"
	// Receipts are appended to the newest of some segments, and dropped with the oldest. Each is numbered above the last,
	// and by the step at which it began, if that is higher.
	segmentPrefix = "receipts-"
	segments      = 8
	blockBytes    = 4096
	// keptSteps is twice what the ledger keeps, and over a day of steps of 11 s, so it reaches a nightly backup.
	keptSteps = 8192
)

// A Store may be used by one goroutine that appends, and one that does all else.
type Store struct {
	dir          string
	receiptBytes int64
	// segment is empty until this life has begun one, as an earlier life's may end in a torn write.
	segment      string
	segmentBytes int64
	segmentStep  uint64
}

// New returns a store that keeps the last keptSteps steps' receipts, or about so many bytes of them.
// It makes its folder when it first writes.
func New(dir string, receiptBytes int64) *Store { return &Store{dir: dir, receiptBytes: receiptBytes} }

func (s *Store) path(name string) string { return filepath.Join(s.dir, name) }

// list is in the order of the names. A folder that cannot be read is as good as empty.
func (s *Store) list(prefix string) []fs.DirEntry {
	entries, _ := os.ReadDir(s.dir)
	return slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return !strings.HasPrefix(e.Name(), prefix) })
}

func (s *Store) write(name string, data []byte) error {
	if err := os.Mkdir(s.dir, 0o700); err == nil {
		if err := atomicfile.SyncDir(filepath.Dir(s.dir)); err != nil {
			return err
		}
	}
	return atomicfile.Write(s.path(name), bytes.NewReader(data))
}

// Append returns once some encoded receipts are on the disk. The step is the last that the peer has seen.
func (s *Store) Append(receipts [][]byte, step uint64) error {
	var data []byte
	for _, receipt := range receipts {
		data = protowire.AppendBytes(data, receipt)
	}
	hasRoom := s.segment != "" && s.segmentBytes < s.receiptBytes/segments && step < s.segmentStep+keptSteps/segments
	if len(data) == 0 || hasRoom && s.extend(data) == nil {
		return nil
	}
	s.segment, s.segmentBytes, s.segmentStep = s.makeRoom(step), int64(len(data)), step
	return s.write(s.segment, data)
}

func (s *Store) extend(data []byte) error {
	file, err := os.OpenFile(s.path(s.segment), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	s.segmentBytes += int64(len(data))
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// makeRoom drops the oldest segments, and names the next.
func (s *Store) makeRoom(step uint64) string {
	var newest, next uint64
	var keptBytes int64
	for _, entry := range slices.Backward(s.list(segmentPrefix)) {
		var number uint64
		info, err := entry.Info()
		if _, unnamed := fmt.Sscanf(entry.Name(), segmentPrefix+"%x", &number); err != nil || unnamed != nil {
			continue
		}
		keptBytes += max(info.Size(), blockBytes)
		if newest > 0 && (keptBytes > s.receiptBytes-s.receiptBytes/segments || next+keptSteps <= step) {
			_ = os.Remove(s.path(entry.Name())) // one that stays only takes room
		}
		newest, next = max(newest, number), number
	}
	return fmt.Sprintf("%s%016x", segmentPrefix, max(newest+1, step))
}

// Receipts returns those that can be read, as they were appended.
func (s *Store) Receipts() (receipts [][]byte) {
	for _, entry := range s.list(segmentPrefix) {
		data, _ := os.ReadFile(s.path(entry.Name()))
		for {
			receipt, size := protowire.ConsumeBytes(data)
			if size < 0 {
				break
			}
			receipts, data = append(receipts, receipt), data[size:]
		}
	}
	return receipts
}

// Inventory returns the last that was set, or nil.
func (s *Store) Inventory() *pb.SealedInventory {
	sealed := &pb.SealedInventory{}
	if data, err := os.ReadFile(s.path(inventoryFile)); err != nil || proto.Unmarshal(data, sealed) != nil {
		return nil
	}
	return sealed
}

// SetInventory also drops every piece but those with these digests.
func (s *Store) SetInventory(sealed *pb.SealedInventory, pieces [][]byte) error {
	data, err := proto.Marshal(sealed)
	if err == nil {
		err = s.write(inventoryFile, data)
	}
	if err != nil {
		return err
	}
	isListed := map[string]bool{}
	for _, digest := range pieces {
		isListed[pieceName(digest)] = true
	}
	for _, entry := range slices.Concat(s.list(piecePrefix), s.list("."+piecePrefix), s.list("."+inventoryFile)) { // a kill leaves the last two
		if !isListed[entry.Name()] {
			_ = os.Remove(s.path(entry.Name())) // one that stays only takes room
		}
	}
	return nil
}

func pieceName(digest []byte) string { return piecePrefix + hex.EncodeToString(digest) }

// Lacks returns those of some digests that it has no piece for.
func (s *Store) Lacks(digests [][]byte) [][]byte {
	has := map[string]bool{}
	for _, entry := range s.list(piecePrefix) {
		has[entry.Name()] = true
	}
	return slices.DeleteFunc(slices.Clone(digests), func(digest []byte) bool { return has[pieceName(digest)] })
}

// PutPiece keeps one under its digest.
func (s *Store) PutPiece(piece []byte) error {
	digest := sha256.Sum256(piece)
	return s.write(pieceName(digest[:]), piece)
}

// Piece returns nil if there is none.
func (s *Store) Piece(digest []byte) []byte {
	piece, _ := os.ReadFile(s.path(pieceName(digest)))
	return piece
}
