package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// Trust says which code a machine takes for a run's: what Key has signed, and the earlier Editions that it vouches for.
type Trust struct {
	Run, Key Pin
	Editions [][sha256.Size]byte
	// Former keys are never trusted again, as one may have been stolen.
	Former []Pin
}

// HasOwnKey reports whether the run's key, which coordinators have, no longer signs code.
func (t Trust) HasOwnKey() bool { return t.Key != t.Run }

// Knows reports whether the handovers end at the trusted key, or at a former one.
func (t Trust) Knows(handovers Handovers) bool {
	last := handovers.Claim(t.Run).Key
	return last == t.Key || slices.Contains(t.Former, last)
}

// follow takes each handover that the trusted key has signed, or whose key has the accepted fingerprint.
func (t Trust) follow(handovers Handovers, accepted string) Trust {
	for _, next := range handovers.read() {
		if slices.Contains(t.Former, next.key) {
			continue
		}
		if next.key.Fingerprint() == accepted || ed25519.Verify(t.Key[:], next.message, next.formerKeysSig) {
			t = t.moveTo(next.key)
		}
		if next.key == t.Key {
			t.Editions = next.editions
		}
	}
	return t
}

func (t Trust) moveTo(key Pin) Trust {
	if key == t.Key {
		return t
	}
	return Trust{Run: t.Run, Key: key, Former: append(slices.Clip(t.Former), t.Key)}
}

const trustFile = "code-trust.json"

// A TrustFile keeps a folder's Trust, so that no coordinator can take it back.
type TrustFile struct {
	Dir string
	Run Pin
	// Invited is the key that an invite names, if any. It counts only in a folder that knows of none.
	Invited Pin
	// Accepted is the fingerprint of a key that the folder's owner trusts, though none has handed over to it.
	Accepted string
}

// Follow returns the folder's trust, once it has taken whichever of these handovers it can check. They may come from anybody.
func (f TrustFile) Follow(handovers Handovers) (Trust, error) {
	path := filepath.Join(f.Dir, trustFile)
	var kept Trust
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &kept)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Trust{}, fmt.Errorf("cannot read which key signs the run's code (%w): delete %s, and use the run's newest invite", err, path)
	}
	if kept.Run != f.Run {
		kept = Trust{Run: f.Run, Key: f.Run}
	}
	trust := kept
	if !trust.HasOwnKey() && f.Invited != (Pin{}) {
		trust = trust.moveTo(f.Invited)
	}
	trust = trust.follow(handovers, f.Accepted)
	if reflect.DeepEqual(trust, kept) {
		return trust, nil
	}
	if data, err = json.Marshal(trust); err == nil {
		err = os.MkdirAll(f.Dir, 0o700)
	}
	if err == nil {
		err = atomicfile.Write(path, bytes.NewReader(data))
	}
	if err != nil {
		return Trust{}, fmt.Errorf("cannot note which key signs the run's code (%w): check --dir and its free space", err)
	}
	return trust, nil
}
