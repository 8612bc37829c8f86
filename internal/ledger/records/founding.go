package records

import "errors"

// IsAsFounded reports whether nobody has conducted the run, or forced it, since it was created or restored.
func IsAsFounded(get func(key string) ([]byte, error)) (bool, error) {
	var epochs []uint64
	for _, key := range []string{epochKey, foundedKey} {
		stored, err := get(key)
		if err != nil && !errors.Is(err, ErrNoRecord) {
			return false, err
		}
		epochs = append(epochs, numberIn(stored))
	}
	return epochs[0] == epochs[1], nil
}

// NoteFounding comes once a restored ledger has its epoch.
func NoteFounding(database Database) error {
	epoch, err := database.Get(epochKey)
	database.Put(foundedKey, string(epoch))
	return err
}
