package pb

import (
	"bytes"
	"fmt"
	"strconv"
)

// Is reports whether two editions are one, whenever each came into force. Nil is edition 0.
// The number alone does not say, as a restored ledger gives it out again, and older releases gave no IDs.
func (e *Edition) Is(other *Edition) bool {
	return e.GetNumber() == other.GetNumber() && e.GetId() == other.GetId() && e.GetAuthor() == other.GetAuthor() && bytes.Equal(e.GetCode(), other.GetCode())
}

// Name is one that no other edition has, and that suits a folder.
func (e *Edition) Name() string {
	if e.GetId() == 0 {
		return strconv.FormatUint(e.GetNumber(), 10)
	}
	return fmt.Sprintf("%d-%016x", e.Number, e.Id)
}
