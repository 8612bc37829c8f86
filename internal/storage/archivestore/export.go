package archivestore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/commonweal/swarmweave/internal/storage/agreement"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/safetensors"
)

// The files of an export.
const (
	ModelFile     = "model.safetensors"
	OptimizerFile = "optimizer.safetensors"
)

// A state's tensors are weights, but for the optimizer's of each weight, and those of the stage's settings.
const (
	optimizerPrefix = "optimizer/"
	settingsPrefix  = "settings/"
)

// Export joins the stages' states, which must be safetensors files, into two new files in a folder, beside their edition's companions.
func (m Model) Export(dir string) error { return m.export(dir, OptimizerFile, ModelFile) }

// ExportWeights leaves the optimizer's state out.
func (m Model) ExportWeights(dir string) error { return m.export(dir, ModelFile) }

// export takes the model's file last, so that an export which has it is whole.
func (m Model) export(dir string, names ...string) error {
	weights, training, err := m.join()
	if err != nil {
		return err
	}
	for _, name := range slices.Backward(names) {
		if _, err := os.Stat(filepath.Join(dir, name)); !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%s has a %s already, or cannot be read: name a new folder", dir, name)
		}
	}
	files := map[string]safetensors.File{ModelFile: weights, OptimizerFile: training}
	metadata := training.Metadata[ofStage(0, "optimizer")]
	edition, named := editionOf(metadata), m.Stages[0].named
	m.store.isOfOwnTrainer = metadata == ""
	companions, err := m.store.companionsOf(edition, named)
	if err != nil {
		return err
	}
	err = cmp.Or(companions.copyTo(dir), m.store.copyCompanions(edition, named, dir))
	for i := 0; err == nil && i < len(names); i++ {
		err = atomicfile.Write(filepath.Join(dir, names[i]), files[names[i]].Encode())
	}
	if err != nil {
		os.Remove(filepath.Join(dir, names[0]))
		return fmt.Errorf("cannot write the export (check the folder and its free space): %w", err)
	}
	return nil
}

// copyMissing replaces no file, and passes over weights and their indices, which a loader might take for the model.
func copyMissing(from, to string) error {
	entries, err := os.ReadDir(from)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err = os.MkdirAll(to, 0o700)
	for _, entry := range entries {
		source, target := filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())
		if _, absent := os.Lstat(target); entry.IsDir() {
			err = cmp.Or(err, copyMissing(source, target))
		} else if absent != nil && !strings.Contains(entry.Name(), ".safetensors") {
			err = cmp.Or(err, copyFile(source, target))
		}
	}
	return err
}

func copyFile(from, to string) error {
	file, err := os.Open(from)
	if err != nil {
		return err
	}
	defer file.Close()
	return atomicfile.Write(to, file)
}

func (m Model) join() (weights, training safetensors.File, err error) {
	step := strconv.FormatUint(m.Step, 10)
	weights.Metadata, training.Metadata = map[string]string{"format": "pt", "step": step}, map[string]string{"format": "pt", "step": step}
	stageOf := map[string]int{}
	for stage, snapshot := range m.Stages {
		state, err := safetensors.Read(snapshot.Checked(*snapshot.contents), int64(snapshot.Snapshot.SizeBytes))
		if err != nil && !snapshot.Inspect().Sound {
			return weights, training, fmt.Errorf("%s has changed since it was checked: check the archive's disk, and export again", snapshot.Name())
		} else if err != nil {
			return weights, training, fmt.Errorf("the state of stage %d is no safetensors file (%w): "+
				"read the files of step %d in %s with the run's own trainer", stage, err, snapshot.Snapshot.Step, filepath.Dir(snapshot.Name()))
		}
		if m.IsApart() {
			own := strconv.FormatUint(snapshot.Snapshot.Step, 10)
			weights.Metadata[ofStage(stage, "after-step")], training.Metadata[ofStage(stage, "after-step")] = own, own
		}
		for key, value := range state.Metadata {
			if key != "format" && key != agreement.NotesKey {
				training.Metadata[ofStage(stage, key)] = value
			}
		}
		for _, tensor := range state.Tensors {
			into := &weights
			if strings.HasPrefix(tensor.Name, optimizerPrefix) {
				into = &training
			} else if strings.HasPrefix(tensor.Name, settingsPrefix) {
				into, tensor.Name = &training, ofStage(stage, tensor.Name)
			}
			if other, taken := stageOf[tensor.Name]; taken {
				return weights, training, fmt.Errorf("stages %d and %d both have a tensor %q, so they make no one model: give each its name "+
					"in the whole model, as swarmweave.torch.Part(model=...) does. The states of step %d are in %s",
					other, stage, tensor.Name, m.Step, filepath.Dir(snapshot.Name()))
			}
			into.Tensors, stageOf[tensor.Name] = append(into.Tensors, tensor), stage
		}
	}
	return weights, training, nil
}

func ofStage(stage int, name string) string { return fmt.Sprintf("stage-%d/%s", stage, name) }
