package gatehouse

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/volunteer"
	"github.com/commonweal/swarmweave/trainer"
)

// loans are the files that the trainer may read. Each lasts as long as the peer's own.
type loans struct {
	dir string

	mu        sync.Mutex
	originals map[string]string // by loan
}

func (l *loans) open(dir string) error {
	l.dir, l.originals = dir, map[string]string{}
	return errors.Join(os.RemoveAll(dir), os.MkdirAll(dir, 0o700))
}

// lendAll returns the reply with loans in place of the peer's files.
func (l *loans) lendAll(reply trainer.Reply, request trainer.Request) trainer.Reply {
	paths := []*string{&reply.Result}
	if reply.State != nil {
		paths = append(paths, &reply.State.Path)
	}
	for _, path := range paths {
		if *path == "" || *path == request.Output {
			continue
		}
		var err error
		if *path, err = l.lend(*path); err != nil {
			return trainer.Reply{Error: &trainer.Error{Code: trainer.CodeUnavailable, Message: fmt.Sprintf("cannot lend a file to the sandbox (%v): ask again", err)}}
		}
	}
	return reply
}

// lend links a file where it can. What the peer has in memory stays in memory, as no disk may damage it unseen.
func (l *loans) lend(original string) (loan string, err error) {
	if strings.HasPrefix(original, "/proc/") {
		loan = filepath.Join("/dev/shm", "swarmweave-"+rand.Text())
		err = copyFile(original, loan)
	} else if loan = filepath.Join(l.dir, rand.Text()); os.Link(original, loan) != nil { // not every disk has links
		err = copyFile(original, loan)
	}
	if err != nil {
		os.Remove(loan)
		return "", err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.originals[loan] = original
	return loan, nil
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	copied, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o400)
	if err != nil {
		return err
	}
	_, err = io.Copy(copied, source)
	return errors.Join(err, copied.Close())
}

// follow ends each loan whose original has gone, so that it takes no room.
func (l *loans) follow(ctx context.Context) {
	for ; ctx.Err() == nil; volunteer.Sleep(ctx, 250*time.Millisecond) {
		l.end(func(original string) bool {
			_, err := os.Stat(original)
			return err != nil
		})
	}
}

func (l *loans) close() { l.end(func(string) bool { return true }) }

func (l *loans) end(isOver func(original string) bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.originals, func(loan, original string) bool { return isOver(original) && os.RemoveAll(loan) == nil })
}
