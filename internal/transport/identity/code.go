package identity

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"strings"
)

// codeDomain keeps the signature of a run's code from ever passing for a ticket's or a certificate's.
const codeDomain = "swarmweave code\x00"

// SignCode counts only until the run has a CodeKey of its own.
func (a *Authority) SignCode(digest [sha256.Size]byte) []byte {
	return ed25519.Sign(a.key, append([]byte(codeDomain), digest[:]...))
}

// SignedCode reports whether a signature is from this key's SignCode.
func (p Pin) SignedCode(digest [sha256.Size]byte, signature []byte) bool {
	return ed25519.Verify(p[:], append([]byte(codeDomain), digest[:]...), signature)
}

// Fingerprint is short enough for people to compare.
func (p Pin) Fingerprint() string {
	sum := sha256.Sum256(p[:])
	return fmt.Sprintf("%x-%x-%x-%x", sum[:4], sum[4:8], sum[8:12], sum[12:16])
}

// LooksLikeInvite tells one, whole or not, from a program's name.
func LooksLikeInvite(text string) bool { return strings.Contains(withoutMarks(text), invitePrefix) }
