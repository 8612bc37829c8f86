package gatehouse

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"github.com/commonweal/swarmweave/trainer"
)

// fileOf returns the file that a request names, if the trainer could itself do with it what it asks. It is nil if there is none.
func fileOf(request trainer.Request, sent *os.File, writable []string) (*os.File, error) {
	path, mode := cmp.Or(request.Input, request.Output), os.O_RDONLY
	if request.Output != "" {
		mode = os.O_RDWR
	}
	switch {
	case path == "":
		return nil, nil
	case sent != nil && !isOpenFor(sent, mode):
		return nil, errors.New("send a descriptor that is open for reading, and for writing too if it is the output")
	case sent != nil:
		return sent, nil
	}
	for _, folder := range writable {
		if within, err := filepath.Rel(folder, path); err == nil && filepath.IsLocal(within) {
			return openWithin(folder, within, mode)
		}
	}
	return nil, errors.New("in the sandbox, name a file in /dev/shm or in one of the trainer's own folders, or send its descriptor")
}

// openWithin follows no link out of the folder, and waits for no pipe.
func openWithin(folder, name string, mode int) (*os.File, error) {
	root, err := os.OpenRoot(folder)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	return root.OpenFile(name, mode|syscall.O_NONBLOCK, 0)
}
