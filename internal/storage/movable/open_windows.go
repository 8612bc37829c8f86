package movable

import (
	"os"
	"path/filepath"
)

// OpenFile is os.OpenFile, for a file that is no link out of its folder. A Root opens with FILE_SHARE_DELETE.
func OpenFile(path string, flag int, mode os.FileMode) (*os.File, error) {
	folder, err := os.OpenRoot(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	return folder.OpenFile(filepath.Base(path), flag, mode)
}

// CreateTemp is os.CreateTemp.
func CreateTemp(dir, pattern string) (*os.File, error) {
	file, err := os.CreateTemp(dir, pattern)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return OpenFile(file.Name(), os.O_RDWR, 0)
}
