package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"golang.org/x/term"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/storage/quota"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/volunteer"
	"github.com/commonweal/swarmweave/internal/volunteer/launcher"
)

// codeFlags are shared by the volunteer and the archive.
type codeFlags struct {
	// Off by default, as other versions than the pinned ones may compute other numbers. It saves the download of the packages.
	// Give it where they do not fit the machine, as with a GPU that needs its own build (journal/212-published-code.md).
	OwnPython string `placeholder:"PATH" type:"relativepath" help:"Run the published code with this Python and the packages that it has, and install nothing."`
	newCodeKeyFlag
}

// launcher returns one that asks nobody.
func (f codeFlags) launcher(config peer.Config, env []string, output io.Writer) (l *launcher.Launcher, err error) {
	l = &launcher.Launcher{
		Run: config.Invite.Pin, CodeKey: config.Invite.CodeKey, NewCodeKey: string(f.NewCodeKey),
		Source: peer.Bundles{Config: config}, Status: peerStatus, Env: env, Output: output, Log: config.Log,
	}
	if l.Dir, err = filepath.Abs(filepath.Join(config.Dir, quota.CodeFolder)); err != nil || f.OwnPython == "" {
		return l, err
	}
	found, err := exec.LookPath(f.OwnPython)
	if err != nil {
		return nil, fmt.Errorf("--own-python: %w", err)
	}
	l.OwnPython, err = filepath.Abs(found)
	return l, err
}

var pinned = regexp.MustCompile(`(?m)^[^-\s]`)

// describe tells the organiser and the volunteer the same.
func describe(code bundle.Code, digest string, trust identity.Trust) string {
	return fmt.Sprintf("Code       %.12s: %d files and %d pinned packages\nBy         %s\nRun's key  %s\nCommand    %s\n",
		digest, len(code.Files), len(pinned.FindAllString(code.Requirements, -1)),
		observe.Printable(code.By), trust.Key.Fingerprint(), observe.Printable(strings.Join(code.Command, " ")))
}

const consentNote = `Read it in %s

The signature is that of the invite's run, whose organiser chose the name above.
%s
That holds for any code that this run publishes later, too.
` + volunteer.WhatIsReported + "\n"

const confinedNote = "The code can use your GPUs and your network, but none of your files that you have not allowed."

func (c volunteerCommand) ask(ctx context.Context, offer launcher.Offer, gap string) error {
	fmt.Fprint(os.Stderr, describe(offer.Code, offer.Digest, offer.Trust))
	note, flags := confinedNote, "--accept-code"
	if gap != "" {
		note = "Take care: " + gap + "."
	}
	if gap != "" && c.Sandbox == wholeSandbox {
		flags += " --sandbox=any"
	}
	fmt.Fprintf(os.Stderr, consentNote, offer.Dir, note)
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return errors.New("nothing was run, as nobody can be asked here: to accept this run's code, give " + flags)
	}
	fmt.Fprint(os.Stderr, "Run it? [y/N] ")
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(os.Stdin).ReadString('\n') // none means no
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-ctx.Done():
	}
	return errors.New("nothing was run, as you did not accept the code")
}
