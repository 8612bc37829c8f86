package bundle

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// Files and folders with these names, in any case, are private, or are made again where they are needed.
var private = []string{
	".*", "*.env", "*.pem", "*.key", "*.p12", "*.pfx", "*.ppk", "id_rsa*", "id_ecdsa*", "id_ed25519*",
	"credentials", "credentials.json", "secrets.json", "secrets.toml", "secrets.y*ml", "__pycache__", "*.pyc", "*~",
}

// A folder with one of these is a Python environment, a coordinator's or a peer's.
var marks = []string{"pyvenv.cfg", "conda-meta", "coordinator.json", "identity.json"}

// A Selection is what may be published of a folder. Publishing cannot be undone, so what is in doubt stays behind.
type Selection struct {
	Files map[string]File
	// Private are the files and folders that some rule leaves out.
	Private []string
	// Opaque are the files that are no text, and that nobody has named. Any of them might be a packed secret.
	Opaque []string

	folder   string
	included patterns
	total    tally
}

// Gather selects from a folder, which is given by its absolute path.
func Gather(ctx context.Context, folder string, exclude, include []string) (s *Selection, err error) {
	excluded, included := patternsOf("--exclude", exclude, folder), patternsOf("--include", include, folder)
	s = &Selection{Files: map[string]File{}, included: included}
	if s.folder, err = filepath.EvalSymlinks(folder); err != nil {
		return nil, err
	}
	view, err := viewOf(ctx, s.folder)
	if err != nil {
		return nil, err
	}
	err = fs.WalkDir(os.DirFS(s.folder), ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
		case excluded.match(name) || s.isPrivate(name) || view.ignores(name):
			s.Private = append(s.Private, name)
			if entry.IsDir() {
				return fs.SkipDir
			}
		case entry.IsDir():
			err = view.check(s.path(name))
		case !entry.Type().IsRegular():
			err = fmt.Errorf("%q is a link or no plain file: put a copy in its place, or leave it out with --exclude", name)
		default:
			err = s.take(name, included.match(name))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if excluded.idle() != nil { // it may be for something within a folder that is left out anyway
		_ = fs.WalkDir(os.DirFS(s.folder), ".", func(name string, _ fs.DirEntry, _ error) error {
			if name != "." && excluded.match(name) && excluded.idle() == nil {
				return fs.SkipAll
			}
			return ctx.Err()
		})
	}
	if p := slices.Concat(excluded, included).idle(); p != nil {
		return nil, fmt.Errorf("%s %q matches nothing that could be published from %s: correct it, or leave it out", p.flag, p.given, folder)
	}
	if len(s.Files)+len(s.Opaque) == 0 && len(s.Private) > 0 {
		return nil, fmt.Errorf("all files of %s are left out: if git ignores each, put a .gitignore there with lines such as !*.py", folder)
	}
	return s, nil
}

func (s *Selection) path(name string) string { return filepath.Join(s.folder, name) }

func (s *Selection) isPrivate(name string) bool {
	return slices.ContainsFunc(private, func(pattern string) bool {
		matched, _ := path.Match(pattern, strings.ToLower(path.Base(name))) // the patterns are sound
		return matched
	}) || slices.ContainsFunc(marks, func(mark string) bool { return exists(s.path(path.Join(name, mark))) })
}

// take selects a file if it is text or has been named.
func (s *Selection) take(name string, isNamed bool) error {
	source, err := os.Open(s.path(name))
	if err != nil {
		return err
	}
	defer source.Close()
	info, err := source.Stat()
	if err != nil {
		return err
	}
	file := File{Executable: info.Mode()&0o100 != 0}
	most := int64(MostUnpackedBytes)
	if info.Size() > most {
		most = 1 << 16 // it cannot go either way, and its beginning says why
	}
	if file.Data, err = io.ReadAll(io.LimitReader(source, most)); err != nil {
		return err
	}
	if !isNamed && !file.isText() {
		s.Opaque = append(s.Opaque, name)
		if len(s.Opaque) > MostFiles {
			return fmt.Errorf("with %q the folder has more than %d files that are no text: %s", name, MostFiles, leaveOut)
		}
		return nil
	}
	if err := s.total.add(uint64(info.Size())); err != nil {
		return fmt.Errorf("with %q %w", name, err)
	}
	s.Files[name] = file
	return s.check(name, file)
}

// check refuses a secret, and each line in doubt that --include has not named.
func (s *Selection) check(name string, file File) error {
	doubts, err := doubtsIn(name, file.Data)
	doubts = slices.DeleteFunc(doubts, s.included.name)
	if err != nil || len(doubts) == 0 {
		return err
	}
	if !file.isText() && !s.included.match(name) {
		doubts = slices.Insert(doubts, 0, name)
	}
	var flags strings.Builder
	for _, place := range doubts {
		fmt.Fprintf(&flags, " --include %q", place)
	}
	return fmt.Errorf("%q may have a password in a URL, which every volunteer would get: take that out, or leave the file out with --exclude. "+
		"If these lines have no secret, add%s", name, &flags)
}

// TakeNamed adds the opaque files that the command or the pinned requirements name. It refuses to leave out one that
// the code seems to need, as every volunteer would fail.
func (s *Selection) TakeNamed(by Manifest) error {
	var rest []string
	texts := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Files)), func(name string) bool {
		return slices.Contains([]string{".md", ".rst", ".html", ".tex"}, path.Ext(name)) // prose names its pictures
	})
	for _, name := range s.Opaque {
		if s.isNamed(name, by) {
			if err := s.take(name, true); err != nil {
				return err
			}
			continue
		}
		if i := slices.IndexFunc(texts, func(text string) bool { return strings.Contains(s.Files[text].Text(), path.Base(name)) }); i >= 0 {
			return fmt.Errorf("%q mentions %q, which is no text and so may hide a secret: send it with --include, or leave it out with --exclude", texts[i], name)
		}
		rest = append(rest, name)
	}
	s.Opaque = rest
	return nil
}

func (s *Selection) isNamed(name string, by Manifest) bool {
	for _, word := range slices.Concat(by.Command, strings.Fields(by.Requirements)) {
		if _, value, _ := strings.Cut(word, "="); path.Clean(word) == name || path.Clean(value) == name {
			return true
		}
	}
	if !strings.Contains(by.Requirements, "--find-links") || !slices.Contains([]string{".whl", ".gz", ".zip"}, path.Ext(name)) {
		return false
	}
	// A package that was found in a folder is pinned by its hash alone.
	source, err := os.Open(s.path(name))
	if err != nil {
		return false
	}
	defer source.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, source)
	return err == nil && strings.Contains(by.Requirements, hex.EncodeToString(hash.Sum(nil)))
}
