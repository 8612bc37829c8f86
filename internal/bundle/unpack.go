package bundle

import (
	"bytes"
	"errors"
	"os"
	"path"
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
