package archivestore

import (
	"errors"
	"os"
	"strings"

	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
)

// This file finds what older releases left in an archive's folder.

// unvouched has an older release's last states, of stages that ended before anything bore them out. They are only read.
func (s Store) unvouched() checkpointstore.Store { return s.store("unvouched") }

// TooOld is laid out so too, and has what older releases set aside once the ledger's receipts no longer reached back to it.
func (s Store) TooOld() Store { return s.aside("too-old") }

// LabelCompanions must come before an archive changes its folder, while that still shows what an older release has left.
func (s Store) LabelCompanions() error {
	if exists(s.editionsDir()) {
		return nil
	}
	label, err := s.label()
	if err == nil && label != "" {
		err = atomicfile.Write(s.labelPath(), strings.NewReader(label))
	}
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(s.editionsDir(), 0o700), atomicfile.SyncDir(s.Dir))
}
