package ledger

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	bolt "go.etcd.io/bbolt"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/config"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/features"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

const (
	// A follower stands for election after 1 to 2 s of silence: over three of the longest round trips.
	tick          = 50 * time.Millisecond
	electionTicks = 20

	// etcd has no quota. Once at one, it would refuse even the writes that prune, while a full disk is survived.
	maxStoreBytes = -1
)

func init() {
	// Comparing logs means reading them, so keep them short. etcd's own segments are 64 MB.
	wal.SegmentSizeBytes = 8 << 20
}

// memberConfig describes the member whose log is in dataDir. Who it is, and who the others are, is in that log.
func memberConfig(dataDir, address string, log *slog.Logger) config.ServerConfig {
	logger := etcdLogger(log)
	return config.ServerConfig{
		Name:     address,
		DataDir:  dataDir,
		PeerURLs: types.MustNewURLs([]string{urlOf(address)}),

		TickMs:        uint(tick.Milliseconds()),
		ElectionTicks: electionTicks,
		PreVote:       true,
		// etcd's strict check wants 5 s of health before each change of members. changeMembers asks a majority instead.
		StrictReconfigCheck: false,
		MaxLearners:         16,

		SnapshotCount:          1000,
		SnapshotCatchUpEntries: 1000,
		MaxSnapFiles:           2,
		MaxWALFiles:            2,
		QuotaBackendBytes:      maxStoreBytes,
		MaxRequestBytes:        records.MaxBytes,
		MaxTxnOps:              4*max(records.MaxOperations, records.MaxStepOperations) + 2, // Package integrity adds reads, and a marker.
		BackendFreelistType:    bolt.FreelistMapType,

		Logger:                      logger,
		WarningApplyDuration:        time.Second,
		WarningUnaryRequestDuration: time.Second,
		ServerFeatureGate:           features.NewDefaultServerFeatureGate(address, logger),
	}
}

func (f *folder) tlsInfo() transport.TLSInfo {
	return transport.TLSInfo{
		CertFile: f.certificatePath(), KeyFile: f.keyPath(), TrustedCAFile: f.certificatePath(),
		ClientCertAuth: true, MinVersion: tls.VersionTLS13,
		// Members know each other by the certificate, whatever their host names and source addresses.
		ServerName: identity.LedgerHost, SkipClientSANVerify: true,
	}
}

// etcdLogger shows why etcd dies, if it does. Its warnings are routine while any member is down, so they are debugging.
func etcdLogger(log *slog.Logger) *zap.Logger {
	core := func(from zapcore.Level, as slog.Level) zapcore.Core {
		return zapcore.NewCore(zapcore.NewConsoleEncoder(zapcore.EncoderConfig{MessageKey: "message"}),
			zapcore.AddSync(slog.NewLogLogger(log.With("part", "etcd").Handler(), as).Writer()), from)
	}
	loudly := zap.WithFatalHook(zapcore.WriteThenPanic) // The log may be a file that nobody looks at.
	if log.Enabled(context.Background(), slog.LevelDebug) {
		return zap.New(core(zapcore.WarnLevel, slog.LevelDebug), loudly)
	}
	return zap.New(core(zapcore.DPanicLevel, slog.LevelError), loudly)
}

// A member's ID ends in a checksum of its URL, which etcd stores without one.
const urlChecksumMask = 1<<20 - 1

func urlChecksum(url string) uint64 { return xxhash.Sum64String(url) & urlChecksumMask }

// newMember makes an identity that no earlier member had.
func newMember(address string) *membership.Member {
	random := rand.Uint64()>>2 | 1<<62 // Raft reserves zero and the highest numbers.
	return &membership.Member{
		ID:             types.ID(random&^urlChecksumMask | urlChecksum(urlOf(address))),
		RaftAttributes: membership.RaftAttributes{PeerURLs: []string{urlOf(address)}},
	}
}

func matchesItsID(member *membership.Member) bool {
	return len(member.PeerURLs) == 1 && uint64(member.ID)&urlChecksumMask == urlChecksum(member.PeerURLs[0])
}

func confStateOf(members []*membership.Member) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	for _, member := range members {
		if member.IsLearner {
			state.Learners = append(state.Learners, uint64(member.ID))
		} else {
			state.Voters = append(state.Voters, uint64(member.ID))
		}
	}
	return state
}

func addressOf(member *membership.Member) string {
	return shiftPort(strings.TrimPrefix(member.PeerURLs[0], "https://"), -1)
}

func addressesOf(members []*membership.Member) (addresses []string) {
	for _, member := range members {
		addresses = append(addresses, addressOf(member))
	}
	return union(addresses)
}

func votersAmong(members []*membership.Member) map[string]types.ID {
	voters := map[string]types.ID{}
	for _, member := range members {
		if !member.IsLearner {
			voters[addressOf(member)] = member.ID
		}
	}
	return voters
}

func stopping(server *etcdserver.EtcdServer) bool {
	select {
	case <-server.StoppingNotify():
		return true
	default:
		return false
	}
}

var errMemberStopped = errors.New("this coordinator's copy of the ledger is not running")

// whileRunning keeps the member's database open for use: etcd crashes if it is touched after that has closed.
func whileRunning(ctx context.Context, server *etcdserver.EtcdServer, use func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err, done := errMemberStopped, make(chan struct{})
	server.GoAttach(func() { // It does nothing if the member is stopping.
		defer close(done)
		err = use(ctx)
	})
	select {
	case <-done:
	case <-server.StoppingNotify():
		cancel()
		<-server.StopNotify()
	}
	return err
}

func leaderOf(server *etcdserver.EtcdServer) string {
	if leader := server.Cluster().Member(server.Leader()); leader != nil && !stopping(server) {
		return addressOf(leader)
	}
	return ""
}

// handOver passes the lead on, but does not wait long for a successor that may be down too.
func handOver(server *etcdserver.EtcdServer) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = server.TryTransferLeadershipOnShutdown() // Without it, there is an election.
	}()
	select {
	case <-done:
	case <-time.After(electionTicks * tick):
	}
}
