package checkpointstore

import (
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/vector"
)

// A save has no snapshot's name until its last byte has fixed its digest.
const (
	saving       = "swarmweave-save"
	savingPrefix = "." + saving + "."
)

// Sweep removes what a kill has left of saves. None may be under way.
func (v Store) Sweep() { atomicfile.Sweep(filepath.Join(v.Dir, saving)) }

// Save reads a trainer's state once, and returns when its copy would survive a loss of power.
// It calls confirm after the last byte, and keeps nothing if that fails.
func (v Store) Save(input io.Reader, sizeBytes int64, at *pb.Mark, sketch *pb.Sketch, confirm func() error) (*File, Contents, error) {
	defer quick.Hurry()()
	var digest vector.Digest
	f, err := v.create(&pb.Snapshot{Stage: at.Stage, Step: at.Step, History: at.History, SizeBytes: uint64(sizeBytes), Digest: digest[:]}, savingPrefix)
	if err != nil {
		return nil, Contents{}, err
	}
	var contents Contents
	if digest, err = f.receive(input); err == nil {
		err = confirm()
	}
	if err == nil {
		err = f.takeOwnName(sketch)
	}
	if err == nil {
		contents, err = f.sealAndInspect()
	}
	if err != nil {
		f.Remove()
		return nil, Contents{}, err
	}
	return f, contents, nil
}

// receive hashes each batch of the input while it is written.
func (f *File) receive(input io.Reader) (vector.Digest, error) {
	const batchChunks = 256
	fingerprint, chunks := vector.NewFingerprint(f.Layout), f.Layout.Chunks()
	buffer := make([]byte, f.Layout.Offset(batchChunks))
	for first := 0; first < chunks; first += batchChunks {
		start := f.Layout.Offset(first)
		n, err := io.ReadFull(input, buffer[:min(int64(len(buffer)), f.size()-start)])
		if err != nil {
			return vector.Digest{}, err
		}
		clear(buffer[n:])
		var writing errgroup.Group
		writing.Go(func() error {
			_, err := f.Write(buffer[:n])
			return err
		})
		for chunk := first; chunk < min(chunks, first+batchChunks); chunk++ {
			fingerprint.Add(chunk, buffer[f.Layout.Offset(chunk)-start:][:f.Layout.Size(chunk)])
		}
		if err := writing.Wait(); err != nil {
			return vector.Digest{}, err
		}
	}
	return fingerprint.Digest(), nil
}

func (f *File) takeOwnName(sketch *pb.Sketch) error {
	path := filepath.Join(f.store.Dir, nameOf(f.Snapshot, Own)+strings.TrimPrefix(filepath.Base(f.path), savingPrefix))
	if err := os.Rename(f.path, path); err != nil {
		return err
	}
	f.path, f.Origin, f.Sketch = path, Own, sketch
	return f.writeSketch()
}
