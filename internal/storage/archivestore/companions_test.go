package archivestore

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoEditionGetsTheFilesOfAnother(t *testing.T) {
	store := Store{Dir: t.TempDir()}
	if err := os.MkdirAll(filepath.Join(store.Dir, "edition-files", "1"), 0o700); err != nil {
		t.Fatal(err)
	}
	for metadata, want := range map[string]string{
		`{"arithmetic": null, "groups": [{"edition": 7}]}`:                  "0",
		`{"arithmetic": null, "edition": 1, "groups": [{"eps": Infinity}]}`: "1",
	} {
		if folders, err := store.companionsOf(editionOf(metadata)); err != nil || filepath.Base(folders[0]) != want {
			t.Errorf("%s gets %v (%v), want those of edition %s", metadata, folders, err, want)
		}
	}
	if folders, err := store.companionsOf(2); err == nil || !strings.Contains(err.Error(), "edition 2") {
		t.Errorf("an edition whose script has not run gets %v (%v)", folders, err)
	}
}
