//go:build unix

package launcher

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// wantRuns has the coordinators name some code, with these handovers.
func (r *run) wantRuns(t *testing.T, want bool, digest string, handovers identity.Handovers) {
	t.Helper()
	r.handovers.Store(&handovers)
	r.name(digest, "")
	r.printed.Reset()
	err := r.Train(t.Context(), r.Dir)
	if ran := r.printed.Len() > 0; ran != want || errors.Is(err, bundle.ErrRefused) == want {
		t.Errorf("it printed %q, and ended with %v", &r.printed, err)
	}
}

func sums(digest string) [][sha256.Size]byte {
	return [][sha256.Size]byte{[sha256.Size]byte(testkit.Must(hex.DecodeString(digest)))}
}

func TestTheRunsKeyCannotGetPastTheInvites(t *testing.T) {
	r := newRun(t)
	stolen := r.authority.CodeKey()
	organisers := stolen.Next(nil)
	r.CodeKey = organisers.Trust().Key
	evil := r.signWith(stolen, "echo evil")
	thiefs, claimed := stolen.Next(sums(evil)), identity.LostCodeKey(r.Run, organisers.Handovers).Next(sums(evil))
	vouching := identity.Handovers{slices.Concat(organisers.Handovers[0], sums(evil)[0][:])}
	for _, handovers := range []identity.Handovers{nil, {nil, {1}}, organisers.Handovers, thiefs.Handovers, claimed.Handovers, vouching} {
		for _, digest := range []string{evil, r.signWith(thiefs, "echo evil"), r.signWith(claimed, "echo evil")} {
			r.wantRuns(t, false, digest, handovers)
		}
	}
	r.wantRuns(t, true, r.signWith(organisers, "echo good"), nil)
}

func TestAReplacedKeyStaysReplaced(t *testing.T) {
	r := newRun(t)
	first := r.authority.CodeKey()
	old := r.signWith(first, "echo old")
	r.wantRuns(t, true, old, nil)
	second := first.Next(sums(old))
	r.wantRuns(t, true, r.signWith(second, "echo new"), second.Handovers)
	r.wantRuns(t, true, old, nil) // as after a restore
	r.wantRuns(t, false, r.signWith(first, "echo evil"), nil)

	third := second.Next(nil)
	r.wantRuns(t, true, r.signWith(third, "echo newer"), third.Handovers)
	r.CodeKey, r.NewCodeKey = second.Trust().Key, second.Trust().Key.Fingerprint() // as left in a service's file
	thiefs := second.Next(nil)
	r.wantRuns(t, false, r.signWith(second, "echo evil"), second.Handovers)
	r.wantRuns(t, false, r.signWith(thiefs, "echo evil"), thiefs.Handovers)
	r.wantRuns(t, false, old, third.Handovers)
	if r.asked != 1 {
		t.Errorf("it asked %d times", r.asked)
	}
}

func TestALostKeysSuccessorNeedsTheOwnersWord(t *testing.T) {
	r := newRun(t)
	lost := r.authority.CodeKey().Next(nil)
	r.CodeKey = lost.Trust().Key
	old := r.signWith(lost, "echo old")
	next := identity.LostCodeKey(r.Run, lost.Handovers).Next(sums(old))
	fresh := r.signWith(next, "echo new")
	r.wantRuns(t, true, old, next.Handovers)
	r.wantRuns(t, false, fresh, next.Handovers)
	r.NewCodeKey = next.Trust().Key.Fingerprint()
	r.wantRuns(t, true, fresh, next.Handovers)
	r.NewCodeKey = ""
	r.wantRuns(t, true, old, nil)
	r.wantRuns(t, false, r.signWith(lost, "echo evil"), lost.Handovers)
}

func TestADamagedTrustIsNoTrust(t *testing.T) {
	r := newRun(t)
	testkit.Check(t, os.WriteFile(filepath.Join(r.Dir, "code-trust.json"), nil, 0o600))
	r.name(r.sign(r.authority, "echo ran"), "")
	if err := r.Train(t.Context(), r.Dir); err == nil || r.printed.Len() > 0 {
		t.Errorf("it printed %q, and ended with %v", &r.printed, err)
	}
}
