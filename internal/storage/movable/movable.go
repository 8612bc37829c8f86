// Package movable opens files that can be renamed and removed while they are open, as on Unix any can.
// On Windows, those that package os opens cannot. Open with it every file that stays open.
package movable

import "os"

// Open is os.Open.
func Open(path string) (*os.File, error) { return OpenFile(path, os.O_RDONLY, 0) }
