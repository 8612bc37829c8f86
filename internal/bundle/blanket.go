package bundle

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

var forAnyName = regexp.MustCompile(`^\x{feff}?([^!#].*/|/)?\*\*?\s*$`)

// withoutBlankets returns a git that sees the folder without the rules above it which ignore all that it has, as out/** does.
// Git cannot be told to pass over one rule, so it is shown a likeness of the repository, in top.
func (g git) withoutBlankets(ctx context.Context, place, top string) (git, error) {
	repository, err := g.line(ctx, "rev-parse", "--absolute-git-dir")
	like := git{filepath.Join(top, place), append(slices.Clip(g.env), "GIT_DIR="+repository, "GIT_WORK_TREE="+top)}
	if err := errors.Join(err, os.MkdirAll(like.dir, 0o700)); err != nil {
		return like, err
	}
	files, exceptions := map[string][]string{}, map[string]string{}
	for dir, own := like.dir, g.dir; dir != top; dir, own = filepath.Dir(dir), filepath.Dir(own) {
		text, err := os.ReadFile(filepath.Join(own, "..", ".gitignore"))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return like, err
		}
		file := filepath.Join(dir, "..", ".gitignore")
		files[file], exceptions[file] = strings.Split(string(text), "\n"), exceptionFor(filepath.Base(dir))
	}
	write := func(file string, rules ...string) {
		err = errors.Join(err, os.WriteFile(file, []byte(strings.Join(rules, "\n")+"\n"+exceptions[file]), 0o600))
	}
	for file := range files {
		write(file)
	}
	for file, rules := range files { // each rule is tried alone, as git names only the last that matches
		files[file] = slices.DeleteFunc(rules, func(rule string) bool {
			if !forAnyName.MatchString(rule) {
				return false
			}
			write(file, rule)
			match, _ := like.ask(ctx, []string{"any name"}, "check-ignore", "-z", "--verbose", "--no-index", "--stdin") // in doubt, the rule stays
			return len(match) > 1 && filepath.Join(top, match[0]) == file && match[1] == "1"
		})
		write(file)
	}
	for file, rules := range files {
		write(file, rules...)
	}
	return like, errors.Join(err, g.sketch(ctx, like.dir))
}

// sketch gives another folder what git goes by in this one: the names, the rules, and where repositories begin.
func (g git) sketch(ctx context.Context, to string) error {
	return fs.WalkDir(os.DirFS(g.dir), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
			return err
		case entry.Name() == ".gitignore":
			rules, err := os.ReadFile(filepath.Join(g.dir, name))
			return errors.Join(err, os.WriteFile(filepath.Join(to, name), rules, 0o600))
		case entry.Name() == ".git":
			_, err = g.ask(ctx, nil, "init", "--quiet", "--template=", filepath.Join(to, path.Dir(name)))
		case strings.HasPrefix(entry.Name(), "."):
		case entry.IsDir():
			return os.Mkdir(filepath.Join(to, name), 0o700)
		default:
			return os.WriteFile(filepath.Join(to, name), nil, 0o600)
		}
		if err == nil && entry.IsDir() {
			return fs.SkipDir
		}
		return err
	})
}
