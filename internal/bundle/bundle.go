// Package bundle is a run's code as it travels: a signature, and then a zip archive of a manifest and a folder.
package bundle

import (
	"archive/zip"
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A bundle's limits. The ledger holds every bundle, and coordinators send one to every volunteer.
const (
	MostBytes         = 4_000_000
	MostUnpackedBytes = 64_000_000
	MostFiles         = 2000
)

const (
	manifestName = "manifest.json"
	filesPrefix  = "files/"
)

// A Manifest says whose the code is, and how to run it.
type Manifest struct {
	By      string   `json:"by"`
	Command []string `json:"command"`
	// Python is a request for an interpreter, such as 3.12 or >=3.11.
	Python string `json:"python"`
	// Requirements has the version and the hashes of every package, in pip's format.
	Requirements string `json:"requirements"`
}

// A File is one of the folder's.
type File struct {
	Data       []byte
	Executable bool
}

// Code is what a bundle holds. Its files are by their paths, with slashes.
type Code struct {
	Manifest
	Files map[string]File
}

// ErrRefused marks a bundle that must not be run.
var ErrRefused = errors.New("the run's code is refused")

// Digest names a bundle: its SHA-256, in hex.
func Digest(bundle []byte) string {
	sum := sha256.Sum256(bundle)
	return hex.EncodeToString(sum[:])
}

// Sign makes a bundle. The same code and key give the same bytes.
func (c Code) Sign(key *identity.CodeKey) ([]byte, error) {
	manifest, err := json.Marshal(c.Manifest)
	if err != nil {
		return nil, err
	}
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	err = add(archive, manifestName, File{Data: manifest})
	for _, name := range slices.Sorted(maps.Keys(c.Files)) {
		err = errors.Join(err, add(archive, filesPrefix+name, c.Files[name]))
	}
	if err := errors.Join(err, archive.Close()); err != nil {
		return nil, err
	}
	if _, err := read(packed.Bytes()); err != nil { // what a volunteer would refuse is not signed
		return nil, err
	}
	return append(key.SignCode(sha256.Sum256(packed.Bytes())), packed.Bytes()...), nil
}

func add(archive *zip.Writer, name string, file File) error {
	header := &zip.FileHeader{Name: name, Method: zip.Deflate}
	header.SetMode(file.mode())
	entry, err := archive.CreateHeader(header)
	if err == nil {
		_, err = entry.Write(file.Data)
	}
	return err
}

func (f File) mode() fs.FileMode {
	if f.Executable {
		return 0o700
	}
	return 0o600
}

// Countersignature is what a run with another key puts before a bundle to make it its own, or nil if the first does not trust it.
// The bundle cannot be signed anew, as its digest, which covers the signature, is part of the run's history.
func Countersignature(bundle []byte, first identity.Trust, next *identity.Authority) []byte {
	inner, isSigned := unwrap(bundle, first.Key)
	if !isSigned && !isVouchedFor(Digest(bundle), first) && !isVouchedFor(Digest(inner), first) {
		return nil
	}
	return next.SignCode(sha256.Sum256(bundle))
}

func unwrap(bundle []byte, run identity.Pin) (inner []byte, isSigned bool) {
	cut := min(len(bundle), ed25519.SignatureSize)
	return bundle[cut:], run.SignedCode(sha256.Sum256(bundle[cut:]), bundle[:cut])
}

func isVouchedFor(digest string, by identity.Trust) bool {
	return slices.ContainsFunc(by.Editions, func(sum [sha256.Size]byte) bool { return hex.EncodeToString(sum[:]) == digest })
}

// Open reads a bundle, but only if it has this digest, and the trusted key has signed it, countersigned it or vouched for it.
// All its errors are ErrRefused.
func Open(bundle []byte, digest string, trust identity.Trust) (Code, error) {
	packed, isSigned := unwrap(bundle, trust.Key)
	if Digest(packed) == digest {
		packed, _ = unwrap(packed, trust.Key)
	} else if Digest(bundle) != digest {
		return Code{}, fmt.Errorf("%w: it has been changed since it was published as %.12s", ErrRefused, digest)
	}
	if !isSigned && !isVouchedFor(digest, trust) {
		return Code{}, fmt.Errorf("%w: it is not signed with the run's key for code, %s", ErrRefused, trust.Key.Fingerprint())
	}
	code, err := read(packed)
	if err != nil {
		return Code{}, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return code, nil
}

func read(packed []byte) (code Code, err error) {
	if size := ed25519.SignatureSize + len(packed); size > MostBytes {
		return code, fmt.Errorf("packed, the code has %d bytes, and may have %d MB: %s", size, MostBytes/1_000_000, leaveOut)
	}
	archive, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
	if err != nil {
		return code, err
	}
	if err := checkEntries(archive.File); err != nil {
		return code, err
	}
	code.Files = map[string]File{}
	for _, entry := range archive.File {
		data, err := fs.ReadFile(archive, entry.Name) // it reads no more than the entry says that it has
		if name, isFile := strings.CutPrefix(entry.Name, filesPrefix); isFile {
			code.Files[name] = File{data, entry.Mode()&0o100 != 0}
		} else if err == nil && entry.Name == manifestName {
			err = json.Unmarshal(data, &code.Manifest)
		}
		if err != nil {
			return code, err
		}
	}
	if len(code.Command) == 0 {
		return code, errors.New("the code has no command")
	}
	return code, nil
}

func checkEntries(entries []*zip.File) error {
	total, seen := tally{files: -1}, map[string]string{} // the manifest is not the folder's
	for _, entry := range entries {
		name, folded := strings.TrimPrefix(entry.Name, filesPrefix), strings.ToLower(entry.Name)
		if !isPortable(entry.Name) || !entry.Mode().IsRegular() {
			return fmt.Errorf("%q cannot be a file's name on every system: rename it, or leave it out with --exclude", name)
		}
		if other, clashes := seen[folded]; clashes {
			return fmt.Errorf("%q and %q would be one file on Windows and macOS: rename one", other, name)
		}
		seen[folded] = name
		if err := total.add(entry.UncompressedSize64); err != nil {
			return err
		}
	}
	return nil
}
