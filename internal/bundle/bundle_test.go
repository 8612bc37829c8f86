package bundle

import (
	"archive/zip"
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

var run = identity.NewAuthority()

func codeWith(files map[string]File) Code {
	return Code{Manifest{By: "Ada", Command: []string{"python", "train.py"}}, files}
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want %q", err, words)
	}
}

func TestOnlyWhatTheRunSignedOpens(t *testing.T) {
	code := codeWith(map[string]File{"train.py": {[]byte("print(1)"), false}, "tools/go.sh": {[]byte("#!/bin/sh"), true}})
	signed := testkit.Must(code.Sign(run.CodeKey()))
	if got := testkit.Must(Open(signed, Digest(signed), run.CodeKey().Trust())); !reflect.DeepEqual(got, code) {
		t.Errorf("got %v", got)
	}
	for i := range signed {
		changed := slices.Clone(signed)
		changed[i] ^= 1
		_, err := Open(changed, Digest(signed), run.CodeKey().Trust())
		wantError(t, err, "has been changed")
		_, err = Open(changed, Digest(changed), run.CodeKey().Trust())
		wantError(t, err, "not signed")
	}
	for _, unsigned := range [][]byte{nil, signed[64:], testkit.Must(code.Sign(identity.NewAuthority().CodeKey()))} {
		_, err := Open(unsigned, Digest(unsigned), run.CodeKey().Trust())
		wantError(t, err, "not signed")
	}
}

func TestEvenASignedBundleStaysInItsFolderAndItsLimits(t *testing.T) {
	link := &zip.FileHeader{Name: "files/link"}
	link.SetMode(fs.ModeSymlink)
	for _, header := range []*zip.FileHeader{
		{Name: "files/../../x"}, {Name: "files//x"}, {Name: `files/..\x`}, {Name: "files/C:x"}, {Name: "files/nul"}, link,
		{Name: "files/huge", UncompressedSize64: 1 << 63},
	} {
		var packed bytes.Buffer
		archive := zip.NewWriter(&packed)
		testkit.Check(t, add(archive, manifestName, File{Data: []byte(`{"command": ["x"]}`)}))
		testkit.Must(archive.CreateRaw(header))
		testkit.Check(t, archive.Close())
		signed := append(run.SignCode(sha256.Sum256(packed.Bytes())), packed.Bytes()...)
		if _, err := Open(signed, Digest(signed), run.CodeKey().Trust()); !errors.Is(err, ErrRefused) {
			t.Errorf("%s: %v", header.Name, err)
		}
	}
}

func TestUnpackingMendsFilesAndFollowsNoLinkOut(t *testing.T) {
	dir, outside, code := t.TempDir(), t.TempDir(), codeWith(map[string]File{"sub/a.py": {Data: []byte("signed")}})
	path := filepath.Join(dir, "sub", "a.py")
	testkit.Check(t, errors.Join(code.Unpack(dir), os.WriteFile(path, []byte("edited"), 0o600), code.Unpack(dir)))
	if got := testkit.Must(os.ReadFile(path)); string(got) != "signed" {
		t.Errorf("it has %q", got)
	}
	testkit.Check(t, errors.Join(os.RemoveAll(filepath.Dir(path)), os.Symlink(outside, filepath.Dir(path))))
	if err := code.Unpack(dir); err == nil || len(testkit.Must(os.ReadDir(outside))) > 0 {
		t.Errorf("it wrote through the link (%v)", err)
	}
}

func TestPrivateFilesAreLeftOut(t *testing.T) {
	folder := fstest.MapFS{}
	for name := range strings.FieldsSeq(`train.py lib/model.py .env lib/.env.local prod.env .git/config tls.key id_rsa Secrets.JSON
		out/run/coordinator.json out/run/pulse ada/identity.json venv/pyvenv.cfg venv/bin/python data/a.bin lib/b.csv`) {
		folder[name] = &fstest.MapFile{}
	}
	files, leftOut, err := gather(t, folder, "./data/", "*.csv")
	if got := slices.Sorted(maps.Keys(files)); err != nil || !slices.Equal(got, []string{"lib/model.py", "train.py"}) || !slices.Contains(leftOut, "out/run") {
		t.Errorf("it takes %q and leaves %q (%v)", got, leftOut, err)
	}
}

func TestWhatGitIgnoresIsLeftOut(t *testing.T) {
	repository := fstest.MapFS{
		".git/info/exclude":       {Data: []byte("mine")},
		".gitignore":              {Data: []byte("\ufeff*.log\r\n# train.py\r\n/out/\r\n/train.py\r\n*.whl\r\n")},
		"out/.gitignore":          {Data: []byte("code/wandb/")},
		"out/code/.gitignore":     {Data: []byte("/local.toml\n!kept.log\n!lib/\n")},
		"out/code/lib/.gitignore": {Data: []byte("train.py")},
	}
	for name := range strings.FieldsSeq("train.py mine a.log kept.log local.toml own.whl wandb/run lib/local.toml lib/train.py lib/b.log") {
		repository["out/code/"+name] = &fstest.MapFile{}
	}
	root := onDisk(t, repository)
	runGit(t, root, "init")
	files := testkit.Must(Gather(t.Context(), filepath.Join(root, "out", "code"), nil, nil)).Files
	if got := slices.Sorted(maps.Keys(files)); !slices.Equal(got, []string{"kept.log", "lib/local.toml", "train.py"}) {
		t.Errorf("it takes %q", got)
	}
	wantError(t, Code{Manifest{Requirements: "./own.whl \\\n --hash=sha256:00\n"}, files}.CheckWheels(), "own.whl")
}

func TestAFileWithASecretIsRefused(t *testing.T) {
	peer := t.TempDir()
	testkit.Check(t, testkit.Must(run.NewPeer("ada")).Save(peer))
	for what, text := range map[string]string{
		"secret token": "join: " + identity.Token{Coordinators: []string{"a:1"}, Authority: run}.Encode(),
		"run's secret": strings.Join(strings.Split(identity.Token{Coordinators: []string{"a:1"}, Authority: run}.Encode(), ""), "\x00"),
		"in a URL":     "postgresql://ada:pa$$word@example.org/runs",
		"peer's key":   string(testkit.Must(os.ReadFile(filepath.Join(peer, "identity.json")))),
		"backup":       "PK\x03\x04\xff\n ledger.db",
		"private key":  "-----BEGIN OPENSSH PRIVATE KEY-----",
		"Hugging Face": "token = 'hf_" + strings.Repeat("a", 34) + "'",
		"password":     "--index-url https://ada:hunter2@example.org/simple",
	} {
		_, err := Gather(t.Context(), onDisk(t, fstest.MapFS{"notes": {Data: []byte(text)}}), nil, []string{"notes"})
		wantError(t, err, what)
	}
	_, _, err := gather(t, fstest.MapFS{"notes": {Data: []byte(".env"), Mode: fs.ModeSymlink}, ".env": {}})
	wantError(t, err, "is a link")
}

func TestWhatIsPastALimitIsNotPublished(t *testing.T) {
	many := fstest.MapFS{}
	for i := range MostFiles + 1 {
		many[fmt.Sprint(i)] = &fstest.MapFile{}
	}
	_, _, err := gather(t, many)
	wantError(t, err, "more than 2000 files")
	_, _, err = gather(t, fstest.MapFS{"weights": {Data: bytes.Repeat([]byte("1"), MostUnpackedBytes+1)}})
	wantError(t, err, `with "weights" the code has more than 64 MB`)
	binary := onDisk(t, fstest.MapFS{"weights": {Data: make([]byte, MostUnpackedBytes+1)}})
	_, err = Gather(t.Context(), binary, nil, []string{"weights"})
	wantError(t, err, `with "weights" the code has more than 64 MB`)
	err = testkit.Must(Gather(t.Context(), binary, nil, nil)).TakeNamed(Manifest{Command: []string{"go", "weights"}})
	wantError(t, err, `with "weights" the code has more than 64 MB`)
	noise := make([]byte, MostBytes)
	testkit.Must(rand.Read(noise))
	_, err = codeWith(map[string]File{"noise": {Data: noise}}).Sign(run.CodeKey())
	wantError(t, err, "may have 4 MB")
	_, err = codeWith(map[string]File{"a.py": {}, "A.py": {}}).Sign(run.CodeKey())
	wantError(t, err, "would be one file")
}

func TestACommandThatNoVolunteerCouldRunIsRefused(t *testing.T) {
	for command, fits := range map[string]bool{
		"python,train.py": true, "./train.py": true, "python,-m,swarmweave.train": true,
		"python train.py": false, "/home/ada/bin/python,train.py": false, "python,code/train.py": false, "./go.sh": false,
		"b.csv,python,train.py": false, "code/b.csv,python,train.py": false, // the rest of an --exclude *.csv
	} {
		code := Code{Manifest{Command: strings.Split(command, ",")}, map[string]File{"train.py": {}, "b.csv": {}}}
		if err := code.CheckCommand(); (err == nil) != fits {
			t.Errorf("%s: %v", command, err)
		}
	}
}

func TestATrialOpensOnlyWhatItHasCountersigned(t *testing.T) {
	signed, trial := testkit.Must(codeWith(nil).Sign(run.CodeKey())), identity.NewAuthority()
	taken := append(Countersignature(signed, run.CodeKey().Trust(), trial), signed...)
	testkit.Must(Open(taken, Digest(signed), trial.CodeKey().Trust()))
	_, err := Open(taken, Digest(signed), run.CodeKey().Trust())
	wantError(t, err, "not signed")
	_, err = Open(signed, Digest(signed), trial.CodeKey().Trust())
	wantError(t, err, "not signed")
	if Countersignature(signed, trial.CodeKey().Trust(), run) != nil {
		t.Error("a stranger's code is countersigned")
	}
}
