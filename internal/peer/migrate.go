package peer

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/commonweal/swarmweave/internal/storage/resultstore"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// This file brings an older release's folder up to date.

// openResults migrates a folder once, if a peer has used it. At any other time, a file of an older release's name is a person's.
func openResults(config Config) (*resultstore.Store, []*resultstore.File, error) {
	dir, mark := filepath.Join(config.Dir, "results"), filepath.Join(config.Dir, "swarmweave-results.migrated")
	if _, err := os.Stat(mark); errors.Is(err, os.ErrNotExist) {
		credentials, err := identity.LoadOrCreate(config.Dir, config.Invite.Pin)
		if err == nil && credentials.Role == identity.Peer {
			if err := resultstore.Migrate(dir); err != nil {
				return nil, nil, err
			}
		}
		if err == nil { // or else Enrol says why
			_ = os.WriteFile(mark, nil, 0o600) // a peer with a full disk must still serve what it has
		}
	}
	return resultstore.Open(dir)
}

func savedCoordinators(dir string) []string {
	if saved := addressesIn(filepath.Join(dir, coordinatorsFile)); len(saved) > 0 {
		return saved
	}
	return addressesIn(filepath.Join(dir, formerCoordinatorsFile))
}
