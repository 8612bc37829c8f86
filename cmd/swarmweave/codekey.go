package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"github.com/commonweal/swarmweave/internal/transport/identity"
)

type codeKeyFlag struct {
	CodeKey string `type:"path" placeholder:"FILE" help:"The secret key that signs a production run's code. The default is: the folder's name with .code-key, beside it."`
}

// keyPath is never in the coordinator's folder, of which copies are made.
func (f codeKeyFlag) keyPath(dir string) (string, error) {
	path := cmp.Or(f.CodeKey, filepath.Clean(dir)+".code-key")
	if within, err := filepath.Rel(dir, path); err == nil && filepath.IsLocal(within) {
		return "", fmt.Errorf("the key that signs code must not be in %s: give a --code-key elsewhere", dir)
	}
	return path, nil
}

// present returns the key that signs code now: the run's own, while there is no other.
func (f codeKeyFlag) present(dir string, token identity.Token) (*identity.CodeKey, error) {
	path, err := f.keyPath(dir)
	if err != nil {
		return nil, err
	}
	key, err := identity.LoadCodeKey(path, token.Authority.Pin())
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	trust, err := identity.TrustFile{Dir: dir, Run: token.Authority.Pin()}.Follow(nil)
	if err == nil && trust.HasOwnKey() {
		err = fmt.Errorf("the key that signs this run's code is not at %s: give its file with --code-key. If it is lost, run `swarmweave rekey --lost`", path)
	}
	return token.Authority.CodeKey(), err
}

func checkVacant(path string) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s exists, and may be a key that is still needed: move it, or name another file with --code-key", path)
	}
	return nil
}

func announceKey(key *identity.CodeKey, path string) {
	fmt.Fprintf(os.Stderr, "The key that signs code is %s, and its secret is in\n  %s\n"+
		"Move that file off this machine, and keep a copy: no backup has it. `publish` needs it as --code-key.\n", key.Trust().Key.Fingerprint(), path)
}

type newCodeKeyFlag struct {
	// Never a default, as only the organiser's own word tells their new key from a thief's (journal/621-a-key-for-code.md).
	NewCodeKey fingerprint `placeholder:"KEY" help:"Trust this key for the run's code, which its organiser has announced after losing the old one."`
}

type fingerprint string

var fingerprintForm = regexp.MustCompile(`^([0-9a-f]{8}(-[0-9a-f]{8}){3})?$`)

func (f fingerprint) Validate() error {
	if !fingerprintForm.MatchString(string(f)) {
		return errors.New("a key is four groups of eight hex digits, with hyphens: copy all of it from the organiser's announcement")
	}
	return nil
}
