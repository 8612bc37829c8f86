//go:build !linux

package resultstore

import "os"

func reserve(f *os.File, sizeBytes int64) error { return f.Truncate(sizeBytes) }

// startWriting does nothing here: an early sync could swallow the error that Keep must see.
func startWriting(*os.File) {}
