//go:build unix

package ledger

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/commonweal/swarmweave/internal/coordinator/supervisor"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

var (
	corruptions = flag.Int("corruptions", 6, "how often TestRandomCorruption damages a coordinator's files")
	// Off by default, as it rests on the scrub's timing. It tests damage to a running coordinator: turn it on after a change to
	// the ledger's files or to etcd. Its gain was not measured (journal/40-a-ledger-that-rots.md).
	live = flag.Bool("live", false, "whether it does so while all run")
)

const (
	readerVariable = "LEDGER_TEST_READER"
	workerVariable = "LEDGER_TEST_WORKER"
	restartLine    = "restarting the worker"
)

// superviseReader runs conductAndRead in a worker, as the real coordinator does its work.
func superviseReader(config Config) {
	os.Exit(testkit.Must(supervisor.Job{
		Command: func(restarted bool) *exec.Cmd {
			if restarted {
				config.Log.Info(restartLine)
			}
			worker := exec.Command(testkit.Must(os.Executable()))
			worker.Env, worker.Stdout = append(os.Environ(), workerVariable+"="+os.Getenv(readerVariable)), os.Stdout
			return worker
		},
		Recoverable: func(report string) bool { return ExplainCrash(config.Dir, report, config.Log) },
		Stderr:      os.Stderr,
	}.Run(context.Background())))
}

// conductAndRead is a coordinator that also prunes and shows its receipts all the time. Like the real one, it opens its
// ledger again if that stops.
func conductAndRead(config Config) {
	keep := retention{Retention: records.Retention{ReceiptsPerStage: 300, ReceiptBytes: 1 << 30, NewestPlans: 1}, slackBytes: 1 << 20}
	defer testkit.Must(LockFolder(config))()
	for {
		l := testkit.Must(Open(context.Background(), config))
		fmt.Println("open")
		ctx, stop := context.WithCancel(context.Background())
		l.every(ctx, time.Second, func() { _ = l.maintain(ctx, keep) })
		shown := map[uint64]uint64{}
		l.every(ctx, tick, func() { showReceipts(ctx, l, shown) })
		commitUntilStopped(l)
		stop()
		l.Close()
	}
}

// showReceipts prints the epoch of each receipt that is new or changed, and complains of anything else that differs.
func showReceipts(ctx context.Context, l *Ledger, shown map[uint64]uint64) {
	receipts, _ := l.Receipts(ctx, 0, 0) // Giving no answer is allowed.
	for i, got := range receipts {
		want := receipt(0, receipts[0].Step+uint64(i), 1)
		if want.Epoch = got.Epoch; !proto.Equal(got, want) {
			fmt.Printf("wrong receipt %q in the place of step %d\n", got, want.Step)
			return
		}
		if shown[got.Step] != got.Epoch {
			shown[got.Step] = got.Epoch
			fmt.Println("serves", got.Step, got.Epoch)
		}
	}
}

// A corruption changes a file, of which it is given the bytes up to the last that is not zero.
type corruption struct {
	name  string
	apply func(random *rand.Rand, file *os.File, data []byte) error
}

func overwrite(file *os.File, at int, data ...byte) error {
	_, err := file.WriteAt(data, int64(at))
	return err
}

// inUse draws a place that is not zero, as most of a small database is.
func inUse(random *rand.Rand, data []byte) int {
	for {
		if at := random.IntN(len(data)); data[at] != 0 {
			return at
		}
	}
}

const block = 4096

var corruptionKinds = []corruption{
	{"a flipped bit in a digest", func(random *rand.Rand, file *os.File, data []byte) error {
		newest := bytes.LastIndex(data, []byte("digest of "))
		if newest < 0 {
			newest = inUse(random, data)
		}
		digest := bytes.Clone(data[newest:min(len(data), newest+13)])
		for at := 0; ; at++ { // Free pages hold old copies, so change them all.
			next := bytes.Index(data[at:], digest)
			if next < 0 {
				return nil
			}
			at += next
			if err := overwrite(file, at, data[at]^1); err != nil {
				return err
			}
		}
	}},
	{"a flipped bit", func(random *rand.Rand, file *os.File, data []byte) error {
		at := inUse(random, data)
		return overwrite(file, at, data[at]^1<<random.IntN(8))
	}},
	{"a flipped bit at the head of a page", func(random *rand.Rand, file *os.File, data []byte) error {
		at := min(inUse(random, data)/block*block+random.IntN(64), len(data)-1)
		return overwrite(file, at, data[at]^1<<random.IntN(8))
	}},
	{"noise", func(random *rand.Rand, file *os.File, data []byte) error {
		noise := make([]byte, 1+random.IntN(2*block))
		for i := range noise {
			noise[i] = byte(random.Uint32())
		}
		return overwrite(file, inUse(random, data), noise...)
	}},
	{"a page of zeros", func(random *rand.Rand, file *os.File, data []byte) error {
		return overwrite(file, inUse(random, data)/block*block, make([]byte, block)...)
	}},
	{"a page in the wrong place", func(random *rand.Rand, file *os.File, data []byte) error {
		from := inUse(random, data) / block * block
		return overwrite(file, inUse(random, data)/block*block, data[from:min(len(data), from+block)]...)
	}},
	{"cut short", func(random *rand.Rand, file *os.File, data []byte) error {
		return file.Truncate(int64(inUse(random, data)))
	}},
}

// corrupt damages the database, two times in three, or else a file of the log. It says what it did.
func corrupt(t *testing.T, random *rand.Rand, dir string, kind corruption) string {
	pattern := []string{"snap/db", "snap/db", "wal/*.wal"}[random.IntN(3)]
	paths := testkit.Must(filepath.Glob(filepath.Join(dir, "ledger", "member", pattern)))
	file := testkit.Must(os.OpenFile(paths[random.IntN(len(paths))], os.O_RDWR, fs.ModePerm))
	defer file.Close()
	testkit.Check(t, kind.apply(random, file, bytes.TrimRight(testkit.Must(io.ReadAll(file)), "\x00")))
	return kind.name + " in " + pattern
}

// A logWatcher counts the lines in which coordinators say that they have found damage, and fails at a stack trace.
type logWatcher struct{ *trial }

func (w logWatcher) Write(text []byte) (int, error) {
	w.findings.Add(int64(strings.Count(string(text), "is damaged")))
	w.restarts.Add(int64(strings.Count(string(text), restartLine)))
	if strings.Contains(string(text), "goroutine ") {
		w.Fail()
	}
	return w.Output().Write(text)
}

// A trial is three coordinators, of which one at a time is damaged.
type trial struct {
	*testing.T
	observer  observer
	processes []*process
	findings  atomic.Int64
	restarts  atomic.Int64
}

func newTrial(t *testing.T) *trial {
	r := &trial{T: t, observer: observer{epochs: map[uint64]uint64{}, open: map[*process]bool{}}}
	for _, n := range newRun(t, 3) {
		n.kill()
		p := &process{node: n, observer: &r.observer, role: readerVariable, stderr: logWatcher{r}}
		r.processes = append(r.processes, p)
		t.Cleanup(p.sigkill)
	}
	for _, p := range r.processes {
		p.start()
	}
	return r
}

// awaitServing returns the leader once every process has shown steps that are confirmed after a time.
func (r *trial) awaitServing(after time.Time) (leader *process) {
	w, target := &r.observer, uint64(0)
	eventually(r, "all serving", func() bool {
		for _, p := range r.processes {
			if p.ended.Load() {
				r.Errorf("%s crashed", p.config.Address)
			}
		}
		w.Lock()
		defer w.Unlock()
		if target == 0 || time.Now().Before(after) {
			target = w.newest + 3
		}
		leader = w.leader
		return r.Failed() || !slices.ContainsFunc(r.processes, func(p *process) bool { return p.served < target })
	})
	return leader
}

// TestRandomCorruption damages one coordinator's files, while it or all are down. None may crash, or show a changed
// receipt or a gap, and all must serve again. With -live, all run meanwhile. scripts/checks/corrupt-ledger runs both for longer.
func TestRandomCorruption(t *testing.T) {
	t.Parallel()
	r, random := newTrial(t), rand.New(rand.NewPCG(*faultSeed, 0))
	var ofLeaders, withAllDown, found int
	leader := r.awaitServing(time.Now())
	for i := 0; i < *corruptions && !t.Failed(); i++ {
		victim := []*process{leader, r.processes[random.IntN(3)]}[i%2]
		down, watchFor := [][]*process{r.processes, r.processes, {victim}}[i%3], time.Duration(0)
		if *live {
			down, watchFor = nil, 2*leastScrubRest
		}
		for _, p := range down {
			p.sigkill()
		}
		before := r.findings.Load()
		what := corrupt(t, random, victim.config.Dir, corruptionKinds[i%len(corruptionKinds)])
		t.Logf("corruption %d: %s of %s, with %d down", i, what, victim.config.Address, len(down))
		for _, p := range down {
			p.start()
		}
		ofLeaders, withAllDown = ofLeaders+count(victim == leader), withAllDown+count(len(down) == 3)
		leader = r.awaitServing(time.Now().Add(watchFor))
		found += count(r.findings.Load() > before)
	}
	r.observer.Lock()
	defer r.observer.Unlock()
	t.Logf("%d corruptions, %d of the leader, %d with all down: %d were reported as damage, %d times a worker was restarted; %d steps confirmed",
		*corruptions, ofLeaders, withAllDown, found, r.restarts.Load(), len(r.observer.epochs))
}
