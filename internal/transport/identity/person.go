package identity

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// PersonID is that of every ticket which is made out to a name, however that is spaced, composed or capitalised.
// Certificates name their ticket, so it ties all of a person's machines together.
func PersonID(name string) ID {
	sum := sha256.Sum256([]byte("swarmweave person\x00" + cases.Fold().String(TidyName(name))))
	return binary.BigEndian.Uint64(sum[:])
}

// TidyName is a person's name as it is shown.
func TidyName(name string) string { return norm.NFC.String(strings.Join(strings.Fields(name), " ")) }
