package python

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/commonweal/swarmweave/internal/bundle"
)

// Oldest is the first Python that the package runs on.
const Oldest = "3.11"

const requirementsFile = "requirements.txt"

var (
	ownExtras = regexp.MustCompile(`(?im)^\s*swarmweave\s*\[([^]]*)\]`)
	extraName = regexp.MustCompile(`[\w-]+`)
	// A requirement's hashes follow it on further lines.
	unhashed = regexp.MustCompile(`(?m)^(-e |[^-\s#]).*[^\\\n]$|^\.$`)
	index    = regexp.MustCompile(`(?m)^--[\w-]+ https?://.*\n`)
	local    = regexp.MustCompile(`(?m)^(.*file:|(--find-links )?(/|\.\.|\w:[/\\])).*`)
)

// Lock pins all that a folder's requirements.txt and swarmweave need, for every system, and for Pythons from version on.
func Lock(ctx context.Context, folder, version string, published map[string]bundle.File) (string, error) {
	extras, err := extrasIn(filepath.Join(folder, requirementsFile))
	if err != nil {
		return "", fmt.Errorf("the folder needs a %s, with a line such as swarmweave[torch]: %w", requirementsFile, err)
	}
	scratch, err := os.MkdirTemp("", "swarmweave-lock")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(scratch)
	excluded, locked := filepath.Join(scratch, "excluded.txt"), filepath.Join(scratch, "locked.txt")
	_, err = UnpackLibrary(scratch)
	if err := errors.Join(err, os.WriteFile(excluded, []byte("swarmweave\nuv\n"), 0o600)); err != nil {
		return "", err
	}
	err = uv{folder, os.Environ(), io.Discard}.run(ctx, append([]string{
		"pip", "compile", "--quiet", "--universal", "--generate-hashes", "--fork-strategy=fewest", "--python-version=" + cmp.Or(version, Oldest),
		"--no-header", "--no-annotate", "--emit-index-url", "--emit-find-links", "--excludes=" + excluded, "--output-file=" + locked,
		requirementsFile, filepath.Join(scratch, "pyproject.toml"),
	}, extras...)...)
	if err != nil {
		return "", fmt.Errorf("cannot pin %s: %w", requirementsFile, err)
	}
	lock, err := os.ReadFile(locked)
	if err != nil {
		return "", err
	}
	return forOthers(withoutOwnIndexes(string(lock), published))
}

// withoutOwnIndexes drops those that no published file names. They are from this machine's settings of uv, and may hold a token.
func withoutOwnIndexes(lock string, published map[string]bundle.File) string {
	return index.ReplaceAllStringFunc(lock, func(line string) string {
		for _, file := range published {
			text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), file.Data) // any other file names none
			if strings.Contains(string(text), strings.Fields(line)[1]) {
				return line
			}
		}
		return ""
	})
}

// extrasIn returns uv's flags for the extras of swarmweave that a file asks for.
func extrasIn(path string) (flags []string, err error) {
	text, err := os.ReadFile(path)
	if err == nil {
		text, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), text)
	}
	for _, line := range ownExtras.FindAllStringSubmatch(string(text), -1) {
		for _, extra := range extraName.FindAllString(line[1], -1) {
			flags = append(flags, "--extra="+extra)
		}
	}
	return flags, err
}

// forOthers refuses a lock that holds only on this machine. It drops the default index, so that a volunteer's mirror is used.
func forOthers(lock string) (string, error) {
	lock = strings.ReplaceAll(strings.ReplaceAll(lock, "\r\n", "\n"), "--index-url https://pypi.org/simple\n", "")
	if err := bundle.CheckPublic(requirementsFile, []byte(lock)); err != nil {
		return "", err
	}
	if line := cmp.Or(local.FindString(lock), unhashed.FindString(lock)); line != "" {
		return "", fmt.Errorf("volunteers could not fetch and check the requirement %q: name a release on an index, "+
			"or put its wheel in the folder and name that as ./NAME.whl", strings.TrimSuffix(line, ` \`))
	}
	return lock, nil
}
