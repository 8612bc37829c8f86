// Package agreement says whether two computations of one state differ by no more than rounding.
//
// Every allowance comes from the caller's own file, so the other's author has no say in how it is judged.
package agreement

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/commonweal/swarmweave/internal/storage/safetensors"
)

// NotesKey is the metadata under which a trainer describes its tensors for a comparison. It is no part of the state.
const NotesKey = "swarmweave.agreement"

// ErrUnlike is what Compare wraps if the states differ.
var ErrUnlike = errors.New("the states differ")

// notes are what a trainer knows of its tensors.
type notes struct {
	// Frozen tensors must be equal.
	Frozen map[string]bool `json:"frozen"`
	// Statistics do not follow from the results, and need only be finite.
	Statistics map[string]bool `json:"statistics"`
	// Coarse tensors are updated in 16 bits, whatever they are stored in. What earlier steps rounded outlasts a falling rate.
	Coarse map[string]bool `json:"coarse"`
	// Moves has the root mean square of what the last step changed in a tensor.
	Moves map[string]float64 `json:"moves"`
}

// Compare is nil if theirs may stand for own. Any error but ErrUnlike is a failed read, and says nothing of the states.
func Compare(own, theirs *io.SectionReader) error { return watch(own, theirs, true) }

// CompareTensors is Compare for a step whose state an older release may have saved, with other metadata.
func CompareTensors(own, theirs *io.SectionReader) error { return watch(own, theirs, false) }

func watch(own, theirs *io.SectionReader, withSettings bool) error {
	ownSource, theirSource := &watched{source: own}, &watched{source: theirs}
	err := compare(io.NewSectionReader(ownSource, 0, own.Size()), io.NewSectionReader(theirSource, 0, theirs.Size()), withSettings)
	if failure := errors.Join(ownSource.failure, theirSource.failure); failure != nil {
		return fmt.Errorf("cannot read a state to compare it: %w", failure)
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrUnlike, err)
	}
	return nil
}

// watched remembers a failed read, which a parser would report as a bad file.
type watched struct {
	source  io.ReaderAt
	failure error
}

func (w *watched) ReadAt(b []byte, offset int64) (int, error) {
	n, err := w.source.ReadAt(b, offset)
	if n < len(b) {
		w.failure = err
	}
	return n, err
}

func compare(own, theirs *io.SectionReader, withSettings bool) error {
	ours, err := safetensors.Read(own, own.Size())
	if err != nil {
		if compareBytes(own, theirs) != nil {
			return errors.New("their bytes are not the same, and only safetensors files can be compared within rounding")
		}
		return nil
	}
	other, err := safetensors.ReadUntrusted(theirs, theirs.Size(), len(ours.Tensors))
	if err != nil {
		return fmt.Errorf("one is no safetensors file: %w", err)
	}
	if !slices.EqualFunc(ours.Tensors, other.Tensors, haveOneForm) {
		return errors.New("their tensors have other names, types or shapes")
	}
	var known notes
	if text, given := ours.Metadata[NotesKey]; given {
		if err := json.Unmarshal([]byte(text), &known); err != nil {
			return fmt.Errorf("the trainer's %s cannot be read: %w", NotesKey, err)
		}
	}
	for i, tensor := range ours.Tensors {
		if err := known.compareTensors(tensor, other.Tensors[i]); err != nil {
			return fmt.Errorf("%.200q %w", tensor.Name, err)
		}
	}
	if !withSettings {
		return nil
	}
	return compareSettings(ours.Metadata, other.Metadata)
}

func haveOneForm(a, b safetensors.Tensor) bool {
	return a.Name == b.Name && a.Type == b.Type && a.Data.Size() == b.Data.Size() && slices.Equal(a.Shape, b.Shape)
}
