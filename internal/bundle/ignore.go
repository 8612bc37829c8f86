package bundle

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/go-git/go-git/v5/plumbing/format/gitignore"
)

// Ignored is what Git keeps out of a repository, and so what a folder must not publish. The zero value is for one in no repository.
type Ignored struct {
	place    []string // the folder's, in the repository
	patterns []gitignore.Pattern
}

// IgnoredAbove has the rules that a folder inherits. It leaves out any that ignore the folder itself, as the organiser has named that.
func IgnoredAbove(folder string) (ignored Ignored, err error) {
	root, err := filepath.EvalSymlinks(folder)
	if err != nil {
		return ignored, err
	}
	var place []string
	for ; !exists(filepath.Join(root, ".git")); root = filepath.Dir(root) {
		if root == filepath.Dir(root) {
			return ignored, nil
		}
		place = slices.Insert(place, 0, filepath.Base(root))
	}
	if exists(filepath.Join(root, ".git", "info")) {
		err = ignored.read(os.DirFS(root), ".", ".git/info/exclude")
	}
	for depth := range place {
		err = errors.Join(err, ignored.enter(os.DirFS(root), path.Join(".", path.Join(place[:depth]...))))
	}
	hidesFolder := func(pattern gitignore.Pattern) bool { return pattern.Match(place, true) != gitignore.NoMatch }
	return Ignored{place, slices.DeleteFunc(ignored.patterns, hidesFolder)}, err
}

func exists(name string) bool {
	_, err := os.Lstat(name)
	return err == nil
}

func (i *Ignored) enter(folder fs.FS, dir string) error { return i.read(folder, dir, ".gitignore") }

func (i *Ignored) read(folder fs.FS, dir, name string) error {
	text, err := fs.ReadFile(folder, path.Join(dir, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot tell which files are private: %w", err)
	}
	if slices.Contains(text, 0) {
		return fmt.Errorf("%q is not in UTF-8, so it would keep no file out: save it so", path.Join(dir, name))
	}
	for line := range strings.Lines(strings.TrimPrefix(string(text), "\ufeff")) {
		if line = strings.TrimRight(line, "\r\n"); strings.TrimSpace(line) != "" && line[0] != '#' {
			i.patterns = append(i.patterns, parse(line, i.inRepository(dir)))
		}
	}
	return nil
}

func (i *Ignored) has(name string, isDir bool) bool {
	return gitignore.NewMatcher(i.patterns).Match(i.inRepository(name), isDir)
}

func (i *Ignored) inRepository(name string) []string {
	if name == "." {
		return i.place
	}
	return slices.Concat(i.place, strings.Split(name, "/"))
}

// An exception is a line such as "!lib/". In Git that lets only the folder back in, and in the library all that is ignored within it too.
type exception struct {
	gitignore.Pattern
	domain []string
	byName bool
}

func parse(line string, domain []string) gitignore.Pattern {
	pattern := gitignore.ParsePattern(line, domain)
	if line[0] != '!' {
		return pattern
	}
	return exception{pattern, domain, !strings.Contains(strings.TrimRight(line, "/ "), "/")}
}

func (e exception) Match(name []string, isDir bool) gitignore.MatchResult {
	result, last := e.Pattern.Match(name, isDir), len(name)-1
	switch {
	case result == gitignore.NoMatch:
	case e.byName:
		return e.Pattern.Match(slices.Concat(e.domain, name[last:]), isDir)
	case e.Pattern.Match(name[:last], true) == result:
		return gitignore.NoMatch
	}
	return result
}
