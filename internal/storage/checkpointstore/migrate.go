package checkpointstore

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
)

// This file reads what older releases kept beside a state.

// Older releases recorded what spoke for a file beside its sketch, with these endings.
var olderEndings = []string{".vouched", ".agreed", ".twice", ".alike", ".opposed", ".revoked", ".traced", ".word", ".voided"}

// wasBorneOut reads an older release's records. One that cannot be read counts against the file.
func (f *File) wasBorneOut() bool {
	isFor := func(ending string) bool {
		_, err := os.Stat(f.sketchPath() + ending)
		return err == nil
	}
	isAgainst := func(ending string) bool {
		_, err := os.Stat(f.sketchPath() + ending)
		return !errors.Is(err, os.ErrNotExist)
	}
	wasDoubted := isAgainst("") || strings.Contains(filepath.Base(f.Name()), "doubted-")
	wasContradicted := !isFor(".agreed") && (isAgainst(".opposed") || isAgainst(".voided"))
	wasDisowned := !isFor(".twice") && isAgainst(".revoked")
	return (!wasDoubted || isFor(".vouched")) && !wasContradicted && !wasDisowned
}
