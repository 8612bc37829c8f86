// Package archivestore is an archive's folder: every stage's checkpoints, the results since, and the model that they make.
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
)

// These let the folder be exported with no coordinator left to ask. The second is there only if the stages are known to be no pipeline.
const (
	stagesFile      = "stages.txt"
	independentFile = "stages.independent"
	productionFile  = "production"
)

// A Store may be read while its archive runs.
type Store struct {
	Dir  string
	home string // the archive's own folder, if this is one that is set aside
	// Only the PyTorch wrappers name a state's edition, and only they have ever written among the Companions.
	isOfOwnTrainer bool
}

func (s Store) store(name string) checkpointstore.Store {
	return checkpointstore.Store{Dir: filepath.Join(s.Dir, name), Home: filepath.Join(cmp.Or(s.home, s.Dir), name)}
}

func (s Store) aside(name string) Store {
	return Store{Dir: filepath.Join(s.Dir, "set-aside", name), home: s.Dir}
}

// Snapshots has the stages' states.
func (s Store) Snapshots() checkpointstore.Store { return s.store("checkpoints") }

// Results has the committed averages.
func (s Store) Results() checkpointstore.Store { return s.store("steps") }

// Deposits has averages whose steps had yet to commit.
func (s Store) Deposits() checkpointstore.Store { return s.store("deposits") }

// Damaged is laid out as the archive's folder is, and has the files that were found damaged. Only a person removes them.
func (s Store) Damaged() Store { return s.aside("damaged") }

// Lost is laid out so too, and has the files of steps that a restore, a forced start or a rollback has lost. A restore may bring those back.
func (s Store) Lost() Store { return s.aside("lost") }

// ScriptDir has the socket of a stage's script.
func (s Store) ScriptDir(stage uint32) string {
	return filepath.Join(s.Dir, fmt.Sprint("stage-", stage))
}

// SetStages records how many the run has. If that is known already, it works on a full disk too.
func (s Store) SetStages(stages int) error {
	known, err := s.recordedStages()
	if known == stages {
		return nil
	} else if errors.Is(err, strconv.ErrSyntax) {
		return fmt.Errorf("%s is damaged, or is not the archive's: move it away", filepath.Join(s.Dir, stagesFile))
	}
	return atomicfile.Write(filepath.Join(s.Dir, stagesFile), strings.NewReader(strconv.Itoa(stages)))
}

// SetIndependent records that the stages pass no microbatches. Without that, only states of one step make a model.
func (s Store) SetIndependent() error {
	if s.isIndependent() {
		return nil
	}
	return atomicfile.Write(filepath.Join(s.Dir, independentFile), strings.NewReader(""))
}

func (s Store) isIndependent() bool {
	_, err := os.Stat(filepath.Join(s.Dir, independentFile))
	return err == nil
}

// SetProduction records the run's terms, so that `export` knows them without a coordinator.
func (s Store) SetProduction(is bool) error {
	if is {
		return atomicfile.Write(filepath.Join(s.Dir, productionFile), strings.NewReader(""))
	}
	return os.RemoveAll(filepath.Join(s.Dir, productionFile))
}

// IsProduction is controls.IsProduction, as the archive has last heard it. In doubt, it is true.
func (s Store) IsProduction() bool {
	_, err := os.Stat(filepath.Join(s.Dir, productionFile))
	return !errors.Is(err, os.ErrNotExist)
}

// Stages fails if the folder is no archive's. The record has no checksum, so it is not believed against a later stage's file.
func (s Store) Stages() (int, error) {
	stages, err := s.recordedStages()
	if err != nil {
		return 0, err
	}
	for _, folder := range []Store{s, s.TooOld(), s.Damaged(), s.Lost()} {
		for _, file := range slices.Concat(folder.Snapshots().List(), folder.Results().List(), folder.unvouched().List()) {
			stages = max(stages, int(file.Stage)+1)
		}
	}
	return stages, nil
}

func (s Store) recordedStages() (int, error) {
	text, err := os.ReadFile(filepath.Join(s.Dir, stagesFile))
	stages, parseErr := strconv.Atoi(string(text))
	if err = cmp.Or(err, parseErr); err != nil {
		return 0, fmt.Errorf("%s is not the folder of an archive that has reached its run (%w): check --dir", s.Dir, err)
	}
	return stages, nil
}
