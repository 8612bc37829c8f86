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

// pointTo leaves a link, which any client can dial, or on a disk without links the file that stands for a socket.
func pointTo(socket, dir string) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	if err := root.RemoveAll(trainer.SocketName); err != nil || root.Symlink(socket, trainer.SocketName) == nil {
		return err
	}
	return root.WriteFile(trainer.SocketName, []byte(socket), 0o600)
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
	go passAnswers(peer.(*net.UnixConn), from)
	g.passReplies(from, bufio.NewReader(peer), request)
}

// passAnswers gives the request up once the trainer hangs up, and no sooner: a peer that takes no more has replied,
// and the trainer may read that only when it has sent its answer.
func passAnswers(peer *net.UnixConn, from *caller.Caller) {
	defer peer.Close()
	const batchBytes = 256 << 10 // what a socket holds. The wrappers keep io from using a smaller buffer of its own.
	if _, err := io.CopyBuffer(struct{ io.Writer }{peer}, struct{ io.Reader }{from.Rest()}, make([]byte, batchBytes)); err != nil {
		_, _ = io.Copy(io.Discard, from.Conn)
	}
	_ = peer.CloseWrite() // it fails only if the call is over
	caller.AwaitHangUp(from.Conn)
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
