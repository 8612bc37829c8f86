package checkpointstore

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// An Origin is how a file came to this disk. Its name says so. Whether it is the model is for the ledger alone to say.
type Origin int

// The origins.
const (
	// Fetched files came from other peers, whole or in part.
	Fetched Origin = iota
	// Own files were saved by this peer's trainer.
	Own
	// Inherited files are whole ones from before the ledger named checkpoints. Their release had borne them out.
	Inherited
	// Unconfirmed files are as old, but nothing had borne them out, or something spoke against them.
	Unconfirmed
)

const (
	fetchedInName = "fetched-"
	ownInName     = "own-"
	// Sketches lie in a folder beside the store's, under their files' names.
	sketchesSuffix = "-sketches"
)

// AsSave is how a peer reports a file that is not Fetched.
func (f *File) AsSave() *pb.Save { return &pb.Save{Snapshot: f.Snapshot, Sketch: f.Sketch} }

func (f *File) sketchPath() string {
	return filepath.Join(cmp.Or(f.store.Home, f.store.Dir)+sketchesSuffix, filepath.Base(f.Name()))
}

func (f *File) writeSketch() error {
	if f.Sketch == nil || f.Origin != Own {
		return nil
	}
	encoded, err := proto.Marshal(f.Sketch)
	if err = errors.Join(err, os.MkdirAll(filepath.Dir(f.sketchPath()), 0o700)); err != nil {
		return err
	}
	return atomicfile.Write(f.sketchPath(), bytes.NewReader(encoded))
}

// readOrigin fills in a file's Origin and Sketch.
func (f *File) readOrigin() {
	switch name := filepath.Base(f.Name()); {
	case strings.Contains(name, ownInName):
		f.Origin = Own
	case strings.Contains(name, fetchedInName) || f.IsUnsealed():
		return
	case f.wasBorneOut():
		f.Origin = Inherited
	default:
		f.Origin = Unconfirmed
	}
	for _, ending := range []string{"", ".vouched"} {
		sketch := &pb.Sketch{}
		if encoded, err := os.ReadFile(f.sketchPath() + ending); err == nil && proto.Unmarshal(encoded, sketch) == nil && len(sketch.Parts) > 0 {
			f.Sketch = sketch
		}
	}
}

// remove deletes the file. Its records go last, as an older release's may be all that speaks against it.
func (f *File) remove() {
	f.Close()
	if os.Remove(f.Name()) != nil || f.Origin == Fetched {
		return
	}
	if f.Origin != Own && atomicfile.SyncDir(filepath.Dir(f.Name())) == nil {
		for _, ending := range olderEndings {
			os.Remove(f.sketchPath() + ending)
		}
	}
	os.Remove(f.sketchPath())
}
