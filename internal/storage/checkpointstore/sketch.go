package checkpointstore

import (
	"bytes"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// Until a snapshot is vouched for, its sketch is in a file of the same name in a folder beside the store's. So a
// restart does not make a diverged trainer's snapshot look sound.
const sketchesSuffix = "-sketches"

func (f *File) sketchPath() string {
	return filepath.Join(filepath.Dir(f.Name())+sketchesSuffix, filepath.Base(f.Name()))
}

func (f *File) writeSketch() error {
	if f.Snapshot.Sketch == nil {
		return nil
	}
	encoded, err := proto.Marshal(f.Snapshot.Sketch)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(f.sketchPath()), 0o700); err != nil {
		return err
	}
	return atomicfile.Write(f.sketchPath(), bytes.NewReader(encoded))
}

// readSketch returns nil if the snapshot has none, and an empty sketch if it is damaged.
func (f *File) readSketch() *pb.Sketch {
	encoded, err := os.ReadFile(f.sketchPath())
	if err != nil {
		return nil
	}
	sketch := &pb.Sketch{}
	if proto.Unmarshal(encoded, sketch) != nil {
		return &pb.Sketch{}
	}
	return sketch
}

// ForgetSketch records that the snapshot is vouched for. If that fails, it is only in doubt again after a restart.
func (f *File) ForgetSketch() { _ = os.Remove(f.sketchPath()) }
