package testkit

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// An Edit plants a bug: it replaces the one place where a file has the sound text.
type Edit struct{ File, Sound, Buggy string }

// Overlay makes the edits in copies, and returns the file that tells the compiler of them, for `go test -overlay`.
func Overlay(t testing.TB, edits ...Edit) string {
	t.Helper()
	dir, copies := t.TempDir(), map[string]string{}
	for i, e := range edits {
		path, err := filepath.Abs(e.File)
		Check(t, err)
		source, err := os.ReadFile(cmp.Or(copies[path], path))
		Check(t, err)
		if n := strings.Count(string(source), e.Sound); n != 1 {
			t.Fatalf("%s has %q %d times, not once: plant this bug anew in the code as it is now", e.File, e.Sound, n)
		}
		copies[path] = filepath.Join(dir, strconv.Itoa(i)+"-"+filepath.Base(path))
		Check(t, os.WriteFile(copies[path], []byte(strings.Replace(string(source), e.Sound, e.Buggy, 1)), 0o600))
	}
	encoded, err := json.Marshal(map[string]any{"Replace": copies})
	Check(t, err)
	overlay := filepath.Join(dir, "overlay.json")
	Check(t, os.WriteFile(overlay, encoded, 0o600))
	return overlay
}
