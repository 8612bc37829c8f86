package bundle

import (
	"bytes"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
)

// Files and folders with these names are private, or are made again where they are needed.
var private = []string{
	".*", "*.env", "*.pem", "*.key", "*.p12", "*.pfx", "id_rsa*", "id_ecdsa*", "id_ed25519*",
	"credentials", "credentials.json", "secrets.json", "secrets.toml", "secrets.y*ml", "__pycache__", "*.pyc", "*~",
}

// A folder with one of these is a Python environment, a coordinator's or a peer's.
var marks = []string{"pyvenv.cfg", "conda-meta", "coordinator.json", "identity.json"}

// A file with one of these is refused and not left out, as the code may need the rest of it.
var secrets = map[string]*regexp.Regexp{
	"a run's secret token": regexp.MustCompile(`secret1_[\w-]{40}`),
	"a run's invite":       regexp.MustCompile(`invite1_[\w-]{40}`),
	"a run's backup":       regexp.MustCompile(`(?s)\APK.*ledger\.db`),
	"a peer's key":         regexp.MustCompile(`"seed": ?"[\w+/]{43}="`),
	"a private key":        regexp.MustCompile(`-----BEGIN [A-Z ]*PRIVATE KEY`),
	"a Hugging Face token": regexp.MustCompile(`hf_[A-Za-z0-9]{34}`),
	"a GitHub token":       regexp.MustCompile(`g(h[pous]|ithub_pat)_\w{36}`),
	"an AWS key":           regexp.MustCompile(`AKIA[A-Z0-9]{16}\b`),
	"a password in a URL":  regexp.MustCompile(`://[\w.%~-]*:[\w.%~!*+=-][\w.%~!*+=$&-]*@`),
}

// CheckPublic refuses text that has a secret of a well-known form.
func CheckPublic(name string, data []byte) error {
	data = bytes.ReplaceAll(data, []byte{0}, nil) // PowerShell writes UTF-16
	for what, form := range secrets {
		if form.Match(data) {
			return fmt.Errorf("%q has %s, which every volunteer would get: take that out, or leave the file out with --exclude", name, what)
		}
	}
	return nil
}

// Gather reads what may be published of a folder, and names the rest. A pattern to exclude matches a name or a whole path.
func Gather(folder fs.FS, exclude []string, ignored Ignored) (files map[string]File, leftOut []string, err error) {
	patterns := slices.Clone(private)
	for _, pattern := range exclude {
		if _, err := path.Match(pattern, ""); err != nil {
			return nil, nil, fmt.Errorf("--exclude %q: %w", pattern, err)
		}
		patterns = append(patterns, path.Clean(pattern))
	}
	files, total := map[string]File{}, tally{}
	err = fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case name != "." && (matches(patterns, name) || isMarked(folder, name) || ignored.has(name, entry.IsDir())):
			if leftOut = append(leftOut, name); entry.IsDir() {
				return fs.SkipDir
			}
		case entry.IsDir():
			err = ignored.enter(folder, name)
		default:
			files[name], err = readPublic(folder, name, &total)
		}
		return err
	})
	return files, leftOut, err
}

func matches(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		subject := name
		if !strings.Contains(pattern, "/") {
			subject = path.Base(name)
		}
		matched, _ := path.Match(pattern, subject) // the patterns have been checked
		return matched
	})
}

func isMarked(folder fs.FS, dir string) bool {
	return slices.ContainsFunc(marks, func(mark string) bool {
		_, err := fs.Stat(folder, path.Join(dir, mark))
		return err == nil
	})
}

func readPublic(folder fs.FS, name string, total *tally) (File, error) {
	info, err := fs.Lstat(folder, name)
	if err != nil {
		return File{}, err
	}
	if !info.Mode().IsRegular() {
		return File{}, fmt.Errorf("%q is a link or no plain file: put a copy in its place, or leave it out with --exclude", name)
	}
	if err := total.add(uint64(info.Size())); err != nil {
		return File{}, fmt.Errorf("with %q %w", name, err)
	}
	data, err := fs.ReadFile(folder, name)
	if err != nil {
		return File{}, err
	}
	return File{data, info.Mode()&0o100 != 0}, CheckPublic(name, data)
}

// CheckCommand finds the slips that would fail on every volunteer's machine.
func (c Code) CheckCommand() error {
	if program := c.Command[0]; strings.Contains(program, " ") || !isPortable(path.Clean(program)) {
		return fmt.Errorf("volunteers have no program %q: give the command without quotes or this machine's paths, such as: python train.py", program)
	}
	for _, word := range c.Command[:min(2, len(c.Command))] {
		if _, isThere := c.Files[path.Clean(word)]; !isThere && (path.Ext(word) == ".py" || strings.HasPrefix(word, "./")) {
			return fmt.Errorf("the command needs %q, which is not among the published files: name it by its path in the folder, and see that no .gitignore has it", word)
		}
	}
	return nil
}

var ownWheel = regexp.MustCompile(`(?m)^\./\S+`)

// CheckWheels finds a requirement that was pinned from the folder, but left out of it.
func (c Code) CheckWheels() error {
	for _, wheel := range ownWheel.FindAllString(c.Requirements, -1) {
		if _, isThere := c.Files[path.Clean(wheel)]; !isThere {
			return fmt.Errorf("the requirements need %q, which is not among the published files: see that neither --exclude nor a .gitignore has it", wheel)
		}
	}
	return nil
}
