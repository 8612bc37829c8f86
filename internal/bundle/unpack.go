package bundle

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
)

// Unpack gives the files in dir what was published, and leaves alone what a script has added. It writes nothing
// outside dir, even through a link.
func (c Code) Unpack(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	for name, file := range c.Files {
		if there, err := root.ReadFile(name); err == nil && bytes.Equal(there, file.Data) {
			continue // a script may be reading it
		}
		if err := errors.Join(root.MkdirAll(path.Dir(name), 0o700), root.WriteFile(name, file.Data, file.mode())); err != nil {
			return err
		}
	}
	return nil
}

// Remove undoes Unpack. What a script has added or changed stays, but for Python's caches and empty folders.
// So does whatever cannot be deleted, as it only takes room.
func (c Code) Remove(dir string) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return
	}
	var unwanted []string
	_ = fs.WalkDir(root.FS(), ".", func(name string, entry fs.DirEntry, err error) error {
		if file, isPublished := c.Files[name]; isPublished {
			if there, err := root.ReadFile(name); err == nil && bytes.Equal(there, file.Data) {
				unwanted = append(unwanted, name)
			}
		} else if err == nil && (entry.IsDir() || path.Base(path.Dir(name)) == "__pycache__") {
			unwanted = append(unwanted, name)
		}
		return nil
	})
	for _, name := range slices.Backward(unwanted) {
		_ = root.Remove(name) // a folder goes only if it is empty
	}
	root.Close()
	_ = os.Remove(dir)
}
