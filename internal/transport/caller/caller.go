// Package caller lets a trainer name files although it sees other processes and paths than its peer, as in a container.
package caller

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/commonweal/swarmweave/trainer"
)

// A Caller is the trainer's end of one request. Read the request from it, and Adopt that.
type Caller struct {
	Conn net.Conn
	// Folder is that of the socket. Without one, replies name files as they are.
	Folder string

	file   *os.File // whose descriptor came with the request
	named  string   // what the request calls that
	seenAs string   // the trainer's path of the folder
}

// Adopt has a request name the file that came with it as this process can.
func (c *Caller) Adopt(r *trainer.Request) {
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
	if reply.Result = c.asSeen(reply.Result); reply.State != nil {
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
	if c.Conn.Close(); c.file != nil {
		c.file.Close()
	}
}
