// Package gatehouse stands between a confined trainer and its peer, which would read or write any file that a request names.
//
// The trainer has a folder of its own in place of the peer's. Requests pass with descriptors in place of paths,
// and each file that a reply names is lent by itself.
package gatehouse

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"

	"github.com/commonweal/swarmweave/internal/transport/caller"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

// A Gatehouse serves one trainer.
type Gatehouse struct {
	// Socket is the one that the trainer dials.
	Socket string
	peer   string // its socket
	// writable are the folders from which the trainer may name a file without sending its descriptor.
	writable []string
	loans    loans
	close    func()
}

// Open has the trainer's folder lead to the socket in the peer's. The trainer must be able to read lent, and not to write it.
func Open(peerDir, trainerDir, lent string, writable []string) (*Gatehouse, error) {
	// The trainer could put a link in the place of a socket in its own folder.
	private, err := os.MkdirTemp("", "swarmweave-")
	if err != nil {
		return nil, err
	}
	g := &Gatehouse{Socket: filepath.Join(private, trainer.SocketName), peer: filepath.Join(peerDir, trainer.SocketName), writable: writable}
	listener, err := local.Listen(g.Socket)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(private))
	}
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	g.close = func() {
		listener.Close()
		stop()
		running.Wait()
		g.loans.close()
		_ = os.RemoveAll(private)
	}
	if err := errors.Join(g.loans.open(lent), pointTo(g.Socket, trainerDir)); err != nil {
		g.close()
		return nil, err
	}
	running.Go(func() { g.loans.follow(ctx) })
	running.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			running.Go(func() { g.answer(ctx, conn) })
		}
	})
	return g, nil
}

// Close follows the trainer's end.
func (g *Gatehouse) Close() { g.close() }

// pointTo leaves the file that stands for a socket.
func pointTo(socket, dir string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	return errors.Join(root.RemoveAll(trainer.SocketName), root.WriteFile(trainer.SocketName, []byte(socket), 0o600))
}

func (g *Gatehouse) answer(ctx context.Context, conn net.Conn) {
	from := &caller.Caller{Conn: conn}
	defer from.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	request, err := from.Accept()
	if request.Input != "" && request.Output != request.Input {
		request.Output = "" // a request takes one descriptor, and the peer can do without an output
	}
	var file *os.File
	if err == nil {
		file, err = fileOf(request, from.File(), g.writable)
	}
	if err != nil {
		from.Tell(trainer.Reply{Error: &trainer.Error{Code: trainer.CodeBadRequest, Message: err.Error()}})
		return
	}
	if file != nil && file != from.File() {
		defer file.Close()
	}
	peer, err := local.Dial(ctx, g.peer)
	if err != nil {
		return // as a peer that has stopped does
	}
	defer peer.Close()
	if caller.Ask(peer, request, file) != nil {
		return
	}
	go func() {
		defer peer.Close() // which gives the request up
		if _, err := io.Copy(peer, from.Rest()); err == nil && peer.(*net.UnixConn).CloseWrite() == nil {
			caller.AwaitHangUp(conn)
		}
	}()
	g.passReplies(from, bufio.NewReader(peer), request)
}

// passReplies passes each line on with the bytes that follow it.
func (g *Gatehouse) passReplies(to *caller.Caller, peer *bufio.Reader, request trainer.Request) {
	for {
		line, err := peer.ReadBytes('\n')
		var reply trainer.Reply
		if err != nil || json.Unmarshal(line, &reply) != nil {
			return
		}
		if reply.Event == "" {
			to.Tell(g.loans.lendAll(reply, request))
			return
		}
		if _, err = to.Conn.Write(line); err == nil && reply.Task != nil {
			_, err = io.CopyN(to.Conn, peer, int64(reply.Task.Bytes))
		}
		if err != nil {
			return
		}
	}
}
