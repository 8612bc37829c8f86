package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/internal/volunteer/python"
)

type publishCommand struct {
	Folder  string   `arg:"" type:"path" help:"The folder with the run's code and its requirements.txt."`
	Command []string `arg:"" passthrough:"partial" script:"" help:"What volunteers run in it, such as: python train.py."`
	controlFlags
	codeKeyFlag
	By      string   `required:"" placeholder:"NAME" help:"Whose code it is. Volunteers are shown this."`
	Python  string   `safeguard:"" placeholder:"VERSION" help:"The Python to run it on, such as 3.12. The default is: any from 3.11 on."`
	Exclude []string `safeguard:"" placeholder:"PATTERN" sep:"none" help:"Also leave out files and folders with such a name or path, as '*.csv' or data. Hidden files and keys always are."`
	Include []string `safeguard:"" placeholder:"PATTERN" sep:"none" help:"Send files with such a name or path although they are no text, and so may hide a secret. FILE:LINE sends a line that only looks like a password in a URL."`
	// Off by default, as nothing shows that another script computes the same loss. Turn it on for volunteers whose
	// hardware needs their own, and whom you trust with that (journal/583-only-the-published-code.md).
	OwnScripts bool `help:"Let volunteers train with scripts of their own too. Nothing checks that those compute the same loss."`
	// Off by default, as it publishes nothing. Turn it on to see what volunteers would get (journal/212-published-code.md).
	DryRun bool `safeguard:"" help:"Only list the files, and pin the requirements."`
}

var pythonVersion = regexp.MustCompile(`^(3\.(1[1-9]|[2-9]\d)(\.\d+)?)?$`)

func (c publishCommand) Run(ctx context.Context) error {
	token, err := ledger.ReadToken(c.Dir)
	if err != nil {
		return err
	}
	key, err := c.present(c.Dir, token)
	if err != nil {
		return err
	}
	code, selection, err := c.gather(ctx)
	if err != nil {
		return err
	}
	signed, err := code.Sign(key)
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(code.Files)) {
		fmt.Printf("%9d  %s\n", len(code.Files[name].Data), observe.Printable(name))
	}
	for _, name := range selection.Private {
		fmt.Printf(" left out  %s\n", observe.Printable(name))
	}
	for _, name := range selection.Opaque {
		fmt.Printf(" left out  %s (no text: --include sends it)\n", observe.Printable(name))
	}
	fmt.Print("\n", describe(code, bundle.Digest(signed), key.Trust()))
	if c.DryRun {
		return nil
	}
	if err := c.store(ctx, code, key, signed); err != nil {
		return err
	}
	digest := sha256.Sum256(signed)
	return c.change(ctx, controls.Change{Edition: &controls.Edition{Code: digest[:], OwnScripts: c.OwnScripts}}, "The code runs from")
}

// store waits a little for the socket, as a run's first code is published just after its coordinator is started.
func (c publishCommand) store(ctx context.Context, code bundle.Code, key *identity.CodeKey, signed []byte) error {
	const startTakes, retryAfter = 10 * time.Second, 100 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, 4*askPatience)
	defer cancel()
	for began := time.Now(); ; time.Sleep(retryAfter) {
		err := c.checkSettings(ctx, code)
		if err == nil {
			err = c.handOver(ctx, key)
		}
		if err == nil {
			err = local.PostJSON(ctx, filepath.Join(c.Dir, coordinator.SocketName), coordinator.BundlesPath, signed, new(string))
		}
		if _, isDown := errors.AsType[*net.OpError](err); !isDown || time.Since(began) > startTakes {
			return err
		}
	}
}

func (c publishCommand) gather(ctx context.Context) (code bundle.Code, selection *bundle.Selection, err error) {
	if !pythonVersion.MatchString(c.Python) {
		return code, nil, errors.New("--python is a version from " + python.Oldest + " on, such as 3.12")
	}
	if info, err := os.Stat(c.Folder); err != nil || !info.IsDir() {
		return code, nil, fmt.Errorf("%s is no folder: give the one that has the run's code", c.Folder)
	}
	if err := checkExclusions(os.Args[:max(0, len(os.Args)-len(c.Command)+1)]); err != nil {
		return code, nil, err
	}
	code.By, code.Python = c.By, cmp.Or(c.Python, ">="+python.Oldest)
	if code.Command, err = commandOf(c.Command); err != nil {
		return code, nil, err
	}
	if err := bundle.CheckPublic("the command", []byte(strings.Join(code.Command, "\n"))); err != nil {
		return code, nil, err
	}
	if selection, err = bundle.Gather(ctx, c.Folder, c.Exclude, c.Include); err != nil {
		return code, nil, err
	}
	if code.Requirements, err = python.Lock(ctx, c.Folder, c.Python, selection.Files); err != nil {
		return code, nil, err
	}
	err = selection.TakeNamed(code.Manifest)
	code.Files = selection.Files
	return code, selection, cmp.Or(err, code.CheckCommand(), code.CheckWheels())
}

// checkExclusions refuses what a shell makes of a pattern without quotes: its first match is left out, and the others
// are published and begin the command. It takes the arguments up to the command's first.
func checkExclusions(arguments []string) error {
	last := arguments[max(0, len(arguments)-3):]
	if len(last) < 3 || last[0] != "--exclude" {
		return nil
	}
	first, _ := os.Lstat(last[1])
	second, _ := os.Lstat(last[2])
	if first == nil || second == nil || strings.HasPrefix(last[1], "./") != strings.HasPrefix(last[2], "./") {
		return nil
	}
	return fmt.Errorf("the command begins with %q, which may be a second match: --exclude takes one pattern, so put one with a * in quotes. "+
		"If that is the program, write --exclude=%s", last[2], last[1])
}
