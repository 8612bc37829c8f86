package ledger

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	bolt "go.etcd.io/bbolt"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/lease"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/ledger/integrity"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

var bitStride = flag.Int("bit-stride", 997, "TestNoFlippedBitChangesAnythingUnnoticed tries one bit in so many")

func (n *node) dataDir() string      { return filepath.Join(n.config.Dir, "ledger") }
func (n *node) databasePath() string { return datadir.ToBackendFileName(n.dataDir()) }

// replace changes every occurrence of a text in the node's database, in place.
func (n *node) replace(old, with string) {
	n.t.Helper()
	if n.Ledger != nil {
		n.server.Backend().ForceCommit()
		// A commit between the search and the writes could put anything where the text was.
		writes := n.server.Backend().BatchTx()
		writes.LockOutsideApply()
		defer writes.Unlock()
	}
	file := testkit.Must(os.OpenFile(n.databasePath(), os.O_RDWR, 0))
	defer file.Close()
	pieces := bytes.Split(testkit.Must(os.ReadFile(file.Name())), []byte(old))
	if len(pieces) == 1 {
		n.t.Fatalf("the database has no %q", old)
	}
	at := 0
	for _, piece := range pieces[:len(pieces)-1] {
		testkit.Must(file.WriteAt([]byte(with), int64(at+len(piece))))
		at += len(piece) + len(old)
	}
}

// reopen waits for the ledger to stop by itself, and opens it again, as a coordinator does.
func (n *node) reopen() {
	eventually(n.t, "the quarantine", func() bool { return stopping(n.server) })
	n.kill()
	open(n)
}

// stoppedLedger has records of every kind, some from before its manifest and some from after.
func stoppedLedger(t *testing.T) *node {
	n, _, term := lead(newRun(t, 1))
	commit(t, term, 0, 8)
	testkit.Check(t, n.Enrol(t.Context(), n.Authority().SignTicket(time.Time{}, 2), newVolunteer()))
	testkit.Check(t, n.maintain(t.Context(), retention{Retention: records.Retention{ReceiptsPerStage: 4, ReceiptBytes: 1 << 20, Volunteers: 9}}))
	commit(t, term, 8, 12)
	testkit.Check(t, errors.Join(n.Revoke(t.Context(), 7), n.Withdraw(t.Context(), 8)))
	n.kill()
	return n
}

// dump returns what etcd makes of a copy of a database: its records, its members, and how far it has come.
func dump(t *testing.T, path string) string {
	config := backend.DefaultBackendConfig(zap.NewNop())
	config.Path, config.UnsafeNoFsync, config.MmapSize = path+".copy", true, 0
	testkit.Check(t, os.WriteFile(config.Path, testkit.Must(os.ReadFile(path)), 0o600))
	database := backend.New(config)
	defer database.Close()
	keys := mvcc.New(zap.NewNop(), database, &lease.FakeLessor{}, mvcc.StoreConfig{})
	defer keys.Close()
	applied, term := schema.ReadConsistentIndex(database.ReadTx())
	text := fmt.Sprint(applied, term, keys.Rev())
	for _, r := range testkit.Must(keys.Range(t.Context(), []byte{0}, []byte{}, mvcc.RangeOptions{})).KVs {
		text += fmt.Sprintln(string(r.Key), string(r.Value), r.Version, r.CreateRevision, r.ModRevision)
	}
	members, _ := schema.NewMembershipBackend(zap.NewNop(), database).MustReadMembersFromBackend()
	return text + fmt.Sprint(votersAmong(slices.Collect(maps.Values(members))))
}

func TestNoFlippedBitChangesAnythingUnnoticed(t *testing.T) {
	t.Parallel()
	n := stoppedLedger(t)
	log, sound := testkit.Must(readLog(n.dataDir())), dump(t, n.databasePath())
	data := bytes.TrimRight(testkit.Must(os.ReadFile(n.databasePath())), "\x00")
	file := testkit.Must(os.OpenFile(n.databasePath(), os.O_RDWR, 0))
	defer file.Close()
	var found, harmless int
	// The first two pages have checksums of bbolt's own. If one fails, the other names an older database, which is sound.
	for bit := 8 * 2 * os.Getpagesize(); bit < 8*len(data); bit += *bitStride {
		testkit.Must(file.WriteAt([]byte{data[bit/8] ^ 1<<(bit%8)}, int64(bit/8)))
		c, err := verifyFile(file.Name())
		switch {
		case err != nil || c.verifyAgainst(log) != nil:
			found++
		case dump(t, file.Name()) == sound:
			harmless++
		default:
			t.Errorf("bit %d of byte %d changed the database unnoticed, in %q", bit%8, bit/8, data[bit/8-16:min(len(data), bit/8+16)])
		}
		testkit.Must(file.WriteAt(data[bit/8:bit/8+1], int64(bit/8)))
	}
	t.Logf("%d flips were found, and %d changed nothing that is used", found, harmless)
}

// A slowReader lets something happen once the file's heads have been read.
type slowReader struct {
	*os.File
	meanwhile func()
}

func (r slowReader) ReadAt(to []byte, offset int64) (int, error) {
	if offset >= 2*int64(os.Getpagesize()) {
		r.meanwhile()
	}
	return r.File.ReadAt(to, offset)
}

func TestADatabaseThatIsWrittenToUnderASlowLookIsNotDamaged(t *testing.T) {
	t.Parallel()
	n := stoppedLedger(t)
	database := testkit.Must(bolt.Open(n.databasePath(), 0o600, &bolt.Options{NoSync: true}))
	defer database.Close()
	file := testkit.Must(os.Open(n.databasePath()))
	defer file.Close()
	rewrite := func() {
		for range 5 {
			testkit.Check(t, database.Update(func(tx *bolt.Tx) error {
				keys := tx.Bucket(schema.Key.Name())
				name, value := keys.Cursor().Last()
				return keys.Put(bytes.Clone(name), bytes.Clone(value))
			}))
		}
	}
	if _, err := verifyNewest(slowReader{file, rewrite}); !errors.Is(err, errRewritten) {
		t.Errorf("the look ends with %v", err)
	}
	testkit.Must(verifyNewest(file))
}

// The pages are sound, and so is every record that is left.
func TestEveryMissingRecordIsNoticed(t *testing.T) {
	t.Parallel()
	n := stoppedLedger(t)
	sound, meaning := testkit.Must(os.ReadFile(n.databasePath())), dump(t, n.databasePath())
	for left, wholeTail := 0, false; ; left, wholeTail = left+count(wholeTail), !wholeTail {
		testkit.Check(t, os.WriteFile(n.databasePath(), sound, 0o600))
		database := testkit.Must(bolt.Open(n.databasePath(), 0o600, &bolt.Options{NoSync: true}))
		var names [][]byte
		testkit.Check(t, database.Update(func(tx *bolt.Tx) error {
			keys := tx.Bucket(schema.Key.Name())
			_ = keys.ForEach(func(name, _ []byte) error { names = append(names, bytes.Clone(name)); return nil })
			for i, name := range names {
				if i == left || i > left && wholeTail {
					testkit.Check(t, keys.Delete(name))
				}
			}
			return nil
		}))
		testkit.Check(t, database.Close())
		_, _, err := verifyStopped(n.dataDir())
		if left == len(names) {
			testkit.Check(t, err)
			return
		}
		if !errors.Is(err, ErrDamaged) && dump(t, n.databasePath()) != meaning { // etcd keeps some deletions for no purpose.
			t.Errorf("without record %d of %d (and all later ones: %v): %v", left, len(names), wholeTail, err)
		}
	}
}

func count(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// A record's checksum in the log does not cover its type.
func TestALogRecordOfAnotherTypeIsNoticedOrHarmless(t *testing.T) {
	t.Parallel()
	n := stoppedLedger(t)
	path := testkit.Must(filepath.Glob(filepath.Join(datadir.ToWALDir(n.dataDir()), "*.wal")))[0]
	data, sound := testkit.Must(os.ReadFile(path)), testkit.Must(readLog(n.dataDir()))
	file := testkit.Must(os.OpenFile(path, os.O_RDWR, 0))
	defer file.Close()
	for at := 0; binary.LittleEndian.Uint32(data[at:]) != 0; at += 8 + int(binary.LittleEndian.Uint32(data[at:])+7)&^7 {
		const typeAt = 9 // After the record's length, and the field's tag.
		for _, other := range []byte{1, 2, 3, 4, 5, data[at+typeAt]} {
			testkit.Must(file.WriteAt([]byte{other}, int64(at+typeAt)))
			if log, _, err := verifyStopped(n.dataDir()); err == nil && (log.End != sound.End || log.State.GetTerm() != sound.State.GetTerm()) {
				t.Errorf("with type %d for %d at byte %d, the log ends at %v in term %d", other, data[at+typeAt], at, log.End, log.State.GetTerm())
			}
		}
	}
}

// The leader has the longest log, so the others would copy its database.
func TestAChangedReceiptIsNeitherServedNorCopied(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	leader, others, term := lead(nodes)
	commit(t, term, 0, 3)
	others[0].kill()
	commit(t, term, 3, 6)
	leader.kill()
	others[1].kill()
	leader.replace("digest of 4", "digest of 5")
	open(nodes...)
	wantSteps(t, 6, nodes...)
}

func TestDamageUnderARunningMember(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*node, *records.Term) error{
		"a value that is read": func(n *node, _ *records.Term) error {
			n.replace("digest of 1", "digest of 0")
			_, err := n.ReceiptAtHand(n.t.Context(), 0, 1)
			return err
		},
		"a key that is read": func(n *node, _ *records.Term) error {
			n.replace("receipt/", "receipu/")
			_, err := n.Receipts(n.t.Context(), 0, 0)
			return err
		},
		// By this copy the plan is in force, and the receipt is stored. By the others it is not.
		"a value that a commit depends on": func(n *node, term *records.Term) error {
			n.replace("ffffffffffffffff", "0000000000000000")
			return term.Commit(n.t.Context(), receipt(0, 3, 2))
		},
		"a copy that is asked for": func(n *node, _ *records.Term) error {
			n.replace("digest of 1", "digest of 0")
			_, err := Backup(n.t.Context(), n.config.Dir, filepath.Join(n.t.TempDir(), "backup"))
			return err
		},
		"what nobody reads": func(n *node, _ *records.Term) error {
			n.replace("digest of 1", "digest of 0")
			return ErrDamaged
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := newRun(t, 3)
			leader, _, term := lead(nodes)
			commit(t, term, 0, 3)
			if err := damage(leader, term); err == nil {
				t.Error("it answered")
			}
			leader.reopen()
			wantSteps(t, 3, nodes...)
		})
	}
}

// This follower's copy is consistent in itself, as if it had applied another transaction than the rest.
func TestAReplicaThatDiffersIsReplaced(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	leader, others, term := lead(nodes)
	commit(t, term, 0, 3)
	wantSteps(t, 3, nodes...)
	others[0].diverge()
	commit(t, term, 3, 4)

	testkit.Check(t, settle(t, func(ctx context.Context) error { return leader.prune(ctx, defaultRetention) }))
	others[0].reopen()
	if revoked := testkit.Must(others[0].Revoked(t.Context())); len(revoked) > 0 {
		t.Errorf("it still has %v", revoked)
	}
	wantSteps(t, 4, nodes...)
}

func TestADamagedCopyIsRefusedWhereverItArrives(t *testing.T) {
	t.Parallel()
	source := stoppedLedger(t)
	source.replace("digest of 9", "digest of 8")
	database := testkit.Must(os.ReadFile(source.databasePath()))
	n, _, term := lead(newRun(t, 1))
	commit(t, term, 0, 3)

	wantError(t, seed{member: 1, database: bytes.NewReader(database)}.install(n.dataDir()), ErrDamaged)

	answer := httptest.NewRecorder()
	n.replica.routes().ServeHTTP(answer, httptest.NewRequest(http.MethodPost, rafthttp.RaftSnapshotPrefix, bytes.NewReader(append(make([]byte, 8), database...))))
	if !strings.Contains(answer.Body.String(), ErrDamaged.Error()) {
		t.Errorf("etcd's snapshot was answered with %q", answer.Body)
	}
	wantSteps(t, 3, n)

	backup := filepath.Join(t.TempDir(), "backup")
	_, err := Backup(t.Context(), source.config.Dir, backup)
	wantError(t, err, ErrDamaged)
	testkit.Check(t, n.folder.writeBackup(backup, bytes.NewReader(database))) // The archive's own checksums hold.
	wantError(t, Restore(backup, t.TempDir(), testkit.CoordinatorAddress(t), 1), ErrDamaged)
}

func TestTheOnlyCoordinatorSaysThatItsLedgerIsDamaged(t *testing.T) {
	t.Parallel()
	n := stoppedLedger(t)
	n.replace("digest of 9", "digest of 8")
	_, err := Open(within(t, longWait), n.config)
	wantError(t, err, ErrDamaged)
	if !strings.Contains(err.Error(), "swarmweave restore") {
		t.Errorf("%v does not say what to do", err)
	}
	t.Log(err)
}

// BenchmarkVerify checks a database of as many receipts as are kept.
func BenchmarkVerify(b *testing.B) {
	n, _, term := lead(newRun(b, 1))
	commit(b, term, 0, 0)
	for step := range uint64(4096) {
		testkit.Check(b, storeReceipt(b, term, &pb.Receipt{Step: step, Plan: 1, Digest: make([]byte, 64<<10)}))
	}
	b.SetBytes(n.server.Backend().SizeInUse())
	for b.Loop() {
		testkit.Check(b, n.replica.withVerified(b.Context(), n.server, func(backend.Snapshot, *contents) {}))
	}
}

// diverge gives a member's copy a record that the others lack, and leaves it consistent in itself.
func (n *node) diverge() {
	const key = "revoked/0000000000000007"
	marker := testkit.Must(n.client.Get(n.t.Context(), integrity.MarkerKey)).Kvs[0].Value
	transaction := n.server.KV().Write(traceutil.TODO())
	transaction.Put([]byte(key), integrity.Seal([]byte(key), []byte(key)), lease.NoLease)
	transaction.Put([]byte(integrity.MarkerKey), marker, lease.NoLease)
	transaction.End()
}

func TestALeaderThatDiffersReplacesNoSoundCopy(t *testing.T) {
	t.Parallel()
	leader, others, term := lead(newRun(t, 3))
	commit(t, term, 0, 3)
	others[0].kill()
	leader.diverge()
	commit(t, term, 3, 4)
	rejoining := testkit.Must(newCaller(testkit.Must(readFolder(others[0].config.Dir))))
	if response, err := rejoining.call(t.Context(), leader.Address(), admitPath); err == nil {
		response.Body.Close()
		t.Error("it sent its copy")
	}
}

// Its checksum holds for a record that is in the place of another, or whose version has changed.
func TestARecordThatIsNotTheOneAskedForIsNotServed(t *testing.T) {
	t.Parallel()
	n := newRun(t, 1)[0]
	_, _, term := lead([]*node{n})
	commit(t, term, 0, 3)
	receipts := testkit.Must(n.client.Get(t.Context(), "receipt/", clientv3.WithPrefix())).Kvs
	commit(t, term, 3, 4) // Until the next write, etcd answers from what it cached for that read.
	n.replace(string(testkit.Must(proto.Marshal(receipts[2]))), string(testkit.Must(proto.Marshal(receipts[1]))))
	if got, err := n.ReceiptAtHand(t.Context(), 0, 2); err == nil {
		t.Errorf("it served %v for step 2", got)
	}
}

// A member that has just taken a copy has no transaction in its log to hold that against.
func TestARunningMemberMissesItsLastTransaction(t *testing.T) {
	t.Parallel()
	nodes := newRun(t, 3)
	_, others, term := lead(nodes)
	commit(t, term, 0, 3)
	n := others[0]
	n.kill()
	open(n)
	database, last := n.server.Backend().BatchTx(), n.server.KV().Rev()
	database.LockOutsideApply()
	for ordinal := range int64(records.MaxOperations) {
		database.UnsafeDelete(schema.Key, mvcc.RevToBytes(mvcc.Revision{Main: last, Sub: ordinal}, mvcc.NewRevBytes()))
	}
	database.Unlock()
	if n.replica.withVerified(t.Context(), n.server, func(backend.Snapshot, *contents) {}) == nil {
		t.Fatal("it passes for sound")
	}
	n.reopen()
	wantSteps(t, 3, nodes...)
}

func TestOnlyTheLedgersFilesExplainACrash(t *testing.T) {
	t.Parallel()
	n, log := stoppedLedger(t), slog.New(slog.DiscardHandler)
	const inStorage, elsewhere = "\ngoroutine 7 [running]:\ngo.etcd.io/bbolt.(*Tx).page()\n", "\ngoroutine 8 [running]:\nmain.f()\n"
	if bug := "panic: a bug\n" + elsewhere + inStorage; ExplainCrash(n.config.Dir, bug, log) {
		t.Error("a bug was hidden")
	}
	if !ExplainCrash(n.config.Dir, "fatal error: fault\n"+inStorage+elsewhere, log) {
		t.Error("a read that failed once was taken for a bug")
	}
	for _, reason := range []string{"failed to save snapshot", "failed to read WAL, cannot be repaired"} {
		if !ExplainCrash(n.config.Dir, "panic: "+reason+"\n"+elsewhere, log) {
			t.Errorf("%q, as on a full disk, was taken for a bug", reason)
		}
	}
	if n.replace("digest of 9", "digest of 8"); !ExplainCrash(n.config.Dir, "", log) {
		t.Error("damage was taken for a bug")
	}
}
