package ledger_test

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/storage/firstweights"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/local"
)

var callers = flag.Int("callers", 16, "how many call the coordinators at once; a real run has 640")

const stages, steps = 8, 3

// A caller is a peer with a connection to each coordinator.
type caller struct {
	index   int
	stage   uint32
	clients []pb.CoordinatorClient
}

// calls are all that an enrolled peer can make.
var calls = map[string]func(context.Context, pb.CoordinatorClient, caller) error{
	"recipe": func(ctx context.Context, client pb.CoordinatorClient, c caller) error {
		stage := &pb.Recipe_Stage{Stage: c.stage, Settings: map[string]string{"lr": "1"}, Tensors: []*pb.Tensor{{Name: "w", Shape: []uint64{1000}}}}
		_, err := client.CheckRecipe(ctx, &pb.Recipe{Stages: []*pb.Recipe_Stage{stage}})
		return err
	},
	"first weights": func(ctx context.Context, client pb.CoordinatorClient, c caller) error {
		digest := sha256.Sum256(fmt.Append(nil, c.index))
		_, err := client.AgreeOnFirstWeights(ctx, &pb.FirstWeightsRequest{Stage: c.stage, Offer: &pb.Snapshot{Stage: c.stage, Digest: digest[:], SizeBytes: 10}})
		return err
	},
	"read weights": func(ctx context.Context, client pb.CoordinatorClient, c caller) error {
		pieces, err := client.ReadWeights(ctx, &pb.WeightsRequest{Stage: c.stage})
		for err == nil {
			_, err = pieces.Recv()
		}
		if errors.Is(err, io.EOF) || status.Code(err) == codes.ResourceExhausted { // It is to fetch them from another peer.
			return nil
		}
		return err
	},
	"outcome": func(ctx context.Context, client pb.CoordinatorClient, c caller) error {
		_, err := client.Outcome(ctx, &pb.OutcomeRequest{Stage: c.stage, Step: 1 + rand.N[uint64](steps)})
		return err
	},
	"deal": func(ctx context.Context, client pb.CoordinatorClient, _ caller) error {
		_, err := client.Deal(ctx, &pb.DealRequest{Count: 10})
		return err
	},
	"bans": func(ctx context.Context, client pb.CoordinatorClient, _ caller) error {
		_, err := client.TradeBans(ctx, &pb.Bans{})
		return err
	},
	"dial back": func(ctx context.Context, client pb.CoordinatorClient, _ caller) error {
		_, err := client.DialBack(ctx, &pb.DialBackRequest{Port: 9})
		return err
	},
	"attend": func(ctx context.Context, client pb.CoordinatorClient, _ caller) error {
		line, err := client.Attend(ctx)
		if err != nil {
			return err
		}
		go func() {
			for n, life := uint64(1), rand.Uint64(); line.Send(&pb.Report{Life: life, Number: n, Hello: &pb.Hello{}}) == nil; n++ {
				time.Sleep(500 * time.Millisecond)
			}
		}()
		for {
			if order, err := line.Recv(); err != nil || order.Epoch != 0 { // a conductor's
				return err
			}
		}
	},
}

func someWeights(t *testing.T) (*firstweights.Weights, *pb.WeightsFile) {
	header, path := `{"w":{"dtype":"F32","shape":[1000],"data_offsets":[0,4000]}}`, filepath.Join(t.TempDir(), "model.safetensors")
	testkit.Check(t, os.WriteFile(path, slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), make([]byte, 4000)), 0o600))
	weights := testkit.Must(firstweights.Open(path))
	t.Cleanup(weights.Close)
	return weights, testkit.Must(weights.Describe(io.Discard))
}

// crowd has all callers make a call at once. Like a peer, each gives a try 8 s, and then tries again.
func crowd(t *testing.T, name string, call func(ctx context.Context, index int) error) {
	took := make([]time.Duration, *callers)
	var all sync.WaitGroup
	for i := range took {
		all.Go(func() {
			for began := time.Now(); ; time.Sleep(250 * time.Millisecond) {
				ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
				err := call(ctx, i)
				cancel()
				if took[i] = time.Since(began); err == nil {
					return
				} else if took[i] > testkit.Patience/2 {
					t.Errorf("%s: %v", name, err)
					return
				}
			}
		})
	}
	all.Wait()
	slices.Sort(took)
	t.Logf("%s: the median is %.1f s, and the worst %.1f s", name, took[len(took)/2].Seconds(), took[len(took)-1].Seconds())
}

func TestEveryCallOfACrowdIsAnsweredThroughALeadersDeath(t *testing.T) {
	t.Parallel()
	weights, described := someWeights(t)
	configs, quiet := ledger.FarRun(t, 100*time.Millisecond, described, steps), slog.New(slog.DiscardHandler)
	var stops []func()
	for _, config := range configs {
		config.Log = quiet
		testkit.Check(t, weights.Save(config.Dir))
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() {
			if err := coordinator.Run(ctx, config); err != nil {
				t.Error(err)
			}
		})
		stops = append(stops, func() { cancel(); running.Wait() })
		t.Cleanup(stops[len(stops)-1])
	}
	leader := func() (index int) {
		testkit.Eventually(t, "a leader", func() bool {
			index = slices.IndexFunc(configs, func(config ledger.Config) bool {
				var status coordinator.Status
				return local.GetJSON(t.Context(), filepath.Join(config.Dir, coordinator.SocketName), "/status", &status) == nil && status.Leading
			})
			return index >= 0
		})
		return index
	}
	leader()

	token, folders, peers := testkit.Must(ledger.ReadToken(configs[0].Dir)), t.TempDir(), make([]caller, *callers)
	invite := identity.Invite{Coordinators: token.Coordinators, Pin: token.Authority.Pin(), Ticket: token.Authority.SignTicket(time.Time{}, 0)}
	enrol := func(ctx context.Context, name string) (*identity.Credentials, error) {
		dir := filepath.Join(folders, name)
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, err
		}
		credentials, err := peer.Enrol(ctx, peer.Config{Invite: invite, Dir: dir, Name: name, Log: quiet})
		if credentials == nil && err == nil {
			return nil, ctx.Err()
		}
		return credentials, err
	}
	crowd(t, "enrol", func(ctx context.Context, i int) error {
		credentials, err := enrol(ctx, fmt.Sprint("peer", i))
		if err != nil {
			return err
		}
		peers[i] = caller{index: i, stage: uint32(i % stages)}
		for _, config := range configs {
			conn := testkit.Must(control.Dial(config.Address, credentials.DialCoordinator()))
			t.Cleanup(func() { conn.Close() })
			peers[i].clients = append(peers[i].clients, pb.NewCoordinatorClient(conn))
		}
		return nil
	})
	if t.Failed() {
		return
	}
	load := func(name, when string) {
		crowd(t, name+when, func(ctx context.Context, i int) error {
			return calls[name](ctx, peers[i].clients[rand.N(len(configs))], peers[i])
		})
	}
	load("recipe", ", the first")
	for name := range calls {
		load(name, "")
	}

	stop := stops[leader()]
	var all sync.WaitGroup
	for name := range calls {
		all.Go(func() { load(name, ", with all others in a failover") })
	}
	all.Go(func() {
		crowd(t, "enrol, with all others in a failover", func(ctx context.Context, i int) error {
			_, err := enrol(ctx, fmt.Sprint("newcomer", i))
			return err
		})
	})
	stop()
	all.Wait()
}
