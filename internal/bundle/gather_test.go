package bundle

import (
	"archive/zip"
	"bytes"
	"compress/gzip"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func onDisk(t *testing.T, folder fstest.MapFS) string {
	dir := t.TempDir()
	testkit.Check(t, os.CopyFS(dir, folder))
	return dir
}

func gather(t *testing.T, folder fstest.MapFS, exclude ...string) (map[string]File, []string, error) {
	s, err := Gather(t.Context(), onDisk(t, folder), exclude, nil)
	if err != nil {
		return nil, nil, err
	}
	return s.Files, s.Private, nil
}

func namesOf(s *Selection) string { return strings.Join(slices.Sorted(maps.Keys(s.Files)), " ") }

func runGit(t *testing.T, dir string, arguments ...string) []string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "git", append([]string{"-C", dir, "-c", "user.name=Ada", "-c", "user.email=ada@example.invalid"}, arguments...)...)
	printed, err := command.CombinedOutput()
	if err != nil && len(printed) > 0 {
		t.Fatalf("git %v: %s", arguments, printed)
	}
	return strings.Fields(string(printed))
}

func TestWhatIsSentIsWhatGitDoesNotIgnore(t *testing.T) {
	dirs, files := strings.Fields("conf lib code a1"), strings.Fields("a.py b.yaml _c.yaml key1.txt db.ini")
	rules := strings.Fields(`* */ *.py *.yaml code/** /code/ code/* conf conf/ /lib [!_]*.yaml key[[:digit:]].txt conf/**.ini
		**/conf/b.yaml code/**/lib/a.py a? lib/* **/a1/** code/conf/db.ini`)
	var sent, ignored, ofIgnoredFolders int
	for seed := range uint64(120) {
		random, tree := rand.New(rand.NewPCG(seed, 0)), fstest.MapFS{}
		pick := func(from []string) string { return from[random.IntN(len(from))] }
		var names, places []string
		for range 12 {
			dir := "."
			for range random.IntN(4) {
				dir = path.Join(dir, pick(dirs))
			}
			name := path.Join(dir, pick(files))
			tree["top/code/"+name], names, places = &fstest.MapFile{}, append(names, name), append(places, path.Join("top/code", dir))
		}
		clone := pick(places)
		for _, file := range []string{"git/ignore", "top/.git/info/exclude", "top/.gitignore", "top/code/.gitignore", pick(places) + "/.gitignore"} {
			tree[file] = &fstest.MapFile{}
			for range random.IntN(4) {
				tree[file].Data = fmt.Appendln(tree[file].Data, pick([]string{"", "", "!"})+pick(rules))
			}
		}
		home := onDisk(t, tree)
		top, folder := filepath.Join(home, "top"), filepath.Join(home, "top", "code")
		t.Setenv("HOME", home)
		t.Setenv("XDG_CONFIG_HOME", home)
		runGit(t, top, "init")
		named := runGit(t, folder, append([]string{"check-ignore"}, names...)...)
		hasClone := seed%3 == 0 && clone != "top/code"
		if hasClone {
			runGit(t, filepath.Join(home, clone), "init")
		}
		var got map[string]File
		if s, err := Gather(t.Context(), folder, nil, nil); err == nil {
			got = s.Files
		} else {
			wantError(t, err, "are left out")
		}
		if len(runGit(t, top, "check-ignore", "code")) > 0 { // all else holds as if its owner had excepted it
			ofIgnoredFolders += len(got)
			testkit.Check(t, os.WriteFile(filepath.Join(top, ".gitignore"), append(tree["top/.gitignore"].Data, "!/code/\n"...), 0o600))
			named = runGit(t, folder, append([]string{"check-ignore"}, names...)...)
		}
		if len(named) == len(names) { // ignored whole, so the rules from above for all that is in it do not hold
			rest := slices.DeleteFunc(strings.Fields(string(tree["top/.gitignore"].Data)), func(rule string) bool {
				return rule == "*" || rule == "code/*" || rule == "code/**"
			})
			testkit.Check(t, os.WriteFile(filepath.Join(top, ".gitignore"), []byte(strings.Join(append(rest, "!/code/"), "\n")), 0o600))
			named = runGit(t, folder, append([]string{"check-ignore"}, names...)...)
		}
		for _, name := range names {
			_, isSent := got[name]
			if isNamed := slices.Contains(named, name); isSent && isNamed || !isSent && !isNamed && !hasClone {
				t.Errorf("seed %d: %s is sent: %t, and ignored: %t", seed, name, isSent, isNamed)
			}
		}
		sent, ignored = sent+len(got), ignored+len(named)
	}
	if min(sent, ignored, ofIgnoredFolders) < 50 {
		t.Errorf("the trees show too little: %d sent, %d ignored, %d sent from ignored folders", sent, ignored, ofIgnoredFolders)
	}
}

func TestOtherRulesHoldInAFolderThatIsIgnoredWhole(t *testing.T) {
	for _, rules := range [][2]string{{"/out/", ""}, {"out/**", ""}, {"out/job/*", ""}, {"", "*"}, {"out/**\r\n/out/", "\ufeff*\r\n"}} {
		tree := fstest.MapFS{
			".gitignore": {Data: []byte("local.yaml\n" + rules[0])}, "out/.gitignore": {Data: []byte(rules[1])},
			"out/job/.gitignore": {Data: []byte("mine")}, "out/job/lib/.git/info/exclude": {Data: []byte("theirs")},
		}
		for name := range strings.FieldsSeq("a.py mine local.yaml lib/b.py lib/theirs lib/local.yaml lib/in/c.py lib/in/local.yaml") {
			tree["out/job/"+name] = &fstest.MapFile{}
		}
		top := onDisk(t, tree)
		for _, dir := range []string{".", "out/job/lib", "out/job/lib/in"} {
			runGit(t, filepath.Join(top, dir), "init")
		}
		if s, err := Gather(t.Context(), filepath.Join(top, "out", "job"), nil, nil); err != nil {
			t.Errorf("under %q: %v", rules, err)
		} else if got := namesOf(s); got != "a.py lib/b.py lib/in/c.py" {
			t.Errorf("under %q it takes %s", rules, got)
		}
	}
}

func TestAWorktreesAndAClonesOwnRulesHold(t *testing.T) {
	main, linked := onDisk(t, fstest.MapFS{".git/info/exclude": {Data: []byte("mine")}}), filepath.Join(t.TempDir(), "linked")
	runGit(t, main, "init")
	runGit(t, main, "commit", "--allow-empty", "--message=first")
	runGit(t, main, "worktree", "add", linked)
	testkit.Check(t, os.CopyFS(linked, fstest.MapFS{"mine": {}, "a.py": {}, "lib/b.py": {}, "lib/theirs": {}, "lib/.git/info/exclude": {Data: []byte("theirs")}}))
	runGit(t, filepath.Join(linked, "lib"), "init")
	t.Setenv("GIT_DIR", t.TempDir())
	if got := namesOf(testkit.Must(Gather(t.Context(), linked, nil, nil))); got != "a.py lib/b.py" {
		t.Errorf("it takes %s", got)
	}
}

func TestRulesThatCannotBeHeededAreRefused(t *testing.T) {
	_, _, err := gather(t, fstest.MapFS{"a.py": {}, ".gitignore": {Data: []byte("\xff\xfea\x00")}})
	wantError(t, err, "not in UTF-8")
	t.Setenv("PATH", "")
	_, _, err = gather(t, fstest.MapFS{"lib/a.py": {}, "lib/.gitignore": {}})
	wantError(t, err, "only git can tell")
	if files, _, err := gather(t, fstest.MapFS{"a.py": {}}); len(files) != 1 {
		t.Errorf("a plain folder needs git: %v", err)
	}
}

func TestAnExclusionHoldsOrIsRefused(t *testing.T) {
	root := onDisk(t, fstest.MapFS{"code/a.py": {}, "code/conf/d[1].yaml": {}, "code/conf/site/d[1].yaml": {}, "code/.cache/x.csv": {}})
	folder := filepath.Join(root, "code")
	t.Chdir(root)
	for _, pattern := range []string{"conf", "./conf/", "/conf", "code/conf", filepath.Join(folder, "conf"), "**/*.yaml", "conf/**/d*", "d[1].yaml", "code/conf/*"} {
		if got := namesOf(testkit.Must(Gather(t.Context(), folder, []string{pattern, "*.csv"}, nil))); got != "a.py" {
			t.Errorf("without %s it takes %s", pattern, got)
		}
	}
	for _, pattern := range []string{"cnof", "conf,a.py", "site/*.yaml", "/site", "[", "", "code"} {
		_, err := Gather(t.Context(), folder, []string{pattern}, nil)
		wantError(t, err, "matches nothing")
	}
}

func zipped(text string) []byte {
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	_ = add(archive, "inner", File{Data: []byte(text)})
	archive.Close()
	return packed.Bytes()
}

func gzipped(text string) []byte {
	var packed bytes.Buffer
	archive := gzip.NewWriter(&packed)
	testkit.Must(archive.Write([]byte(text)))
	archive.Close()
	return packed.Bytes()
}

func TestWhatIsNoTextGoesOnlyIfItIsNamed(t *testing.T) {
	tree := fstest.MapFS{
		"latin.py": {Data: []byte("# Zo\xeb")}, "wide.txt": {Data: []byte("\xff\xfea\x00")}, "README.md": {Data: []byte("run.tar.gz")},
		"run.tar.gz": {Data: gzipped("")}, "nameless": {Data: []byte("\xfd7zXZ\x00")}, "dist/old.whl": {Data: zipped("old")},
		"own.whl": {Data: zipped("own")}, "found.whl": {Data: zipped("found")}, "table.npy": {Data: []byte{0}}, "words.model": {Data: []byte{0}},
	}
	manifest := Manifest{Command: []string{"go", "--table=./table.npy"}, Requirements: "--find-links .\n./own.whl \\\nfound==1 --hash=sha256:" + Digest(zipped("found"))}
	s := testkit.Must(Gather(t.Context(), onDisk(t, tree), nil, []string{"*.model"}))
	testkit.Check(t, s.TakeNamed(manifest))
	if got := namesOf(s); got != "README.md found.whl latin.py own.whl table.npy wide.txt words.model" || len(s.Opaque) != 3 {
		t.Errorf("it takes %s, and leaves %s", got, s.Opaque)
	}
	tree["train.py"] = &fstest.MapFile{Data: []byte(`load("words.model")`)}
	wantError(t, testkit.Must(Gather(t.Context(), onDisk(t, tree), nil, nil)).TakeNamed(manifest), `mentions "words.model"`)
}

func TestSecretsAreFoundInAllTheirForms(t *testing.T) {
	token := strings.Repeat("hf_"+strings.Repeat("x", 34), 3)
	for text, isSecret := range map[string]bool{
		"pg://ada:a,1@db": true, "pg://ada:a(1)@db": true, "https://ada@lab.org:word@host": true, "redis://:a%40b@host": true, "pg://ada:pä:ss;@db": true,
		"ASIA" + strings.Repeat("X", 16): true, "ghr_" + strings.Repeat("x", 76): true, "PuTTY-User-Key-File-3: ssh": true,
		"---- BEGIN SSH2 ENCRYPTED PRIVATE KEY ----": true, string(zipped(token)): true, string(zipped(string(gzipped(token)))): true,
		"pg://ada:it's@db": true, "pg://ada:$9-a@db": true, "pg://ada:a#1@db": true, "pg://ada:a[1]?|@db": true, `"pg:\/\/ada:word@db"`: true,
		"pg://ada:$word@db": true, "pg://ada:a/b@db": true, "pg://ada:a b@db": true, `pg://ada:a"b@db`: true, "pg://ada:12/b@db": true,
		"pg://ada:${WORD:-word}@db": true, "pg://{user}:word@db": true, "pg://ada:<word>@db": true, `pg:\\/\\/o'hara:word@db`: true,
		"http://host:80\n@cache": false, `{"at":"http://host","by":"ada@lab.org"}`: false, `{"://":7,"@":8}`: false,
		"ssh://git@host:22/code": false, "https://host/@ada": false, string(zipped("plain")): false,
	} {
		if err := CheckPublic("file", []byte(text)); (err != nil) != isSecret {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestALineInDoubtGoesOnlyIfItIsNamed(t *testing.T) {
	const line = "pg://{user}:{word}@db\n"
	folder := onDisk(t, fstest.MapFS{"db.py": {Data: []byte(line + "\n" + line)}, "own.gz": {Data: gzipped(line)}})
	for given, lacking := range map[string]string{
		"db.py *":                         `add --include "db.py:1" --include "db.py:3"`,
		"db.py:1":                         `add --include "db.py:3"`,
		"db.py:1 db.py:3":                 `add --include "own.gz" --include "own.gz:1"`,
		"db.py:1 db.py:2 db.py:3":         `"db.py:2" matches nothing`,
		"db.py:1 db.py:3 own.gz own.gz:1": "",
	} {
		s, err := Gather(t.Context(), folder, nil, strings.Fields(given))
		if err == nil {
			err = s.TakeNamed(Manifest{Command: []string{"own.gz"}})
		}
		if lacking == "" {
			testkit.Check(t, err)
		} else {
			wantError(t, err, lacking)
		}
	}
}
