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

// SetStages records how many the run has.
func (s Store) SetStages(stages int) error {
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
}

// Model returns the newest whose snapshots all have their digests.
func (s Store) Model() (Model, error) {
	stages, err := s.Stages()
	if err != nil {
		return Model{}, err
	}
	files := s.Snapshots().Files()
	slices.SortFunc(files, func(a, b *checkpointstore.File) int { return cmp.Compare(b.Snapshot.Step, a.Snapshot.Step) })
	var model Model
	for _, file := range files {
		if model.Stages == nil && file.Snapshot.Stage == 0 {
			model = Model{file.Snapshot.Step, soundSet(files, file.Snapshot.Step, stages)}
		}
	}
	for _, file := range files {
		if !slices.Contains(model.Stages, file) {
			file.Close()
		}
	}
	if model.Stages == nil {
		return Model{}, errors.New("the archive has no step of which it holds every stage's state, whole and undamaged: " +
			"keep it running beside the run, until `swarmweave status` names a step to export")
	}
	return model, nil
}

// soundSet returns each stage's sound snapshot of a step, or nil if one has none.
func soundSet(files []*checkpointstore.File, step uint64, stages int) (set []*checkpointstore.File) {
	for stage := range uint32(stages) {
		i := slices.IndexFunc(files, func(f *checkpointstore.File) bool {
			return f.Snapshot.Stage == stage && f.Snapshot.Step == step && f.Inspect().Fingerprint.Digest() == vector.Digest(f.Snapshot.Digest)
		})
		if i < 0 {
			return nil
		}
		set = append(set, files[i])
	}
	return set
}

// Close lets go of the model's files.
func (m Model) Close() {
	for _, file := range m.Stages {
		file.Close()
	}
}
