// Package sandbox confines a run's published code to its own folders, the system's libraries, the GPUs and the network.
// It needs no root. journal/625-a-sandbox.md says what it stops, and what not.
package sandbox

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/commonweal/swarmweave/internal/volunteer"
)

// A Policy names what a program may use beside the system's own files. Paths are absolute, and need not exist.
type Policy struct {
	Read, Write []string
	// Sockets are those that it may dial outside the folders that it may write.
	Sockets []string
}

// A Sandbox is one volunteer's. A nil one confines nothing.
type Sandbox struct {
	// Secret is the peer's folder, which no rule may open as a whole.
	Secret string
	// Home stands in for the user's.
	Home string
	// Allowed is what the machine's owner has opened.
	Allowed Policy
}

// Check refuses a folder that would open the peer's.
func (s *Sandbox) Check() error {
	for _, path := range slices.Concat(s.Allowed.Read, s.Allowed.Write, systemFolders, []string{SharedMemory}) {
		if isWithin(s.Secret, path) {
			return fmt.Errorf("the run's code may use %s, which has the peer's key and states in it: give a --dir outside that, or allow a smaller folder", path)
		}
	}
	return nil
}

// isWithin follows links, as far as the paths exist.
func isWithin(path, folder string) bool {
	within, err := filepath.Rel(resolved(folder), resolved(path))
	return err == nil && filepath.IsLocal(within)
}

func resolved(path string) string {
	if final, err := filepath.EvalSymlinks(path); err == nil || path == filepath.Dir(path) {
		return final
	}
	return filepath.Join(resolved(filepath.Dir(path)), filepath.Base(path))
}

// SharedMemory is open to every confined program, as Python's locks and PyTorch's loaders need it.
const SharedMemory = "/dev/shm"

// confinedWord is the first argument of this program where it confines itself, and then becomes another.
const confinedWord = "--confined"

// A Cell is the sandbox as one program has it.
type Cell struct {
	*Sandbox
	Policy
	scratch string
}

// Open makes a cell in which some more may be used. It is nil if the sandbox is.
func (s *Sandbox) Open(more Policy) (*Cell, error) {
	if s == nil {
		return nil, nil
	}
	if err := os.MkdirAll(s.Home, 0o700); err != nil {
		return nil, err
	}
	scratch, err := os.MkdirTemp("", "swarmweave-") // in Home, its path might be too long for a socket
	if err != nil {
		return nil, err
	}
	opensSecret := func(path string) bool { return !filepath.IsAbs(path) || isWithin(s.Secret, path) }
	return &Cell{s, Policy{
		Read:    slices.DeleteFunc(slices.Concat(s.Allowed.Read, more.Read, namedByVariables()), opensSecret),
		Write:   slices.Concat(s.Allowed.Write, more.Write, []string{s.Home, scratch, SharedMemory}),
		Sockets: more.Sockets,
	}, scratch}, nil
}

// Close deletes the cell's temporary files.
func (c *Cell) Close() {
	if c != nil {
		_ = os.RemoveAll(c.scratch) // they only take room
	}
}

// Run runs a script in the cell, or as it is if that is nil.
func (c *Cell) Run(ctx context.Context, script volunteer.Script) error {
	if c == nil {
		return script.Run(ctx)
	}
	policy, err := json.Marshal(c.Policy)
	if err != nil {
		return err
	}
	script.Command = slices.Concat([]string{"/proc/self/exe", confinedWord, string(policy)}, script.Command)
	script.Env = slices.Concat(c.movedHome(script.Env), []string{"HOME=" + c.Home, "TMPDIR=" + c.scratch})
	return script.Run(ctx)
}

// Enter returns at once, unless this process is a confined script's. It must come first in main.
func Enter() {
	if len(os.Args) < 4 || os.Args[1] != confinedWord {
		return
	}
	var policy Policy
	err := json.Unmarshal([]byte(os.Args[2]), &policy)
	if err == nil {
		err = become(policy, os.Args[3:])
	}
	fmt.Fprintf(os.Stderr, "cannot start %s in the sandbox (%v): --allow opens a folder to it\n", os.Args[3], err)
	os.Exit(1)
}
