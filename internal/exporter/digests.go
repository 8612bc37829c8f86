package exporter

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// digestsOf has the SHA-256 of each file in a folder, by its path there.
func digestsOf(folder fs.FS) (map[string]string, error) {
	digests := map[string]string{}
	return digests, fs.WalkDir(folder, ".", func(path string, file fs.DirEntry, err error) error {
		if err == nil && !file.IsDir() {
			digests[path], err = digestOf(folder, path)
		}
		return err
	})
}

func digestOf(folder fs.FS, path string) (string, error) {
	file, err := folder.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)), err
}

// isIntact lets the organiser's commands add files.
func (e entry) isIntact(folder fs.FS) bool {
	for path, want := range e.Digests {
		if got, err := digestOf(folder, path); err != nil || got != want {
			return false
		}
	}
	return len(e.Digests) > 0
}

// hasChanged lets a command that has published the files move or delete them.
func (e entry) hasChanged(folder fs.FS) bool {
	for path, want := range e.Digests {
		if got, err := digestOf(folder, path); got != want && !errors.Is(err, fs.ErrNotExist) {
			return true
		}
	}
	return false
}

// check comes before each command, as an export may have waited for days. One that fails it is written again.
func (e *Exporter) check(due entry) error {
	if !due.Damaged && due.isIntact(os.DirFS(filepath.Join(e.To, due.Folder))) {
		return nil
	}
	return e.noteDamage(due)
}

func (e *Exporter) noteDamage(due entry) error {
	if err := e.note(due, func(own *entry) { own.Damaged, own.Loss = true, nil }); err != nil {
		return err
	}
	return fmt.Errorf("the export of step %d is no longer as it was written, and is made again: check the disk, and that the commands only add files", due.Step)
}
