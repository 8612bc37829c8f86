//go:build unix

package ledger

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

var (
	faults    = flag.Int("faults", 8, "how many faults TestRealProcesses injects")
	faultSeed = flag.Uint64("seed", 1, "from which it draws them")
)

const childVariable = "LEDGER_TEST_CHILD"

func TestMain(m *testing.M) {
	if config := os.Getenv(childVariable); config != "" {
		conduct(childConfig(config))
	}
	if config := os.Getenv(workerVariable); config != "" {
		conductAndRead(childConfig(config))
	}
	if config := os.Getenv(readerVariable); config != "" {
		superviseReader(childConfig(config))
	}
	// Go would run a test on every core, though other packages use them too. Each test has up to five members, and
	// those of 32 tests can starve each other until none keeps a leader. The command line still has the last word.
	testkit.Must(0, flag.Set("test.parallel", fmt.Sprint(min(runtime.GOMAXPROCS(0), 8))))
	os.Exit(m.Run())
}

func childConfig(configJSON string) (config Config) {
	go func() { // Never outlive the test.
		_, _ = os.Stdin.Read(make([]byte, 1))
		os.Exit(0)
	}()
	testkit.Must(0, json.Unmarshal([]byte(configJSON), &config))
	config.Log = slog.Default().With("node", config.Address)
	return config
}

func conduct(config Config) {
	l := testkit.Must(Open(context.Background(), config))
	fmt.Println("open")
	commitUntilStopped(l)
	panic("the ledger stopped by itself")
}

// commitUntilStopped commits as fast as it can, and prints each receipt that is confirmed. It goes on with a Term until
// the ledger refuses, whatever it hears about leaders.
func commitUntilStopped(l *Ledger) {
	for ctx := context.Background(); !stopping(l.server); time.Sleep(tick) {
		term, err := l.Claim(ctx)
		if err != nil || term.StorePlan(ctx, &pb.Plan{Version: 1}) != nil {
			continue
		}
		var step uint64
		if last, err := l.LastReceipt(ctx, 0); err == nil {
			step = last.Step + 1
		}
		for err == nil || errors.Is(err, records.ErrUnknown) && !stopping(l.server) {
			if err = term.Commit(ctx, receipt(0, step, 1)); err == nil {
				fmt.Println(step, term.Epoch)
				step++
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// An observer remembers what the processes were told is confirmed.
type observer struct {
	sync.Mutex
	epochs map[uint64]uint64 // By step.
	newest uint64
	open   map[*process]bool
	leader *process
}

type process struct {
	*node
	observer *observer
	role     string // childVariable or readerVariable
	stderr   io.Writer
	command  *exec.Cmd
	heard    sync.WaitGroup
	ended    atomic.Bool
	served   uint64 // The last step that it has shown. The observer's lock guards it.
}

func (p *process) start() {
	p.command = exec.Command(testkit.Must(os.Executable()))
	config := Config{Dir: p.config.Dir, Address: p.config.Address, JoinToken: p.config.JoinToken}
	p.command.Env = append(os.Environ(), p.role+"="+string(testkit.Must(json.Marshal(config))))
	p.command.Stderr = p.stderr
	testkit.Must(p.command.StdinPipe())
	lines := bufio.NewScanner(testkit.Must(p.command.StdoutPipe()))
	testkit.Check(p.t, p.command.Start())
	p.ended.Store(false)
	p.heard.Go(func() {
		defer p.ended.Store(true)
		for w := p.observer; lines.Scan(); {
			w.Lock()
			w.open[p] = true
			var step, epoch uint64
			if _, err := fmt.Sscan(lines.Text(), &step, &epoch); err == nil {
				if earlier, ok := w.epochs[step]; ok {
					p.t.Errorf("step %d was confirmed in epochs %d and %d", step, earlier, epoch)
				}
				w.epochs[step], w.newest, w.leader = epoch, max(w.newest, step), p
			}
			if _, err := fmt.Sscanf(lines.Text(), "serves %d %d", &step, &epoch); err == nil {
				if confirmed, ok := w.epochs[step]; ok && confirmed != epoch {
					p.t.Errorf("%s serves step %d with epoch %d, not %d", p.config.Address, step, epoch, confirmed)
				}
				p.served = step
			}
			if strings.HasPrefix(lines.Text(), "wrong") {
				p.t.Errorf("%s: %s", p.config.Address, lines.Text())
			}
			w.Unlock()
		}
	})
}

func (p *process) sigkill() {
	if p.command == nil {
		return
	}
	if p.t.Failed() { // Show where it stands.
		_ = p.command.Process.Signal(syscall.SIGQUIT)
		time.Sleep(time.Second)
	}
	_ = p.command.Process.Kill()
	p.heard.Wait()
	if err := p.command.Wait(); p.command.ProcessState.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
		p.t.Errorf("%s ended with: %v", p.config.Address, err)
	}
	p.command = nil
	p.observer.Lock()
	defer p.observer.Unlock()
	delete(p.observer.open, p)
}

// awaitProgress returns the leader once count processes are open and more steps are confirmed.
func (w *observer) awaitProgress(t *testing.T, count int) (leader *process) {
	target := -1
	eventually(t, "progress", func() bool {
		w.Lock()
		defer w.Unlock()
		if target < 0 && len(w.open) == count {
			target = len(w.epochs) + 3
		}
		leader = w.leader
		return target >= 0 && len(w.epochs) >= target
	})
	return leader
}

// TestRealProcesses pauses leaders, kills coordinators at any point of rejoining, and gives them bad disks.
func TestRealProcesses(t *testing.T) {
	t.Parallel()
	for _, count := range []int{3, 5} {
		t.Run(fmt.Sprint(count), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(*faultSeed, uint64(count)))
			w := &observer{epochs: map[uint64]uint64{}, open: map[*process]bool{}}
			nodes := newRun(t, count)
			var processes []*process
			oldDisks := map[*process]string{}
			for _, n := range nodes {
				n.kill()
				p := &process{node: n, observer: w, role: childVariable, stderr: t.Output()}
				processes, oldDisks[p] = append(processes, p), n.copyDisk()
				t.Cleanup(p.sigkill)
			}
			for _, p := range processes {
				p.start()
			}
			for fault := range *faults {
				leader := w.awaitProgress(t, count)
				if fault%8 == 0 {
					testkit.Check(t, leader.command.Process.Signal(syscall.SIGSTOP))
					eventually(t, "another leader", func() bool { return w.awaitProgress(t, count) != leader })
					testkit.Check(t, leader.command.Process.Signal(syscall.SIGCONT))
					continue
				}
				random.Shuffle(count, func(i, j int) { processes[i], processes[j] = processes[j], processes[i] })
				victims := processes[:[]int{1, 1, 2, count}[random.IntN(4)]]
				for _, p := range victims {
					p.sigkill()
				}
				switch p := victims[0]; random.IntN(3) {
				case 0:
					p.config.Dir, oldDisks[p] = oldDisks[p], p.config.Dir
				case 1:
					p.config.Dir, oldDisks[p] = t.TempDir(), p.config.Dir
				}
				for _, p := range victims {
					p.start()
				}
				for range 4 {
					time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
					p := victims[random.IntN(len(victims))]
					p.sigkill()
					p.start()
				}
			}
			w.awaitProgress(t, count)
			for _, p := range processes {
				p.sigkill()
			}

			open(nodes...)
			for _, n := range nodes {
				receipts := testkit.Must(n.Receipts(t.Context(), 0, 0))
				for step, epoch := range w.epochs {
					if i := step - receipts[0].Step; step >= receipts[0].Step && (i >= uint64(len(receipts)) || receipts[i].Epoch != epoch) {
						t.Fatalf("%s has lost step %d of epoch %d", n.Address(), step, epoch)
					}
				}
			}
			t.Logf("%d confirmed steps survived %d faults", len(w.epochs), *faults)
		})
	}
}
