package archivestore

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

// Companions is a folder of which every export gets a copy, such as a configuration and a tokenizer. A person fills it.
func (s Store) Companions() string { return filepath.Join(s.Dir, "model-files") }

// companionsOf lists the folders that go with an edition's weights. Of two files with one name, the first counts.
//
// A script leaves its files once an edition has accepted it. Those of another edition may make another model of the
// same weights, so they never stand in.
func (s Store) companionsOf(edition uint64) ([]string, error) {
	all := filepath.Join(s.Dir, "edition-files")
	entries, err := os.ReadDir(all)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("cannot read the model's files (check the archive's disk, and the folder's permissions): %w", err)
	}
	var hasOwn, hasEarlier bool
	for _, entry := range entries {
		if number, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			hasOwn, hasEarlier = hasOwn || number == edition, hasEarlier || number < edition
		}
	}
	own := filepath.Join(all, strconv.FormatUint(edition, 10))
	if hasEarlier && !hasOwn {
		return nil, fmt.Errorf("that step is of edition %d, whose configuration and tokenizer the archive lacks: "+
			"have it run that edition's script, or create %s with the files that are to go with the weights", edition, own)
	}
	return []string{own, s.Companions()}, nil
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
