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
	"github.com/commonweal/swarmweave/internal/vector"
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

// SetStages records how many the run has. If that is known already, it works on a full disk too.
func (s Store) SetStages(stages int) error {
	if known, _ := s.Stages(); known == stages {
		return nil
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
	// Damage says which newer state was passed over as damaged, if any was.
	Damage string
}

// Model returns the newest whose snapshots all have their digests.
func (s Store) Model() (Model, error) {
	stages, err := s.Stages()
	if err != nil {
		return Model{}, err
	}
	files := s.Snapshots().Files()
	slices.SortFunc(files, func(a, b *checkpointstore.File) int { return cmp.Compare(b.Snapshot.Step, a.Snapshot.Step) })
	model, damaged := newestModel(files, stages)
	for _, file := range files {
		if !slices.Contains(model.Stages, file) {
			file.Close()
		}
	}
	newest := model.Step
	for _, lost := range append(damaged, s.Damaged().Snapshots().List()...) {
		if lost.Step > newest {
			newest, model.Damage = lost.Step, fmt.Sprintf("stage %d's state of step %d is damaged. A running archive replaces it "+
				"if any peer has it, and keeps the damaged file in %s", lost.Stage, lost.Step, s.Damaged().Dir)
		}
	}
	if model.Stages == nil {
		return Model{}, errors.New("the archive has no step of which it holds every stage's state, whole and undamaged: " +
			cmp.Or(model.Damage, "keep it running beside the run, until `swarmweave status` names a step to export"))
	}
	return model, nil
}

// newestModel reads files, the newest first, until it has every stage's of one step. It also lists the damaged ones.
func newestModel(files []*checkpointstore.File, stages int) (_ Model, damaged []*pb.Snapshot) {
	var model Model
	for _, file := range files {
		s, contents := file.Snapshot, file.Inspect()
		if model.Stages == nil || s.Step != model.Step {
			model = Model{Step: s.Step, Stages: make([]*checkpointstore.File, stages)}
		}
		if contents.Fingerprint.Digest() == vector.Digest(s.Digest) && int(s.Stage) < stages {
			model.Stages[s.Stage] = file
		} else if contents.Sealed {
			damaged = append(damaged, s)
		}
		if !slices.Contains(model.Stages, nil) {
			return model, damaged
		}
	}
	return Model{}, damaged
}

// Close lets go of the model's files.
func (m Model) Close() {
	for _, file := range m.Stages {
		file.Close()
	}
}
