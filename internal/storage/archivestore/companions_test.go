package archivestore

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// leave does as a script would. Its one file has the name of its folder as its text.
func leave(t *testing.T, store Store, name string) (dir string) {
	dir = filepath.Join(store.Dir, "edition-files", name)
	testkit.Check(t, os.MkdirAll(dir, 0o700))
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "config"), []byte(name), 0o600))
	testkit.Check(t, os.WriteFile(filepath.Join(dir, digestsFile), fmt.Appendf(nil, `{"config": "%x"}`, sha256.Sum256([]byte(name))), 0o600))
	return dir
}

func TestNoEditionGetsTheFilesOfAnother(t *testing.T) {
	const second = "2-000000000000000a"
	store := Store{Dir: t.TempDir()}
	if _, err := store.companionsOf(2, nil); err != nil {
		t.Errorf("with no script's files: %v", err)
	}
	leave(t, store, "1")
	leave(t, store, second)
	testkit.Check(t, store.Checkpoints().Put(&pb.Checkpoint{Step: 4, Files: []*pb.Checkpoint_File{{Edition: 2, EditionId: 0xa}}}))
	for name, c := range map[string]struct {
		metadata string
		named    *pb.Checkpoint_File
		want     string
	}{
		"an older release's":       {`{"arithmetic": null, "edition": 1, "groups": [{"eps": Infinity}]}`, nil, "1"},
		"this release's":           {`{"edition": 2}`, &pb.Checkpoint_File{Edition: 2, EditionId: 0xa}, second},
		"one that was rolled back": {`{"edition": 2}`, &pb.Checkpoint_File{Edition: 3, EditionId: 0xc}, second},
		"one before the upgrade":   {`{"arithmetic": null, "groups": [{"edition": 1}]}`, nil, ""},
		"one after a restore":      {`{"edition": 2}`, &pb.Checkpoint_File{Edition: 2, EditionId: 0xb}, ""},
		"one with no script yet":   {`{"edition": 3}`, &pb.Checkpoint_File{Edition: 3, EditionId: 0xc}, ""},
	} {
		files, err := store.companionsOf(editionOf(c.metadata), c.named)
		if isRefused := strings.Contains(fmt.Sprint(err), "the archive lacks"); string(files["config"]) != c.want || isRefused != (c.want == "") {
			t.Errorf("%s gets %q (%v), want %q", name, files, err, c.want)
		}
	}
}

func TestNoFlippedBitOfAnEditionsFilesIsExported(t *testing.T) {
	store := Store{Dir: t.TempDir()}
	for _, name := range []string{"config", digestsFile} {
		path := filepath.Join(leave(t, store, "0"), name)
		content, err := os.ReadFile(path)
		testkit.Check(t, err)
		for bit := range 8 * len(content) {
			content[bit/8] ^= 1 << (bit % 8)
			testkit.Check(t, os.WriteFile(path, content, 0o600))
			if files, err := store.companionsOf(0, nil); !strings.Contains(fmt.Sprint(err), "are damaged") {
				t.Fatalf("with bit %d of %s flipped, it gets %q (%v)", bit, name, files, err)
			}
			content[bit/8] ^= 1 << (bit % 8)
		}
	}
}

func TestAnExportThatIsTriedAgainKeepsNoFileOfAnotherEdition(t *testing.T) {
	store, to := Store{Dir: t.TempDir()}, t.TempDir()
	leave(t, store, "1")
	byHand := filepath.Join(store.Dir, "edition-files", "2")
	testkit.Check(t, os.Mkdir(byHand, 0o700))
	testkit.Check(t, os.WriteFile(filepath.Join(byHand, "config"), []byte("other"), 0o600))
	for _, edition := range []uint64{1, 1, 2} {
		if err := testkit.Must(store.companionsOf(edition, nil)).copyTo(to); (err == nil) != (edition == 1) {
			t.Errorf("over the files of edition 1, those of %d give %v", edition, err)
		}
	}
}

func TestAnUpgradedArchiveGivesNoOlderEditionTheNewestFiles(t *testing.T) {
	store := Store{Dir: t.TempDir()}
	testkit.Check(t, os.MkdirAll(store.Companions(), 0o700))
	testkit.Check(t, os.WriteFile(filepath.Join(store.Companions(), "config"), []byte("2"), 0o600)) // as that release's script did
	for edition := range uint64(3) {
		testkit.Check(t, store.Checkpoints().Put(&pb.Checkpoint{Step: 4 + edition, Files: []*pb.Checkpoint_File{{Edition: edition, Basis: pb.Checkpoint_BASIS_ARCHIVE}}}))
	}
	if _, err := store.companionsOf(1, nil); err == nil {
		t.Error("edition 1 would get the files of edition 2")
	}
}

func TestOnlyAnOlderScriptsFilesAreKeptToTheirEdition(t *testing.T) {
	for _, hadScript := range []bool{false, true} {
		store := Store{Dir: t.TempDir()}
		testkit.Check(t, os.MkdirAll(store.Companions(), 0o700))
		testkit.Check(t, os.WriteFile(filepath.Join(store.Companions(), "template"), nil, 0o600))
		testkit.Check(t, store.Receipts().Put(&pb.Receipt{Step: 9, Edition: &pb.Edition{Number: 2}}))
		if hadScript {
			testkit.Check(t, os.Mkdir(store.ScriptDir(0), 0o700))
		}
		want := func(when string, editions ...uint64) {
			for _, edition := range editions {
				to := t.TempDir()
				testkit.Must(store.companionsOf(edition, nil))
				testkit.Check(t, store.copyCompanions(edition, nil, to))
				if has := exists(filepath.Join(to, "template")); has != (edition == 2 || !hadScript) {
					t.Errorf("%s, with a script (%v), edition %d has the file: %v", when, hadScript, edition, has)
				}
			}
		}
		want("before the upgrade", 2)
		testkit.Check(t, store.LabelCompanions())
		leave(t, store, "2")
		leave(t, store, "3")
		testkit.Check(t, os.MkdirAll(store.ScriptDir(0), 0o700))
		testkit.Check(t, store.Receipts().Put(&pb.Receipt{Step: 12, Edition: &pb.Edition{Number: 3}}))
		testkit.Check(t, store.LabelCompanions())
		want("after it", 2, 3)
	}
}
