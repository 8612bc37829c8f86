package rig

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/ledger"
)

func (r *Rig) oldFolder(host int) string { return r.folder(host) + ".old" }

// copyDisks stops each process while its folder is copied, so that the copy is one that a crash could have left.
func (r *Rig) copyDisks() error {
	for _, p := range r.processes() {
		p.signal(pauseSignal)
		err := copyFolder(r.folder(p.host), r.oldFolder(p.host))
		p.signal(resumeSignal)
		if err != nil {
			return fmt.Errorf("copy the disk of %s: %w", r.Cast[p.host].Name, err)
		}
	}
	return nil
}

// swapDisk gives a dead host the disk that it will start on. One that joined late has an empty disk for its old one.
func (r *Rig) swapDisk(host int, disk scenario.Disk) error {
	if disk == scenario.DiskKeep {
		return nil
	}
	err := os.RemoveAll(r.folder(host))
	if disk == scenario.DiskOld {
		err = errors.Join(err, copyFolder(r.oldFolder(host), r.folder(host)), r.passForAnImage(host))
	}
	if err != nil {
		return fmt.Errorf("give %s an %s disk: %w", r.Cast[host].Name, disk, err)
	}
	return nil
}

// passForAnImage makes the first old disk of a run's coordinators, and every second one after it, an image of a whole
// disk, which cannot tell that it was put back. The others stay copies of the files, which can.
func (r *Rig) passForAnImage(host int) error {
	if host >= len(r.Scenario.CoordinatorSites) || r.oldLedgers.Add(1)%2 == 0 {
		return nil
	}
	return os.RemoveAll(filepath.Join(r.folder(host), ledger.BirthmarkFile))
}

// discardDisk frees the folder of a peer that will never start again. Under heavy churn those would fill the machine.
func (r *Rig) discardDisk(p *process) {
	<-p.exited
	os.RemoveAll(r.folder(p.host))
}

// copyFolder keeps permissions and skips sockets, which os.CopyFS does not. What is missing is not copied.
func copyFolder(from, to string) error {
	return filepath.Walk(from, func(path string, info fs.FileInfo, err error) error {
		target := to + strings.TrimPrefix(path, from)
		switch {
		case err != nil:
		case info.IsDir():
			err = os.Mkdir(target, info.Mode().Perm())
		case info.Mode().IsRegular():
			err = copyFile(path, target, info.Mode().Perm())
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func copyFile(from, to string, mode fs.FileMode) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return errors.Join(err, target.Close())
}
