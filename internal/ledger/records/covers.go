package records

import (
	"path"
	"strings"
)

// Covers says whether a newer ledger has every receipt, plan, revocation and withdrawal of an older one, but for
// those that it has pruned. Each is given as its records' checksums, by key.
func Covers(newer, older map[string]uint64) bool {
	last := map[string]string{} // of each stage's receipts, and of the plans
	// A receipt has the hash of its stage's history. So those before one that both have differ only by being abridged.
	shared := map[string]string{}
	for key, checksum := range newer {
		series := path.Dir(key)
		last[series] = max(last[series], key)
		if had, held := older[key]; held && had == checksum && strings.HasPrefix(key, receiptPrefix) {
			shared[series] = max(shared[series], key)
		}
	}
	for key, checksum := range older {
		prunable := strings.HasPrefix(key, receiptPrefix) || strings.HasPrefix(key, planPrefix)
		if !prunable && !strings.HasPrefix(key, revokedPrefix) && !strings.HasPrefix(key, withdrawnPrefix) {
			continue
		}
		theirs, held := newer[key]
		pruned := !held && prunable && key < last[path.Dir(key)] || key < shared[path.Dir(key)]
		if !pruned && (!held || theirs != checksum) {
			return false
		}
	}
	return true
}
