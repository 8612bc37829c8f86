package history

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cespare/xxhash/v2"
)

// A State stands for a stage's weights: a hash of all the averages that the stage has committed, in order.
// As a file it is that number, and then as many bytes as the scenario asks for, all of which follow from it.
type State uint64

// Damaged is the State of a file that no trainer wrote.
const Damaged State = 1

const stateHeadBytes = 8

// FirstState is the one before step 1.
func FirstState(scenarioSeed uint64, stage int) State {
	return State(xxhash.Sum64(fmt.Appendf(nil, "state %d %d", scenarioSeed, stage)))
}

// After applies the average that has the given ResultHash.
func (s State) After(resultHash string) State {
	return State(xxhash.Sum64(fmt.Appendf(nil, "%d %s", s, resultHash)))
}

// WriteFile saves the state as a trainer does. Hundreds may do so at once, so none is ever whole in memory.
func (s State) WriteFile(path string, stateMB float64) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(s.write(file, stateMB), file.Close())
}

func (s State) write(to io.Writer, stateMB float64) (err error) {
	block := blocks.Get().(*[BlockBytes]byte)
	defer blocks.Put(block)
	size := max(stateHeadBytes, int(stateMB*1e6))
	for offset := 0; offset < size && err == nil; offset += BlockBytes {
		part := block[:min(BlockBytes, size-offset)]
		if FillInput(part, uint64(s), uint64(offset)); offset == 0 {
			binary.LittleEndian.PutUint64(part, uint64(s))
		}
		_, err = to.Write(part)
	}
	return err
}

// ReadState loads a saved state, and checks every byte by a hash. It shows them to any further writers.
func ReadState(path string, stateMB float64, also ...io.Writer) (State, error) {
	file, err := os.Open(path)
	if err != nil {
		return Damaged, err
	}
	defer file.Close()
	var head [stateHeadBytes]byte
	_, _ = file.ReadAt(head[:], 0) // the hashes of a shorter file differ
	s, found, want := State(binary.LittleEndian.Uint64(head[:])), xxhash.New(), xxhash.New()
	if _, err := io.Copy(io.MultiWriter(append(also, found)...), file); err != nil || s.write(want, stateMB) != nil || found.Sum64() != want.Sum64() {
		return Damaged, err
	}
	return s, nil
}
