package identity

import (
	"crypto/sha256"
	"encoding/binary"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// PersonID is that of every ticket which is made out to a name, however that is spaced, composed or capitalised.
// Certificates name their ticket, so it ties all of a person's machines together.
func PersonID(name string) ID {
	sum := sha256.Sum256([]byte("swarmweave person\x00" + cases.Fold().String(TidyName(name))))
	return binary.BigEndian.Uint64(sum[:])
}

// Alike reports whether two names differ only in case, spacing, width, or marks that do not show.
func Alike(a, b string) bool { return outline(a) == outline(b) }

func outline(name string) string {
	return cases.Fold().String(strings.Map(func(r rune) rune {
		if r == '\u2800' || unicode.In(r, unicode.White_Space, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) { // the first is Braille's blank
			return -1
		}
		return r
	}, norm.NFKC.String(name)))
}

// TidyName is a name as it is shown.
func TidyName(name string) string { return norm.NFC.String(strings.Join(strings.Fields(name), " ")) }
