package bundle

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// A gitView is what git would let into a commit. Only git can say: it has several ignore files, and a syntax of its own.
type gitView struct {
	kept map[string]bool // files, and the folders that lead to them; nil if this machine has no git
}

func viewOf(ctx context.Context, folder string) (view gitView, err error) {
	if _, err := exec.LookPath("git"); err == nil {
		names, err := keptByGit(ctx, folder)
		if err != nil {
			return view, fmt.Errorf("cannot tell which files git ignores: %w", err)
		}
		view.kept = map[string]bool{}
		for _, name := range names {
			for ; name != "."; name = path.Dir(name) {
				view.kept[name] = true
			}
		}
	}
	for dir := folder; ; dir = filepath.Dir(dir) {
		if err = errors.Join(err, view.check(dir)); exists(filepath.Join(dir, ".git")) {
			return view, err
		}
		if dir == filepath.Dir(dir) {
			return view, view.check(folder) // in no repository, the folders above have no say
		}
	}
}

func (v gitView) ignores(name string) bool { return v.kept != nil && !v.kept[name] }

// check refuses a folder whose rules the view cannot have heeded.
func (v gitView) check(dir string) error {
	rules := filepath.Join(dir, ".gitignore")
	if v.kept == nil && (exists(rules) || exists(filepath.Join(dir, ".git"))) {
		return fmt.Errorf("only git can tell which files are ignored in %s, and it is not on PATH: install it", dir)
	}
	if text, _ := os.ReadFile(rules); slices.Contains(text, 0) { // git has complained of one that cannot be read
		return fmt.Errorf("%q is not in UTF-8, so it would keep no file out: save it so", rules)
	}
	return nil
}

func exists(name string) bool {
	_, err := os.Lstat(name)
	return err == nil
}

var wildcards = regexp.MustCompile(`[\\*?[]`)

func exceptionFor(dir string) string { return "!/" + wildcards.ReplaceAllString(dir, `\$0`) + "/" }

// keptByGit lists the files of a folder that git does not ignore. The folder itself counts as not ignored, as the organiser has named it.
func keptByGit(ctx context.Context, folder string) (kept []string, err error) {
	scratch, err := os.MkdirTemp("", "swarmweave-git")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	git, place, err := gitIn(ctx, folder, scratch)
	if err != nil {
		return nil, err
	}
	list := []string{"ls-files", "-z", "--others", "--exclude-standard", "--exclude=.*"}
	for dir := path.Clean(place); dir != "."; dir = path.Dir(dir) {
		list = append(list, "--exclude="+exceptionFor(dir))
	}
	names, err := git.ask(ctx, nil, list...)
	if err == nil && len(names) == 0 && place != "" {
		if git, err = git.withoutBlankets(ctx, place, filepath.Join(scratch, "tree")); err == nil {
			names, err = git.ask(ctx, nil, list...)
		}
	}
	if err != nil {
		return nil, err
	}
	var ofClones []string
	for _, name := range names {
		if !strings.HasSuffix(name, "/") {
			kept = append(kept, name)
			continue
		}
		inner, err := keptByGit(ctx, filepath.Join(folder, name))
		if err != nil {
			return nil, err
		}
		for _, file := range inner {
			ofClones = append(ofClones, name+file)
		}
	}
	if len(ofClones) > 0 {
		ofClones, err = git.alsoListed(ctx, list, place, ofClones)
	}
	return append(kept, ofClones...), err
}

// alsoListed holds the files of repositories within this one to its rules too. Git lists what is in such a
// repository only if its index has an entry there, so the scratch index gets a hidden one beside each file.
func (g git) alsoListed(ctx context.Context, list []string, place string, names []string) ([]string, error) {
	empty, err := g.line(ctx, "hash-object", "--stdin")
	if err != nil {
		return nil, err
	}
	var entries []string
	for _, name := range names {
		entries = append(entries, "100644 "+empty+"\t"+path.Join(place, path.Dir(name), ".entry"))
	}
	if _, err := g.ask(ctx, entries, "-c", "core.splitIndex=false", "-c", "core.hooksPath="+os.DevNull, "update-index", "-z", "--index-info"); err != nil {
		return nil, err
	}
	listed, err := g.ask(ctx, nil, list...)
	slices.Sort(listed)
	return slices.DeleteFunc(names, func(name string) bool {
		_, isListed := slices.BinarySearch(listed, name)
		return !isListed
	}), err
}

type git struct {
	dir string
	env []string
}

// A hook has these set, for a repository that may be another.
var ofAnotherRepository = regexp.MustCompile(`^GIT_(DIR|WORK_TREE|COMMON_DIR|CEILING_DIRECTORIES|\w+_PATHSPECS)=`)

// gitIn also returns the folder's place in its repository. A folder in none gets an empty one, in scratch.
func gitIn(ctx context.Context, folder, scratch string) (g git, place string, err error) {
	g = git{folder, append(slices.DeleteFunc(os.Environ(), ofAnotherRepository.MatchString), "LC_ALL=C", "GIT_DISCOVERY_ACROSS_FILESYSTEM=1",
		"GIT_INDEX_FILE="+filepath.Join(scratch, "index"))} // with an empty index, the rules hold for tracked files too
	place, err = g.line(ctx, "rev-parse", "--show-prefix")
	if err != nil && strings.Contains(err.Error(), "not a git repository (or any") {
		_, err = g.ask(ctx, nil, "init", "--quiet", "--bare", "--template=", scratch)
		g.env = append(g.env, "GIT_DIR="+scratch, "GIT_WORK_TREE="+folder)
	}
	return g, place, err
}

func (g git) line(ctx context.Context, arguments ...string) (string, error) {
	answer, err := g.ask(ctx, nil, arguments...)
	return strings.TrimSuffix(strings.Join(answer, ""), "\n"), err
}

func (g git) ask(ctx context.Context, paths []string, arguments ...string) ([]string, error) {
	var said bytes.Buffer
	command := exec.CommandContext(ctx, "git", append([]string{"-c", "core.fsmonitor="}, arguments...)...)
	command.Dir, command.Env, command.Stdin, command.Stderr = g.dir, g.env, strings.NewReader(strings.Join(paths, "\x00")), &said
	answer, err := command.Output()
	if arguments[0] == "check-ignore" && command.ProcessState.ExitCode() == 1 { // none is ignored
		err = nil
	}
	if err == nil && strings.Contains(said.String(), "unable to access") { // git only warns, and goes on without those rules
		err = errors.New("a file of rules cannot be read")
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s", err, strings.TrimSpace(said.String()))
	}
	return strings.FieldsFunc(string(answer), func(r rune) bool { return r == 0 }), nil
}
