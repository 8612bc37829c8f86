package quick

import "os"

// A File is an os.File whose ReadAt and WriteAt are quick.
type File struct{ *os.File }

// ReadAt reads as os.File does.
func (f File) ReadAt(b []byte, offset int64) (int, error) {
	if pread(f.File, b, offset) {
		return len(b), nil
	}
	return f.File.ReadAt(b, offset)
}

// WriteAt writes as os.File does.
func (f File) WriteAt(b []byte, offset int64) (int, error) {
	if pwrite(f.File, b, offset) {
		return len(b), nil
	}
	return f.File.WriteAt(b, offset)
}
