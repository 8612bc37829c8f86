package launcher

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/volunteer"
	"github.com/commonweal/swarmweave/internal/volunteer/gatehouse"
	"github.com/commonweal/swarmweave/internal/volunteer/sandbox"
)

// The Python package keeps its place in a stream under this name, in what it has for its peer's folder.
const bookmarkFile = "streams.sqlite"

// run has the script train for the peer whose socket is in a folder: the machine's, or that of one of its trainers.
func (l *Launcher) run(ctx context.Context, script volunteer.Script, ready prepared, peerDir string) error {
	if l.Sandbox == nil {
		return script.ForPeer(peerDir).Run(ctx)
	}
	number, formerly := "0", l.Sandbox.Secret
	if index := strings.TrimPrefix(filepath.Base(peerDir), "trainer-"); peerDir != l.Sandbox.Secret && index != number {
		number, formerly = index, peerDir
	}
	own, lent := filepath.Join(l.Dir, "trainer-"+number), filepath.Join(l.Dir, "lent-"+number)
	if err := errors.Join(os.MkdirAll(own, 0o700), bringBookmark(formerly, own)); err != nil {
		return err
	}
	cell, err := l.Sandbox.Open(sandbox.Policy{
		Read:  slices.Concat(ready.Folders, []string{ready.library, lent}),
		Write: []string{ready.dir, filepath.Join(l.Dir, cacheFolder), own},
	})
	if err != nil {
		return err
	}
	defer cell.Close()
	gate, err := gatehouse.Open(peerDir, own, lent, cell.Write)
	if err != nil {
		return err
	}
	defer gate.Close()
	cell.Sockets = []string{gate.Socket}
	return cell.Run(ctx, script.ForPeer(own))
}

// bringBookmark leaves a link behind, so that a trainer without the sandbox goes on from the same place.
func bringBookmark(from, to string) error {
	for _, name := range []string{bookmarkFile + "-journal", bookmarkFile} {
		if info, err := os.Lstat(filepath.Join(from, name)); err == nil && info.Mode().IsRegular() {
			if err := os.Rename(filepath.Join(from, name), filepath.Join(to, name)); err != nil {
				return err
			}
		}
	}
	link, err := filepath.Rel(from, filepath.Join(to, bookmarkFile))
	if err == nil {
		err = os.Symlink(link, filepath.Join(from, bookmarkFile))
	}
	if errors.Is(err, os.ErrExist) || errors.Is(err, os.ErrPermission) { // not every disk has links
		return nil
	}
	return err
}
