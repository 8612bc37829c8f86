package python

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"

	"golang.org/x/text/encoding/unicode"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestALockMustHoldOnOtherMachines(t *testing.T) {
	const hash = " \\\n    --hash=sha256:00\n"
	for lock, holds := range map[string]bool{
		"numpy==2.0 ; sys_platform == 'linux'" + hash:                    true,
		"--extra-index-url https://example.org/cpu\n\ntorch==2.4" + hash: true,
		"./wheels/own-1-py3-none-any.whl" + hash:                         true,
		"../own-1-py3-none-any.whl" + hash:                               false,
		"own @ file:///home/ada/own.whl" + hash:                          false,
		"--find-links /home/ada/wheels\n":                                false,
		"own @ git+https://example.org/own@1a2b\n":                       false,
		"-e .\n":                false,
		"torch==2.4+cpu" + hash: false,
		"--index-url https://ada:hunter2@example.org/simple\n": false,
	} {
		if got, err := forOthers("--index-url https://pypi.org/simple\n" + lock); (err == nil) != holds || (holds && got != lock) {
			t.Errorf("%q gives %q (%v)", lock, got, err)
		}
	}
}

func TestALockNamesNoIndexFromTheOrganisersOwnSettings(t *testing.T) {
	const named = "--extra-index-url https://example.org/cpu\n"
	const own = "--index-url https://TOKEN@example.org/simple\n--find-links https://example.org/TOKEN/\n"
	if got := withoutOwnIndexes(own+named, map[string]bundle.File{requirementsFile: {Data: []byte(named)}}); got != named {
		t.Errorf("volunteers get %q", got)
	}
}

func TestExtrasAreFoundHoweverTheFileWasSaved(t *testing.T) {
	const text = "Swarmweave [torch, lightning]>=0.1\r\n# swarmweave[transformers]\r\nnumpy"
	wide := testkit.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))
	for _, saved := range []string{text, "\ufeff" + text, wide} {
		path := filepath.Join(t.TempDir(), requirementsFile)
		testkit.Check(t, os.WriteFile(path, []byte(saved), 0o600))
		if got := testkit.Must(extrasIn(path)); !slices.Equal(got, []string{"--extra=torch", "--extra=lightning"}) {
			t.Errorf("%q gives %q", saved, got)
		}
	}
}

func TestTheBinaryHasEveryModuleOfThePackage(t *testing.T) {
	library := testkit.Must(UnpackLibrary(t.TempDir()))
	t.Chdir("../../../python")
	testkit.Check(t, filepath.WalkDir("swarmweave", func(path string, _ os.DirEntry, err error) error {
		if filepath.Ext(path) == ".py" && !exists(filepath.Join(library, path)) {
			t.Errorf("%s is missing: add a pattern for it to library.go", path)
		}
		return err
	}))
}

func TestALockHasNoURLThatIsNotPublished(t *testing.T) {
	const lock = "own @ https://example.org/own.whl?token=word \\\n    --hash=sha256:00\n"
	if checkAddresses(lock, map[string]bundle.File{"README": {Data: []byte("https://example.org/own.whl")}}) == nil {
		t.Error("volunteers get the token")
	}
	testkit.Check(t, checkAddresses(lock, map[string]bundle.File{"more.txt": {Data: []byte("own@https://example.org/own.whl?token=word")}}))
}

func TestExtrasAreFoundInIncludedFiles(t *testing.T) {
	dir := t.TempDir()
	testkit.Check(t, os.CopyFS(dir, fstest.MapFS{
		requirementsFile: {Data: []byte("-r more/base.txt  # for all\r\n")},
		"more/base.txt":  {Data: []byte("swarmweave[torch]\n--requirement=last.txt")},
		"more/last.txt":  {Data: []byte("swarmweave[lightning]\n-r base.txt\n")},
	}))
	if got := testkit.Must(extrasIn(filepath.Join(dir, requirementsFile))); !slices.Equal(got, []string{"--extra=torch", "--extra=lightning"}) {
		t.Errorf("got %q", got)
	}
}
