package ledger

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A folder is a coordinator's directory:
//
//	coordinator.json   its address, and the token: the run's authority and the coordinators it knows
//	code-trust.json    the public key that signs code, unless that is the run's own
//	ledger.crt, .key   what it shows other members; etcd wants them in files
//	ledger/            etcd's log and database, and a mark: see birthmark.go
//	set-aside/         replaced ledgers that are kept: see replaced.go
//	pulse              written each second, to see that the disk answers
//	lock               held by the coordinator that runs in it
type folder struct {
	marking sync.Mutex // so that no birthmark is compared with the birth of the next

	dir          string
	address      string
	authority    *identity.Authority
	coordinators []string
	// alone means that the run was made for one coordinator. A damaged ledger could not say so.
	alone bool
	// grows means that it is to have more, so it must no longer start under the cluster ID of its older disks.
	grows bool
	// laterGeneration is the latest that another coordinator has shown to this one while its own was earlier.
	laterGeneration uint64
	// restoredFrom is no earlier than the generation of the backup, if the folder was made from one.
	restoredFrom uint64
	// former are the coordinators that the backup names.
	former []string
}

type savedFolder struct {
	Address string `json:"address"`
	Token   string `json:"token"`
	Alone   bool   `json:"alone,omitempty"`
	Grows   bool   `json:"grows,omitempty"`

	LaterGeneration uint64   `json:"laterGeneration,omitempty"`
	RestoredFrom    uint64   `json:"restoredFrom,omitempty"`
	Former          []string `json:"former,omitempty"`
}

func (f *folder) saved() savedFolder {
	return savedFolder{f.address, f.token().Encode(), f.alone, f.grows, f.laterGeneration, f.restoredFrom, f.former}
}

func (f *folder) savedPath() string       { return filepath.Join(f.dir, "coordinator.json") }
func (f *folder) certificatePath() string { return filepath.Join(f.dir, "ledger.crt") }
func (f *folder) keyPath() string         { return filepath.Join(f.dir, "ledger.key") }
func (f *folder) dataDir() string         { return filepath.Join(f.dir, "ledger") }

func (f *folder) hasLedger() bool {
	_, err := os.Stat(f.dataDir())
	return err == nil
}

var errNotInitialised = errors.New("is not a coordinator's folder: " +
	"create a run with `swarmweave init`, or join one with `swarmweave coordinator --address HOST:PORT --join TOKEN`")

// ReadToken returns the run's authority, and the coordinators that the one in dir knows. That one may be running.
func ReadToken(dir string) (identity.Token, error) {
	f, err := readFolder(dir)
	if err != nil {
		return identity.Token{}, err
	}
	return f.token(), nil
}

// ReadAddress returns the HOST:PORT of the coordinator in dir.
func ReadAddress(dir string) (string, error) {
	f, err := readFolder(dir)
	if err != nil {
		return "", err
	}
	return f.address, nil
}

func (f *folder) token() identity.Token {
	return identity.Token{Coordinators: f.coordinators, Authority: f.authority}
}

func readFolder(dir string) (*folder, error) {
	f := &folder{dir: dir}
	data, err := os.ReadFile(f.savedPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w", dir, errNotInitialised)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: check --dir and its permissions", err)
	}
	var saved savedFolder
	err = json.Unmarshal(data, &saved)
	token, tokenErr := identity.ParseToken(saved.Token)
	if err != nil || tokenErr != nil || CheckAddress(saved.Address) != nil {
		return nil, fmt.Errorf("%s is damaged, and may hold the only copy of the run's key: move it to a safe place, and start the "+
			"coordinator with --address and --join. The token is the run's own: another coordinator prints it, and a backup has it in the file `token`", f.savedPath())
	}
	f.address, f.authority, f.coordinators, f.alone = saved.Address, token.Authority, token.Coordinators, saved.Alone
	f.grows, f.laterGeneration, f.restoredFrom, f.former = saved.Grows, saved.LaterGeneration, saved.RestoredFrom, saved.Former
	return f, nil
}

// openFolder reads a folder, or makes one for a coordinator that joins.
func openFolder(config Config) (f *folder, err error) {
	if config.JoinToken == "" {
		f, err = readFolder(config.Dir)
	} else {
		f, err = joinFolder(config)
	}
	if err != nil {
		return nil, err
	}
	if config.Address == "" || config.Address == f.address {
		return f, nil
	}
	if f.hasLedger() {
		return nil, fmt.Errorf("%s belongs to the coordinator at %s: give that --address, or join with another --dir",
			f.dir, f.address)
	}
	f.address = config.Address // It never joined under the other.
	return f, CheckAddress(f.address)
}

// joinFolder returns the folder, new or not, of a coordinator in the token's run.
func joinFolder(config Config) (*folder, error) {
	token, err := identity.ParseToken(config.JoinToken)
	if err != nil {
		return nil, err
	}
	f, err := readFolder(config.Dir)
	if errors.Is(err, errNotInitialised) {
		f, err = &folder{dir: config.Dir, address: config.Address, authority: token.Authority}, CheckAddress(config.Address)
	}
	if err != nil {
		return nil, err
	}
	if f.authority.Pin() != token.Authority.Pin() {
		return nil, fmt.Errorf("%s belongs to another run than the token: choose another --dir", f.dir)
	}
	f.coordinators = union(f.coordinators, token.Coordinators)
	return f, nil
}

func (f *folder) save() error {
	certificate, key, err := f.authority.LedgerPEM()
	if err != nil {
		return err
	}
	saved, err := json.Marshal(f.saved())
	if err == nil {
		err = os.MkdirAll(f.dir, 0o700)
	}
	if err == nil {
		err = errors.Join(atomicfile.Write(f.certificatePath(), bytes.NewReader(certificate)),
			atomicfile.Write(f.keyPath(), bytes.NewReader(key)))
	}
	if err == nil {
		err = atomicfile.Write(f.savedPath(), bytes.NewReader(saved))
	}
	if err != nil {
		return cannotWrite(err)
	}
	return nil
}

func cannotWrite(err error) error {
	return fmt.Errorf("cannot write to the coordinator's folder (%w): check --dir and its free space", err)
}
