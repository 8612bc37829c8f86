package integrity

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
)

// ManifestKey holds a Manifest.
const ManifestKey = "integrity/manifest"

// A Manifest is a digest of every record as of a revision. etcd may forget its history up to that revision, no further.
type Manifest struct {
	Revision int64
	Digest   uint64
}

// emptyManifest describes a database that nothing has been written to.
var emptyManifest = Manifest{Revision: 1}

// Encode returns the value for ManifestKey.
func (m Manifest) Encode() string {
	encoded, _ := binary.Append(nil, binary.BigEndian, m) // Its size is fixed.
	return string(encoded)
}

// A change is a write or a deletion, without the value.
type change struct {
	revision, ordinal int64 // Its transaction, and its place in that.
	key               string
	deletes           bool
	created, version  int64
	checksum          uint64
}

func (c change) digest() uint64 {
	encoded, _ := binary.Append(nil, binary.BigEndian, []uint64{c.checksum, uint64(c.revision), uint64(c.created), uint64(c.version)})
	return xxhash.Sum64(encoded)
}

// A History is the changes that a database holds, in order.
type History struct {
	changes []change
	// Agreed is the latest manifest among them, and Marker the last marker.
	Agreed Manifest
	Marker []byte
}

// NewHistory returns an empty one.
func NewHistory() *History { return &History{Agreed: emptyManifest} }

// ParseRevision reads etcd's name for a change: the revision, '_', the ordinal, and 't' if it is a deletion.
func ParseRevision(name []byte) (revision, ordinal int64, deletes bool, err error) {
	if len(name) < 17 || name[8] != '_' || len(name) > 17 && string(name[17:]) != "t" {
		return 0, 0, false, fmt.Errorf("%.32q is not a revision", name)
	}
	return int64(binary.BigEndian.Uint64(name)), int64(binary.BigEndian.Uint64(name[9:])), len(name) > 17, nil
}

// Add takes the next pair from etcd's bucket of keys.
func (h *History) Add(name, encoded []byte) (err error) {
	var c change
	if c.revision, c.ordinal, c.deletes, err = ParseRevision(name); err != nil {
		return err
	}
	var record mvccpb.KeyValue
	if proto.Unmarshal(encoded, &record) != nil || len(record.Key) == 0 || record.Lease != 0 || c.ordinal < 0 ||
		!c.deletes && record.ModRevision != c.revision {
		return fmt.Errorf("a record of revision %d is malformed", c.revision)
	}
	c.key, c.created, c.version = string(record.Key), record.CreateRevision, record.Version
	if !c.deletes {
		value, err := Unseal(&record)
		if err != nil {
			return err
		}
		c.checksum = binary.BigEndian.Uint64(record.Value[len(value):])
		switch c.key {
		case MarkerKey:
			h.Marker = record.Value
		case ManifestKey:
			var m Manifest // That of a deposed leader may arrive after a later one.
			if _, err := binary.Decode(value, binary.BigEndian, &m); err == nil && m.Revision > h.Agreed.Revision {
				h.Agreed = m
			}
		}
	}
	h.changes = append(h.changes, c)
	return nil
}

// Verify checks that the records as of the agreed manifest are those that it describes, and that every transaction since
// is whole. It returns the manifest of the end of the history.
func (h *History) Verify() (Manifest, error) {
	s, changes, err := h.replay(h.Agreed)
	if err != nil {
		return Manifest{}, err
	}
	revision, ordinal := h.Agreed.Revision+1, int64(0)
	for _, c := range changes {
		_, exists := s.records[c.key]
		if c.revision != revision || c.ordinal != ordinal || !exists && (c.version != 1 || c.created != revision) {
			return Manifest{}, fmt.Errorf("a record is missing at or before revision %d", revision)
		}
		if err := s.apply(c); err != nil {
			return Manifest{}, err
		}
		if ordinal++; c.key == MarkerKey {
			revision, ordinal = revision+1, 0
		}
	}
	if ordinal != 0 || len(changes) == 0 {
		return Manifest{}, errors.New("its last records are missing")
	}
	return Manifest{revision - 1, s.digest}, nil
}

// ErrTooOld means that a history no longer reaches back to a manifest.
var ErrTooOld = errors.New("the revision is too old to compare")

// Matches checks a verified history against another replica's manifest.
func (h *History) Matches(theirs Manifest) error {
	if theirs.Revision < h.Agreed.Revision {
		return ErrTooOld
	}
	_, _, err := h.replay(theirs)
	return err
}

// Checksums describes the records at the end of a verified history, by key.
func (h *History) Checksums() map[string]uint64 {
	checksums := map[string]uint64{}
	for _, c := range h.changes {
		if checksums[c.key] = c.checksum; c.deletes {
			delete(checksums, c.key)
		}
	}
	return checksums
}

// GoesBeyond says whether the history has the transaction with this marker, and a later one.
func (h *History) GoesBeyond(marker []byte) bool {
	return !bytes.Equal(marker, h.Marker) && slices.ContainsFunc(h.changes, func(c change) bool {
		return c.key == MarkerKey && bytes.HasSuffix(marker, binary.BigEndian.AppendUint64(nil, c.checksum))
	})
}

// replay returns the records as of a manifest, if they are those that it describes, and the changes since.
func (h *History) replay(m Manifest) (state, []change, error) {
	s, changes := state{records: map[string]change{}}, h.changes
	for ; len(changes) > 0 && changes[0].revision <= m.Revision; changes = changes[1:] {
		if err := s.apply(changes[0]); err != nil {
			return state{}, nil, err
		}
	}
	if s.digest != m.Digest {
		return state{}, nil, fmt.Errorf("its records differ from those that the leader had at revision %d", m.Revision)
	}
	return s, changes, nil
}

// A state is the records that exist at some point of a history. Its digest is a sum, so their order does not matter.
type state struct {
	records map[string]change
	digest  uint64
}

func (s *state) apply(c change) error {
	if old, exists := s.records[c.key]; exists {
		if !c.deletes && (c.version != old.version+1 || c.created != old.created) {
			return fmt.Errorf("a version of the record %.64q is missing", c.key)
		}
		s.digest -= old.digest()
		delete(s.records, c.key)
	}
	if !c.deletes {
		s.records[c.key] = c
		s.digest += c.digest()
	}
	return nil
}
