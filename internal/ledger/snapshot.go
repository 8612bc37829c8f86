package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"os"

	"go.etcd.io/etcd/server/v3/storage/datadir"
)

// serveSnapshot verifies the database that etcd's leader sends to a member that has fallen far behind, before etcd sees
// it. The body is the length of a raft message, that message, and the database.
func (rep *replica) serveSnapshot(w http.ResponseWriter, request *http.Request) {
	var message bytes.Buffer
	var length int64
	database, err := os.CreateTemp(datadir.ToSnapDir(rep.folder.dataDir()), "tmp") // etcd clears these away as it starts.
	if err == nil {
		defer os.Remove(database.Name())
		defer database.Close()
		err = binary.Read(io.TeeReader(request.Body, &message), binary.BigEndian, &length)
	}
	if err == nil {
		_, err = io.CopyN(&message, request.Body, length)
	}
	if err == nil {
		length, err = io.Copy(database, request.Body)
	}
	if err == nil {
		err = rep.checkSnapshot(request.Context(), database.Name())
	}
	if err != nil {
		rep.log.Warn("refused the leader's copy of the ledger; it will be sent again", "error", err)
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	request.Body = io.NopCloser(io.MultiReader(&message, io.NewSectionReader(database, 0, length)))
	rep.serveRaft(w, request)
}

// checkSnapshot does not insist on a majority's word, because without this member there may be none. It heeds dissent.
func (rep *replica) checkSnapshot(ctx context.Context, path string) error {
	c, err := verifyFile(path)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stallLimit)
	defer cancel()
	if server := rep.member(); server != nil {
		if err := rep.poll(ctx, server, c.manifest, false, ""); errors.Is(err, errContradicted) {
			return err
		}
	}
	return c.noteReach(rep.folder.dataDir())
}
