// Package python has uv pin a run's requirements, and set them up on a volunteer's machine.
//
// swarmweave itself is never asked of an index, where its name would be a stranger's. The binary has its own copy.
package python

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave"
	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/volunteer"
	"github.com/commonweal/swarmweave/internal/volunteer/sandbox"
)

// UnpackLibrary writes the binary's copy of the package into dir, and returns the entry for PYTHONPATH.
func UnpackLibrary(dir string) (string, error) {
	library := bundle.Code{Files: map[string]bundle.File{}}
	err := fs.WalkDir(swarmweave.Library, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := swarmweave.Library.ReadFile(name)
		library.Files[name] = bundle.File{Data: data}
		return err
	})
	return filepath.Join(dir, "python"), errors.Join(err, library.Unpack(dir))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// ErrNoUV is one that trying again does not mend.
var ErrNoUV = errors.New("uv, which sets up the run's code, is neither beside swarmweave nor on PATH: install it, as with `pip install uv`")

type uv struct {
	dir      string
	env      []string
	progress io.Writer
	cell     *sandbox.Cell
}

// run looks beside the binary first. A wheel's install has uv and a Python there, whether or not it is on PATH.
func (u uv) run(ctx context.Context, arguments ...string) error {
	self, _ := os.Executable() // without it, PATH remains
	self, _ = filepath.EvalSymlinks(self)
	program, err := LookPath(filepath.Dir(self), "uv")
	if err != nil {
		return ErrNoUV
	}
	if u.cell != nil {
		u.cell.Read = append(u.cell.Read, program)
	}
	python, _ := filepath.EvalSymlinks(filepath.Join(filepath.Dir(self), "python3")) // uv passes over an environment's own
	var said bytes.Buffer
	script := volunteer.Script{
		Command: append([]string{program}, arguments...), Dir: u.dir,
		Env: append(slices.Clip(u.env), PathWith(filepath.Dir(cmp.Or(python, self)))), Output: io.MultiWriter(&said, u.progress),
	}
	if err := u.cell.Run(ctx, script); err != nil {
		const lastWordsBytes = 1000
		return fmt.Errorf("uv failed (%w): %s", err, strings.TrimSpace(said.String()[max(0, said.Len()-lastWordsBytes):]))
	}
	return nil
}

// PathWith is the variable PATH, with a folder before the rest.
func PathWith(first string) string {
	return "PATH=" + first + string(os.PathListSeparator) + os.Getenv("PATH")
}

// LookPath finds a program as it would be found under PathWith.
func LookPath(first, program string) (string, error) {
	if found, err := exec.LookPath(filepath.Join(first, program)); err == nil {
		return found, nil
	}
	return exec.LookPath(program)
}
