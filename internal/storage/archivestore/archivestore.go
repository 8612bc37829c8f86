// Package archivestore is an archive's folder: every stage's snapshots, the results since, and the model that they make.
package archivestore

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/checkpointstore"
)

// stagesFile lets the folder be exported with no coordinator left to ask.
const stagesFile = "stages.txt"

// A Store may be read while its archive runs.
type Store struct{ Dir string }

// Snapshots has the stages' states.
func (s Store) Snapshots() checkpointstore.Store {
	return checkpointstore.Store{Dir: filepath.Join(s.Dir, "checkpoints")}
}

// Results has the committed averages.
func (s Store) Results() checkpointstore.Store {
	return checkpointstore.Store{Dir: filepath.Join(s.Dir, "steps")}
}

// Damaged is laid out as the archive's folder is, and has the files that were found damaged. Only a person removes them.
func (s Store) Damaged() Store { return Store{filepath.Join(s.Dir, "set-aside", "damaged")} }

// TooOld is laid out so too, and has the files that the ledger's receipts no longer reach back to. They can still be exported.
func (s Store) TooOld() Store { return Store{filepath.Join(s.Dir, "set-aside", "too-old")} }

// SetStages records how many the run has. If that is known already, it works on a full disk too.
func (s Store) SetStages(stages int) error {
	known, err := s.Stages()
	if known == stages {
		return nil
	} else if errors.Is(err, strconv.ErrSyntax) {
		return fmt.Errorf("%s is damaged, or is not the archive's: move it away", filepath.Join(s.Dir, stagesFile))
	}
	return atomicfile.Write(filepath.Join(s.Dir, stagesFile), strings.NewReader(strconv.Itoa(stages)))
}

// Stages fails if the folder is no archive's.
func (s Store) Stages() (int, error) {
	text, err := os.ReadFile(filepath.Join(s.Dir, stagesFile))
	stages, parseErr := strconv.Atoi(string(text))
	if err = cmp.Or(err, parseErr); err != nil {
		return 0, fmt.Errorf("%s is not the folder of an archive that has reached its run (%w): check --dir", s.Dir, err)
	}
	return stages, nil
}

// A Model is every stage's snapshot of one step. Its files stay readable until it is closed, whatever the archive removes.
type Model struct {
	Step   uint64
	Stages []*checkpointstore.File
	// Damage says which newer state was passed over as damaged or unreadable, if any was.
	Damage string
}

// Model returns the newest whose snapshots all have their digests. It only reads.
func (s Store) Model() (Model, error) {
	stages, err := s.Stages()
	if err != nil {
		return Model{}, err
	}
	var files []*checkpointstore.File
	for _, store := range []checkpointstore.Store{s.Snapshots(), s.TooOld().Snapshots()} {
		if err := store.Check(); err != nil {
			return Model{}, fmt.Errorf("cannot read the archive's states (check its disk, and the folder's permissions): %w", err)
		}
		store.ReadOnly = true
		files = append(files, store.Files()...)
	}
	slices.SortStableFunc(files, func(a, b *checkpointstore.File) int { return cmp.Compare(b.Snapshot.Step, a.Snapshot.Step) })
	model, flaws := newestModel(files, stages)
	for _, file := range files {
		if !slices.Contains(model.Stages, file) {
			file.Close()
		}
	}
	for _, damaged := range s.Damaged().Snapshots().List() {
		flaws = append(flaws, flaw{Snapshot: damaged})
	}
	newest := model.Step
	for _, f := range flaws {
		if f.Step > newest {
			newest, model.Damage = f.Step, s.describe(f)
		}
	}
	if model.Stages == nil {
		return Model{}, errors.New("the archive has no step of which it holds every stage's state, whole and undamaged: " +
			cmp.Or(model.Damage, "keep it running beside the run, until `swarmweave status` names a step to export"))
	}
	return model, nil
}

// A flaw is a state that is damaged, or that could not be read.
type flaw struct {
	*pb.Snapshot
	unread error
}

func (s Store) describe(f flaw) string {
	if f.unread != nil {
		return fmt.Sprintf("stage %d's state of step %d cannot be read (%v), but may be sound. Check the disk and the file's "+
			"permissions, and export again", f.Stage, f.Step, f.unread)
	}
	return fmt.Sprintf("stage %d's state of step %d is damaged. A running archive replaces it "+
		"if any peer has it, and keeps the damaged file in %s", f.Stage, f.Step, s.Damaged().Dir)
}

// newestModel reads files, the newest first, until it has every stage's of one step.
func newestModel(files []*checkpointstore.File, stages int) (_ Model, flaws []flaw) {
	var model Model
	for _, file := range files {
		s, contents := file.Snapshot, file.Inspect()
		if model.Stages == nil || s.Step != model.Step {
			model = Model{Step: s.Step, Stages: make([]*checkpointstore.File, stages)}
		}
		switch {
		case errors.Is(contents.Err, os.ErrNotExist): // a running archive has just removed it
		case contents.Sound && int(s.Stage) < stages:
			model.Stages[s.Stage] = file
		case contents.Sealed || contents.Err != nil:
			flaws = append(flaws, flaw{s, contents.Err})
		}
		if !slices.Contains(model.Stages, nil) {
			return model, flaws
		}
	}
	return Model{}, flaws
}

// Close lets go of the model's files.
func (m Model) Close() {
	for _, file := range m.Stages {
		file.Close()
	}
}
