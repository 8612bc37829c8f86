package archivestore

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// Companions is a folder of which every export gets a copy, such as a configuration and a tokenizer. A person fills it.
func (s Store) Companions() string { return filepath.Join(s.Dir, "model-files") }

// digestsFile has the SHA-256 of each file that a script has left. A folder without one is a person's.
const digestsFile = ".digests.json"

// editionFiles go with one edition's weights, ahead of the Companions.
type editionFiles map[string][]byte

func (s Store) editionsDir() string { return filepath.Join(s.Dir, "edition-files") }

// labelPath has the name of the only edition that the Companions go with. Without it, they go with all.
func (s Store) labelPath() string { return s.Companions() + ".edition" }

// label is empty if the Companions are a person's. An older release's script wrote its own there, over those of each earlier edition.
func (s Store) label() (string, error) {
	if s.isOfOwnTrainer {
		return "", nil
	}
	if label, err := os.ReadFile(s.labelPath()); !errors.Is(err, fs.ErrNotExist) {
		return string(label), err
	}
	if exists(s.editionsDir()) || !exists(s.Companions()) {
		return "", nil
	}
	records, _ := s.Checkpoints().All() // one that is damaged only tells nothing
	receipts, _ := s.Receipts().All()
	hadScript, newest := exists(s.ScriptDir(0)), &pb.Edition{}
	for _, record := range records {
		for _, file := range record.Files {
			hadScript, newest.Number = hadScript || file.Basis == pb.Checkpoint_BASIS_ARCHIVE, max(newest.Number, file.Edition)
		}
	}
	for _, receipt := range receipts {
		newest.Number = max(newest.Number, receipt.GetEdition().GetNumber())
	}
	if !hadScript {
		return "", nil
	}
	return newest.Name(), nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// companionsOf takes the edition that a state names, and its record, which may be nil.
//
// A script leaves its files once an edition has accepted it, and the Companions add what those lack. The files of
// another edition may make another model of the same weights, so they never stand in.
func (s Store) companionsOf(edition uint64, named *pb.Checkpoint_File) (editionFiles, error) {
	name := s.identify(edition, named).Name()
	label, err := s.label()
	var others []fs.DirEntry
	if err == nil && exists(s.editionsDir()) {
		others, err = os.ReadDir(s.editionsDir())
	}
	own := filepath.Join(s.editionsDir(), name)
	switch {
	case err != nil:
		return editionFiles{}, fmt.Errorf("cannot read the model's files (check the archive's disk, and the folder's permissions): %w", err)
	case exists(own):
	case label == name || label == "" && len(others) == 0:
		return editionFiles{}, nil
	default:
		return editionFiles{}, fmt.Errorf("that step is of edition %d, whose configuration and tokenizer the archive lacks: "+
			"have it run that edition's script, or create %s with the files that are to go with the weights", edition, own)
	}
	files, err := readEditionFiles(own)
	if err != nil {
		return files, fmt.Errorf("the files of edition %d are damaged (%w): check the archive's disk, and start it again with that edition's script. "+
			"Or put the right ones in %s, and delete its %s", edition, err, own, digestsFile)
	}
	return files, nil
}

// copyCompanions makes a folder, and adds them unless they are another edition's.
func (s Store) copyCompanions(edition uint64, named *pb.Checkpoint_File, dir string) error {
	label, err := s.label()
	if err != nil || label != "" && label != s.identify(edition, named).Name() {
		return cmp.Or(err, os.MkdirAll(dir, 0o700))
	}
	return copyMissing(s.Companions(), dir)
}

// identify finds the ID that goes with a number, as a restore gives numbers out again. A rollback's record may be of a
// later edition than its state. The other records then tell, if they agree.
func (s Store) identify(number uint64, named *pb.Checkpoint_File) *pb.Edition {
	if named.GetEdition() == number {
		return &pb.Edition{Number: number, Id: named.GetEditionId()}
	}
	edition := &pb.Edition{Number: number}
	records, _ := s.Checkpoints().All() // one that is damaged only tells nothing
	for _, record := range records {
		for _, file := range record.Files {
			if file.Edition != number {
				continue
			}
			edition.Id = cmp.Or(edition.Id, file.EditionId)
			if edition.Id != file.EditionId {
				return &pb.Edition{Number: number}
			}
		}
	}
	return edition
}

func readEditionFiles(dir string) (editionFiles, error) {
	listing, err := os.ReadFile(filepath.Join(dir, digestsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return readByHand(os.DirFS(dir))
	}
	var digests map[string]string
	if err = cmp.Or(err, json.Unmarshal(listing, &digests)); err != nil {
		return editionFiles{}, err
	}
	checked := map[string][]byte{}
	for name, digest := range digests {
		if checked[name], err = fs.ReadFile(os.DirFS(dir), name); err != nil {
			return editionFiles{}, err
		}
		if fmt.Sprintf("%x", sha256.Sum256(checked[name])) != digest {
			return editionFiles{}, fmt.Errorf("%s is not as the script left it", name)
		}
	}
	return checked, nil
}

// readByHand passes over weights, as copyMissing does.
func readByHand(folder fs.FS) (editionFiles, error) {
	files := editionFiles{}
	return files, fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && !strings.Contains(entry.Name(), ".safetensors") {
			files[name], err = fs.ReadFile(folder, name)
		}
		return err
	})
}

// copyTo replaces no file, and fails if one differs: an export that was cut short may have left another edition's.
func (f editionFiles) copyTo(dir string) (err error) {
	for name, content := range f {
		target := filepath.Join(dir, name)
		if there, unread := os.ReadFile(target); errors.Is(unread, fs.ErrNotExist) {
			err = cmp.Or(err, os.MkdirAll(filepath.Dir(target), 0o700), atomicfile.Write(target, bytes.NewReader(content)))
		} else if unread != nil || !bytes.Equal(there, content) {
			return cmp.Or(unread, fmt.Errorf("%s is not this step's: name a new folder", target))
		}
	}
	return err
}

// editionOf reads from a state's metadata in which edition it was last updated. One that names none is of the first.
// It reads no further than it must, as the settings that follow may have an Infinity, which is not JSON.
func editionOf(metadata string) uint64 {
	decoder := json.NewDecoder(strings.NewReader(metadata))
	for _, err := decoder.Token(); err == nil && decoder.More(); {
		key, _ := decoder.Token()
		var value json.RawMessage
		if err = decoder.Decode(&value); key == "edition" {
			edition, _ := strconv.ParseUint(string(value), 10, 64)
			return edition
		}
	}
	return 0
}
