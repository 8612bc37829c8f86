package ledger

import (
	"archive/zip"
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A backup is a zip archive of these two files, and of the first weights if the folder has them. The token makes it a secret.
const (
	tokenFile    = "token"
	databaseFile = "ledger.db"
)

// Backup saves the run to a new file at path. If the coordinator in dir is running, current is true, and the backup
// holds everything confirmed so far. If it is stopped, the backup holds what its disk does.
//
// It takes whoever answers at the folder's address for its coordinator, so it serves one that has not locked the folder.
func Backup(ctx context.Context, dir, path string) (current bool, err error) {
	return backup(ctx, dir, path, func(*folder) bool { return true }, func() {})
}

// BackupTelling is Backup, but asks nobody unless the folder is locked: another may have its address by now. It calls
// taken once a running coordinator has fixed what the backup holds, which is before the slow part.
func BackupTelling(ctx context.Context, dir, path string, taken func()) (current bool, err error) {
	return backup(ctx, dir, path, (*folder).isLocked, taken)
}

func backup(ctx context.Context, dir, path string, mayRun func(*folder) bool, taken func()) (current bool, err error) {
	f, err := readFolder(dir)
	if err != nil {
		return false, err
	}
	if _, err := os.Stat(path); err == nil {
		return false, fmt.Errorf("%s exists: choose another name for the backup", path)
	}
	if !mayRun(f) {
		return false, f.backupStopped(ctx, path)
	}
	caller, err := newCaller(f)
	if err != nil {
		return false, err
	}
	defer caller.client.CloseIdleConnections()
	response, err := caller.call(ctx, f.address, backupPath)
	if dial := new(net.OpError); errors.As(err, &dial) && dial.Op == "dial" || err != nil && !mayRun(f) { // It may have just died.
		return false, f.backupStopped(ctx, path)
	}
	if err != nil {
		return false, fmt.Errorf("the coordinator gave no current copy (%w): "+
			"start the other coordinators, or stop this one to back up what its disk holds", err)
	}
	defer response.Body.Close()
	written, copied := make(chan error, 1), bufio.NewReader(response.Body)
	go func() { written <- f.writeBackup(path, copied) }() // the coordinator waits only seconds for a reader
	taken()
	return true, <-written
}

// backupStopped replays a copy of the log to its very end: the last entries may have been confirmed elsewhere.
func (f *folder) backupStopped(ctx context.Context, path string) error {
	scratch, err := os.MkdirTemp(filepath.Dir(path), ".backup")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err = os.CopyFS(scratch, os.DirFS(f.dataDir())); err == nil {
		_, _, err = verifyStopped(scratch)
	}
	if err == nil {
		err = amendLog(scratch, func(state *raftpb.HardState, end position) { state.Commit = &end.Index })
	}
	if err != nil {
		return fmt.Errorf("cannot read the ledger in %s (%w): back up another coordinator's folder", f.dir, err)
	}
	// Without a certificate, this member can reach no other.
	server, err := etcdserver.NewServer(memberConfig(scratch, f.address, slog.Default()))
	if err != nil {
		return err
	}
	log, err := readLog(scratch)
	server.Start()
	defer server.HardStop()
	for err == nil && max(server.AppliedIndex(), log.Snapshot.GetIndex()) < log.End.Index { // etcd counts no snapshot as applied.
		if err = pause(ctx, tick); stopping(server) {
			err = fmt.Errorf("the coordinator in %s had left the run: back up another's folder", f.dir)
		}
	}
	if err != nil {
		return err
	}
	snapshot := server.Backend().Snapshot()
	defer snapshot.Close()
	return f.writeBackup(path, snapshot)
}

func (f *folder) writeBackup(path string, database io.WriterTo) error {
	reader, writer := io.Pipe()
	written := make(chan struct{})
	go func() {
		defer close(written)
		writer.CloseWithError(writeArchive(writer, f.token(), database, f.dir))
	}()
	err := atomicfile.Write(path, reader)
	_ = reader.Close()
	<-written
	if err != nil {
		return fmt.Errorf("the backup was not written (%w): check the free space, and try again", err)
	}
	return nil
}

func writeArchive(w io.Writer, token identity.Token, database io.WriterTo, dir string) error {
	archive := zip.NewWriter(w)
	file, err := archive.Create(tokenFile)
	if err == nil {
		_, err = io.WriteString(file, token.Encode())
	}
	if err == nil {
		file, err = archive.Create(databaseFile)
	}
	if err != nil {
		return err
	}
	if _, err = database.WriteTo(file); err == nil {
		err = addFirstWeights(archive, dir)
	}
	return errors.Join(err, archive.Close())
}

// addFirstWeights does nothing if the folder has none.
func addFirstWeights(archive *zip.Writer, dir string) error {
	weights, err := os.Open(filepath.Join(dir, firstweights.FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer weights.Close()
	file, err := archive.CreateHeader(&zip.FileHeader{Name: firstweights.FileName, Method: zip.Store})
	if err == nil {
		_, err = io.Copy(file, weights)
	}
	return err
}

// Needs are what a run that is restored from a backup must find elsewhere.
type Needs struct {
	// State is a stage's, after its last step. FirstWeights are those that the run was made with.
	State, FirstWeights bool
}

// CheckBackup reads all of the backup at path. It unpacks the database beside it, as a restore would.
func CheckBackup(path string) (needs Needs, err error) {
	archive, err := zip.OpenReader(path)
	if err != nil {
		return needs, err
	}
	defer archive.Close()
	if _, err := fs.ReadFile(archive, tokenFile); err != nil {
		return needs, err
	}
	database, err := archive.Open(databaseFile)
	if err != nil {
		return needs, err
	}
	defer database.Close()
	scratch, err := os.MkdirTemp(filepath.Dir(path), ".backup")
	if err != nil {
		return needs, err
	}
	defer os.RemoveAll(scratch)
	var settings *pb.Settings
	f := &folder{dir: scratch, address: "127.0.0.1:7300", authority: identity.NewAuthority()} // nothing listens there
	err = f.found(database, func(d records.Database) (generation uint64, err error) {
		if settings, err = records.ReadSettings(d.Get); err == nil {
			needs.State, err = records.HasState(d, settings.Stages)
		}
		return firstGeneration, err
	})
	if err != nil || settings.Weights == nil {
		return needs, err
	}
	err = checkFirstWeights(archive, settings.Weights, scratch)
	if needs.FirstWeights = errors.Is(err, fs.ErrNotExist); needs.FirstWeights || err == nil {
		return needs, nil
	}
	return needs, fmt.Errorf("%w: put a sound copy of the first weights into the coordinator's folder", err)
}

// checkFirstWeights unpacks them only if they are not byte for byte as `init` wrote them.
func checkFirstWeights(archive fs.FS, wanted *pb.WeightsFile, scratch string) error {
	file, err := archive.Open(firstweights.FileName)
	if err != nil {
		return err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil || bytes.Equal(hash.Sum(nil), wanted.Sha256) {
		return err
	}
	if err := restoreFirstWeights(archive, scratch); err != nil {
		return err
	}
	weights, err := firstweights.Load(scratch, wanted, io.Discard)
	if err == nil {
		weights.Close()
	}
	return err
}

// restoreFirstWeights leaves alone any that the folder has.
func restoreFirstWeights(archive fs.FS, dir string) error {
	path := filepath.Join(dir, firstweights.FileName)
	weights, err := archive.Open(firstweights.FileName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer weights.Close()
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return atomicfile.Write(path, weights)
}
