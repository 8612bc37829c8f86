package bundle

import (
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/bmatcuk/doublestar/v4"
)

// A pattern is one value of --exclude or --include.
type pattern struct {
	flag, given string
	readings    []string // as paths in the folder
	hasMatched  bool
}

type patterns []*pattern

// patternsOf reads each value as a name at any depth, as a path in the folder, and as a path that a shell has completed.
func patternsOf(flag string, values []string, folder string) (all patterns) {
	for _, given := range values {
		inFolder := path.Clean(filepath.ToSlash(given))
		p := &pattern{flag: flag, given: given, readings: []string{strings.TrimPrefix(inFolder, "/")}}
		if !strings.Contains(inFolder, "/") {
			p.readings = append(p.readings, "**/"+inFolder)
		}
		absolute, _ := filepath.Abs(given) // without a working directory there is no such reading
		if relative, err := filepath.Rel(folder, absolute); err == nil && filepath.IsLocal(relative) && relative != "." {
			p.readings = append(p.readings, filepath.ToSlash(relative))
		}
		all = append(all, p)
	}
	return all
}

func (ps patterns) match(name string) bool {
	return ps.fit(func(reading string) bool {
		return reading == name || reading == "**/"+path.Base(name) || doublestar.MatchUnvalidated(reading, name)
	})
}

// name is match without wildcards.
func (ps patterns) name(name string) bool {
	return ps.fit(func(reading string) bool { return reading == path.Clean(name) })
}

func (ps patterns) fit(fits func(reading string) bool) (matches bool) {
	for _, p := range ps {
		if slices.ContainsFunc(p.readings, fits) {
			p.hasMatched, matches = true, true
		}
	}
	return matches
}

// idle returns a pattern that has matched nothing so far.
func (ps patterns) idle() *pattern {
	if i := slices.IndexFunc(ps, func(p *pattern) bool { return !p.hasMatched }); i >= 0 {
		return ps[i]
	}
	return nil
}
