// Package caller lets a trainer name files although it sees other processes and paths than its peer, as in a container.
package caller

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/checkpoint/recipe"
	"github.com/commonweal/swarmweave/internal/transport/shared"
	"github.com/commonweal/swarmweave/trainer"
)

// A Caller is the trainer's end of one request.
type Caller struct {
	Conn net.Conn
	// Folder is that of the socket. Without one, replies name files as they are.
	Folder string

	file   *os.File // whose descriptor came with the request
	named  string   // what the request calls that
	seenAs string   // the trainer's path of the folder
	ahead  []byte   // what was read beyond the request
}

// LargestRequestBytes is enough for the largest recipe.
const LargestRequestBytes = 24 << 20

// Accept reads the request. It names any file that came with it as this process can.
func (c *Caller) Accept() (request trainer.Request, err error) {
	lines := bufio.NewReader(io.LimitReader(c, LargestRequestBytes))
	line, err := lines.ReadBytes('\n')
	c.ahead, _ = lines.Peek(lines.Buffered()) // so many are there
	if err != nil {
		return request, fmt.Errorf("a request is one line of at most %d bytes. If it is a recipe, %s", LargestRequestBytes, recipe.FewerTensors)
	}
	if err := json.Unmarshal(line, &request); err != nil {
		return request, fmt.Errorf("the request is not valid JSON (%w)", err)
	}
	c.adopt(&request)
	return request, c.checkReader(request)
}

// Rest reads what follows the request.
func (c *Caller) Rest() io.Reader { return io.MultiReader(bytes.NewReader(c.ahead), c.Conn) }

// checkReader refuses a trainer that could be given files only on a disk, and would not notice if that damaged them.
func (c *Caller) checkReader(r trainer.Request) error {
	const cure = `compare what you read with the reply's sums, and send "checks": true (in Go, call Holds and set Checks)`
	switch {
	case r.Checks || !slices.Contains([]string{trainer.OpAverage, trainer.OpResult, trainer.OpCatchUp}, r.Op):
		return nil
	case !seesOurFiles(c.Conn):
		return errors.New("only a trainer on Linux, in its peer's container, can be given results in memory, and a disk may damage them: " + cure)
	case isOnDisk(r.Output):
		return errors.New("the output is on a disk, which may damage the result: put it in memory, such as /dev/shm, or else " + cure)
	}
	return nil
}

// File is the one that came with the request, or nil.
func (c *Caller) File() *os.File { return c.file }

func (c *Caller) adopt(r *trainer.Request) {
	if filepath.IsAbs(r.Folder) && c.Folder != "" {
		c.seenAs = r.Folder
	}
	r.Folder, c.named = "", cmp.Or(r.Input, r.Output)
	for _, path := range []*string{&r.Input, &r.Output} {
		if c.file != nil && *path != "" && *path == c.named {
			*path = pathOf(c.file)
		}
	}
}

// pathOf names an open file for as long as it stays so, on Linux.
func pathOf(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

// Tell sends a reply, in the trainer's own paths. A trainer that has gone cannot be told so.
func (c *Caller) Tell(reply trainer.Reply) {
	reply.Result = c.asSeen(reply.Result)
	if reply.State != nil {
		reply.State = new(*reply.State)
		reply.State.Path = c.asSeen(reply.State.Path)
	}
	_ = json.NewEncoder(c.Conn).Encode(reply)
}

func (c *Caller) asSeen(path string) string {
	if path == "" {
		return ""
	}
	if c.file != nil && path == pathOf(c.file) {
		return c.named
	}
	folder, _ := filepath.Abs(c.Folder) // without one, the next line fails
	if within, err := filepath.Rel(folder, path); err == nil && c.seenAs != "" && filepath.IsLocal(within) {
		return filepath.Join(c.seenAs, within)
	}
	return path
}

// Close hangs up, and lets go of the trainer's file.
func (c *Caller) Close() {
	c.Conn.Close()
	if c.file != nil {
		c.file.Close()
	}
}

// Check fails once the trainer has hung up, after which its input may hold anything. So what was read from there
// counts only if this passes afterwards. It asks the system, as a call's context may hear of it too late.
func Check(conn net.Conn) error {
	_, err := conn.Write(nil)
	return err
}

// AwaitHangUp follows the end of a trainer's input. It may have closed only its sending half, and then nothing
// announces that it closes the other.
func AwaitHangUp(conn net.Conn) {
	_, hasHalves := conn.(*net.UnixConn)
	for hasHalves && runtime.GOOS != "windows" && Check(conn) == nil { // there, an empty write is not known to tell
		time.Sleep(50 * time.Millisecond)
	}
}

// OpenInput also returns the file's size.
func OpenInput(path string) (*os.File, int64, error) {
	if !filepath.IsAbs(path) {
		return nil, 0, errors.New("the peer has another working folder than its trainer")
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, 0, err
	}
	if !info.Mode().IsRegular() {
		return nil, 0, errors.New("it is not a regular file")
	}
	file, err := os.Open(path)
	return file, info.Size(), err
}

// Ask is the other end of Accept. The file may be nil.
func Ask(conn net.Conn, request trainer.Request, file *os.File) error {
	if file != nil {
		if err := shared.Attach(conn.(*net.UnixConn), file); err != nil {
			return err
		}
	}
	return json.NewEncoder(conn).Encode(request)
}
