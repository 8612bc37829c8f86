package python

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/volunteer"
	"github.com/commonweal/swarmweave/internal/volunteer/sandbox"
)

const (
	// An environment is whole once it has this file, with its requirements.
	installedFile = "installed.txt"
	// A file beside it with this ending names the Python that it was made from. Its own links are the run's code's to change.
	baseEnding = ".python"
)

// uv would take any other word for a folder or a program, which the run's code may have written, and run that outside the sandbox.
var version = regexp.MustCompile(`^((>=)?3\.\d+(\.\d+)?)?$`)

// An Environment is a Python with a run's packages.
type Environment struct {
	Interpreter string
	// Folders are all that it needs to read.
	Folders []string
}

// Own returns the environment of an interpreter that the machine's owner has named.
func Own(ctx context.Context, interpreter string) (Environment, error) {
	ask := exec.CommandContext(ctx, interpreter, "-c", `import sys; print(sys.prefix, sys.base_prefix, *sys.path, sep="\n", end="")`)
	ask.Dir = filepath.Dir(interpreter)
	said, err := ask.Output()
	paths := strings.Split(string(said), "\n")
	if err != nil || len(paths) < 2 {
		return Environment{}, fmt.Errorf("%s does not answer as a Python does (%w): check --own-python", interpreter, cmp.Or(err, io.EOF))
	}
	return Environment{interpreter, slices.Concat(sandbox.OfPython(paths[0]), sandbox.OfPython(paths[1]), paths[2:], []string{interpreter})}, nil
}

// Remove deletes an environment, as far as it can. What is left does not pass for a whole one.
func Remove(dir string) {
	_ = os.Remove(filepath.Join(dir, installedFile))
	if os.RemoveAll(dir) == nil {
		_ = os.Remove(dir + baseEnding)
	}
}

// An Installer makes environments.
type Installer struct {
	Env      []string
	Progress io.Writer
	// Sandbox has all that may run a package's code. It may be nil.
	Sandbox *sandbox.Sandbox
}

// SetUp makes an environment in dir, unless a whole one is there. Paths in the requirements are read from codeDir.
func (i Installer) SetUp(ctx context.Context, dir, codeDir string, of bundle.Manifest) (Environment, error) {
	wanted, installed := filepath.Join(dir, "wanted.txt"), filepath.Join(dir, installedFile)
	if made, err := environmentIn(dir); err == nil && exists(installed) && exists(made.Interpreter) && !i.hasLostPackages(ctx, made) {
		return made, ctx.Err()
	}
	if Remove(dir); exists(dir) {
		return Environment{}, fmt.Errorf("cannot delete %s: do that yourself", dir)
	}
	if !version.MatchString(of.Python) {
		return Environment{}, fmt.Errorf("the run's code asks for the Python %q, which is no version: tell its organiser", of.Python)
	}
	// This runs only the owner's own Pythons, and reads none of the run's files.
	if err := (uv{dir: filepath.Dir(dir), env: i.Env, progress: i.Progress}).run(ctx, "venv", "--quiet", "--no-project", "--python="+of.Python, dir); err != nil {
		return Environment{}, err
	}
	made, err := environmentIn(dir)
	if err == nil {
		err = os.WriteFile(wanted, []byte(of.Requirements), 0o600)
	}
	if err == nil {
		err = i.install(ctx, made, wanted, codeDir)
	}
	if err != nil {
		return made, err
	}
	return made, atomicfile.Rename(wanted, installed)
}

func (i Installer) install(ctx context.Context, into Environment, requirements, codeDir string) error {
	policy, env := sandbox.Policy{Read: into.Folders, Write: []string{filepath.Dir(requirements), codeDir}}, i.Env
	if i.Sandbox != nil { // left to itself, uv seeks settings in each folder above, and fails at a file that it may not open
		variable := "UV_NO_CONFIG=1"
		if settings := ownersSettings(); settings != "" {
			policy.Read, variable = append(slices.Clip(policy.Read), settings), "UV_CONFIG_FILE="+settings
		}
		env = append(slices.Clip(env), variable)
	}
	cell, err := i.Sandbox.Open(policy)
	if err != nil {
		return err
	}
	defer cell.Close()
	return uv{codeDir, env, i.Progress, cell}.run(ctx, "pip", "sync", "--require-hashes", "--compile-bytecode", "--python="+into.Interpreter, requirements)
}

// ownersSettings is the file of uv's that may name the owner's mirror, or is empty.
func ownersSettings() string {
	config, _ := os.UserConfigDir() // without it, the others remain
	for _, path := range []string{os.Getenv("UV_CONFIG_FILE"), filepath.Join(config, "uv", "uv.toml"), "/etc/xdg/uv/uv.toml", "/etc/uv/uv.toml"} {
		if filepath.IsAbs(path) && exists(path) {
			return path
		}
	}
	return ""
}

// environmentIn notes an environment's Python the first time, when no confined code has had it yet.
func environmentIn(dir string) (Environment, error) {
	interpreter := filepath.Join(dir, "bin", "python")
	if runtime.GOOS == "windows" {
		interpreter = filepath.Join(dir, "Scripts", "python.exe")
	}
	if !exists(dir + baseEnding) {
		base, err := filepath.EvalSymlinks(interpreter)
		if err == nil {
			err = atomicfile.Write(dir+baseEnding, strings.NewReader(filepath.Dir(filepath.Dir(base))))
		}
		if err != nil {
			return Environment{}, err
		}
	}
	prefix, err := os.ReadFile(dir + baseEnding)
	return Environment{interpreter, append(sandbox.OfPython(string(prefix)), dir)}, err
}

// hasLostPackages is true once the system's Python, to which an environment's only links, has become another version.
func (i Installer) hasLostPackages(ctx context.Context, made Environment) bool {
	const ask = "import glob, sysconfig; print(len(glob.glob('*.dist-info', root_dir=sysconfig.get_path('purelib'))))"
	var packages bytes.Buffer
	cell, err := i.Sandbox.Open(sandbox.Policy{Read: made.Folders})
	if err == nil {
		defer cell.Close()
		err = cell.Run(ctx, volunteer.Script{Command: []string{made.Interpreter, "-I", "-c", ask}, Env: i.Env, Output: &packages})
	}
	return err == nil && strings.TrimSpace(packages.String()) == "0" // no answer is no reason to delete them
}
