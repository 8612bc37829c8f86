// Package atomicfile changes files so that a crash or a loss of power leaves the old state or the new, never a mix.
package atomicfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
)

// Write replaces the file at path with what data holds. Only its owner can read it.
func Write(path string, data io.Reader) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	_, err = io.Copy(file, data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
	}
	return err
}

// Sweep removes what a kill has left of writes to path. None may be under way.
func Sweep(path string) {
	dir := filepath.Dir(path)
	unfinished := regexp.MustCompile(`^\.` + regexp.QuoteMeta(filepath.Base(path)) + `\.\d+$`)
	entries, _ := os.ReadDir(dir) // they only take room
	for _, entry := range entries {
		if unfinished.MatchString(entry.Name()) {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
}

// Rename moves a file or folder, and returns once the move would survive a loss of power.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(to))
}

// SyncDir returns once the names in a folder would survive a loss of power.
func SyncDir(dir string) error {
	if runtime.GOOS == "windows" { // It cannot sync a folder.
		return nil
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
