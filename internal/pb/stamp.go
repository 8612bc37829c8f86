package pb

import "cmp"

// Compare is negative if s is of an earlier ledger than other. Either may be nil.
func (s *Stamp) Compare(other *Stamp) int {
	return cmp.Or(cmp.Compare(s.GetLineage(), other.GetLineage()), cmp.Compare(s.GetRevision(), other.GetRevision()))
}
