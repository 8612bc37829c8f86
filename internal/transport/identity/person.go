package identity

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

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

// TidyName is a name as it is shown. It lacks the unseen marks that come along when one is pasted.
func TidyName(name string) string {
	name = strings.Map(func(r rune) rune {
		if unicode.Is(unicode.Cf, r) && !unicode.Is(unicode.Join_Control, r) {
			return -1
		}
		return r
	}, name)
	return norm.NFC.String(strings.Join(strings.Fields(name), " "))
}

// WithoutJoiners drops the unseen marks that belong to the spelling of Persian and Indian names.
func WithoutJoiners(name string) string {
	return strings.NewReplacer("\u200c", "", "\u200d", "").Replace(name)
}

// CheckPerson says whether an invite may be made out to this name, once it is tidy. No certificate has to hold it.
func CheckPerson(name string) error {
	const mostCharacters = 64
	seen := WithoutJoiners(name)
	if seen == "" || utf8.RuneCountInString(name) > mostCharacters || !isPrintable(seen) || isID(seen) || seen == ArchiveName {
		return fmt.Errorf("%q cannot be a person's name: give 1 to %d characters of printable text, which is neither an ID nor %q",
			name, mostCharacters, ArchiveName)
	}
	return nil
}
