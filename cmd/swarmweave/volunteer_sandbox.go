package main

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"

	"github.com/commonweal/swarmweave/internal/volunteer/sandbox"
)

const wholeSandbox, noSandbox = "whole", "off"

type sandboxFlags struct {
	Sandbox    string   `enum:"whole,any,off" default:"whole" help:"For the run's published code. whole: ask if this system's has a gap. any: take what there is. off: let the code do all that you can."`
	Allow      []string `placeholder:"PATH" type:"path" sep:"none" help:"Let the published code read this folder or file. It may be repeated."`
	AllowWrite []string `placeholder:"PATH" type:"path" sep:"none" help:"Let it write there too."`
}

// sandbox is nil if there is to be none. It also says what that cannot stop.
func (f sandboxFlags) sandbox(peerDir, codeDir string, log *slog.Logger) (box *sandbox.Sandbox, gap string, err error) {
	if f.Sandbox == noSandbox {
		return nil, "with --sandbox=off, the code can do all that you can", nil
	}
	if gap = sandbox.Gap(); gap != "" {
		log.Warn(gap)
	}
	if runtime.GOOS != "linux" {
		return nil, gap, nil
	}
	for _, path := range slices.Concat(f.Allow, f.AllowWrite) {
		if _, err := os.Stat(path); err != nil {
			return nil, gap, fmt.Errorf("cannot allow %s: %w", path, err)
		}
	}
	box = &sandbox.Sandbox{Secret: peerDir, Home: filepath.Join(codeDir, "home"), Allowed: sandbox.Policy{Read: f.Allow, Write: f.AllowWrite}}
	return box, gap, box.Check()
}
