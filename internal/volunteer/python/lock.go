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
	"slices"
	"strings"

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
	included = regexp.MustCompile(`(?m)^\s*(?:-r|--requirement)[ \t=]*["']?(.+?)["']?(?:[ \t]+#.*)?\s*$`)
	// PyPI takes no version with a +, such as torch's 2.4+cpu.
	ownBuild       = regexp.MustCompile(`(?m)^[\w.-]+==\S+\+\S+`)
	anyIndex       = regexp.MustCompile(`(?m)^--`)
	mainIndex      = regexp.MustCompile(`(?m)^--index-url (\S+)`)
	furtherIndexes = regexp.MustCompile(`^UV_(INDEX|EXTRA_INDEX_URL|FIND_LINKS|CONFIG_FILE)=`)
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
	compile := func(env []string) (string, error) {
		_ = os.Remove(locked) // uv would keep its pins
		err := uv{dir: folder, env: env, progress: io.Discard}.run(ctx, append([]string{
			"pip", "compile", "--quiet", "--universal", "--generate-hashes", "--fork-strategy=requires-python", "--python-version=" + cmp.Or(version, Oldest),
			"--no-header", "--no-annotate", "--emit-index-url", "--emit-find-links", "--excludes=" + excluded, "--output-file=" + locked,
			requirementsFile, filepath.Join(scratch, "pyproject.toml"),
		}, extras...)...)
		if err != nil {
			return "", fmt.Errorf("cannot pin %s: %w", requirementsFile, err)
		}
		lock, err := os.ReadFile(locked)
		return string(lock), err
	}
	lock, err := compile(os.Environ())
	if err != nil {
		return "", err
	}
	if further := mainIndex.ReplaceAllString(lock, ""); withoutOwnIndexes(further, published) != further {
		if lock, err = compile(withMainIndexAlone(lock)); err != nil {
			return "", fmt.Errorf("volunteers have no index but their main one and those that published files name, and with those: %w", err)
		}
	}
	if lock, err = forOthers(withoutOwnIndexes(lock, published)); err != nil {
		return "", err
	}
	return lock, checkAddresses(lock, published)
}

// withMainIndexAlone is an environment in which uv has none of this machine's further indexes. The main one stands for PyPI, as a mirror does.
func withMainIndexAlone(lock string) []string {
	env := append(slices.DeleteFunc(os.Environ(), furtherIndexes.MatchString), "UV_NO_CONFIG=1")
	if main := mainIndex.FindStringSubmatch(lock); main != nil && os.Getenv("UV_DEFAULT_INDEX")+os.Getenv("UV_INDEX_URL") == "" {
		env = append(env, "UV_DEFAULT_INDEX="+os.ExpandEnv(main[1]))
	}
	return env
}

func isPublished(address string, published map[string]bundle.File) bool {
	for _, file := range published {
		if strings.Contains(file.Text(), address) {
			return true
		}
	}
	return false
}

// withoutOwnIndexes drops those that no published file names. They are from this machine's settings of uv, and may hold a token.
func withoutOwnIndexes(lock string, published map[string]bundle.File) string {
	return index.ReplaceAllStringFunc(lock, func(line string) string {
		if isPublished(strings.Fields(line)[1], published) {
			return line
		}
		return ""
	})
}

// checkAddresses refuses a URL that came from a file which is left out, or from this machine's settings. It may hold a token.
func checkAddresses(lock string, published map[string]bundle.File) error {
	for line := range strings.Lines(lock) {
		for _, word := range strings.Fields(line) {
			if strings.Contains(word, "://") && !isPublished(word, published) {
				return fmt.Errorf("volunteers would get the URL of the requirement %q, which no published file has, and which may hold a token: "+
					"name it in a file that is published, or put its wheel in the folder and name that as ./NAME.whl", strings.Fields(line)[0])
			}
		}
	}
	return nil
}

// extrasIn returns uv's flags for the extras of swarmweave that a file asks for, or those that it includes.
func extrasIn(path string, within ...string) (flags []string, err error) {
	if slices.Contains(within, path) {
		return nil, nil
	}
	data, err := os.ReadFile(path)
	text := bundle.File{Data: data}.Text()
	for _, line := range ownExtras.FindAllStringSubmatch(text, -1) {
		for _, extra := range extraName.FindAllString(line[1], -1) {
			flags = append(flags, "--extra="+extra)
		}
	}
	for _, line := range included.FindAllStringSubmatch(text, -1) {
		other := line[1]
		if !filepath.IsAbs(other) {
			other = filepath.Join(filepath.Dir(path), other)
		}
		more, _ := extrasIn(other, append(within, path)...) // uv says if it is missing
		flags = append(flags, more...)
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
	if pin := ownBuild.FindString(lock); pin != "" && !anyIndex.MatchString(lock) {
		return "", fmt.Errorf("volunteers could not fetch %s, which is from this machine's own index: name that in %s, with --extra-index-url", pin, requirementsFile)
	}
	return lock, nil
}
