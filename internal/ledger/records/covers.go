package records

import (
	"path"
	"strings"
)

// Covers says whether a newer ledger has every receipt, plan, revocation and withdrawal of an older one, but for
// those that it has pruned. Each is given as its records' checksums, by key.
func Covers(newer, older map[string]uint64) bool {
	last := map[string]string{} // of each stage's receipts, and of the plans
	for key := range newer {
		last[path.Dir(key)] = max(last[path.Dir(key)], key)
	}
	for key, checksum := range older {
		prunable := strings.HasPrefix(key, receiptPrefix) || strings.HasPrefix(key, planPrefix)
		if !prunable && !strings.HasPrefix(key, revokedPrefix) && !strings.HasPrefix(key, withdrawnPrefix) {
			continue
		}
		theirs, held := newer[key]
		pruned := !held && prunable && key < last[path.Dir(key)]
		if !pruned && (!held || theirs != checksum) {
			return false
		}
	}
	return true
}
