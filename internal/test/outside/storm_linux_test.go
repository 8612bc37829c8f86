package outside_test

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/vishvananda/netlink"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/test/testkit/smalldisk"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

// scripts/checks/ledger-storm sets these. There are half as many cuts as restarts.
const (
	restartsVariable = "OUTSIDE_TEST_RESTARTS"
	seedVariable     = "OUTSIDE_TEST_SEED"
	stormPort        = 7300
)

// A server is one coordinator's machine and disk.
type server struct {
	*machine
	*process
	address, disk, dir string
	copies             []string // of its folder, from earlier times
}

// A storm is a run whose coordinators fail one after the other, while its peers train and are dealt samples, and its
// organiser revokes keys. It keeps all that they are told.
type storm struct {
	*swarm
	random  *rand.Rand
	servers []*server
	homes   []*machine // two, as a production run keeps each step on two computers
	peers   []*volunteer
	token   identity.Token

	mu       sync.Mutex
	outcomes map[uint64]string
	commits  int
	deals    []uint64 // their ends
	revoked  []uint64
	checked  uint64 // the ledger's last step at the last check
}

func TestNothingConfirmedIsLostInAStormOfRestartsAndCuts(t *testing.T) {
	t.Parallel()
	restarts, _ := strconv.Atoi(os.Getenv(restartsVariable))
	seed, _ := strconv.ParseUint(os.Getenv(seedVariable), 10, 64)
	for name, c := range map[string]struct {
		coordinators    int
		restored, short bool
	}{"one": {1, false, true}, "one_restored": {1, true, false}, "three": {3, false, false}, "three_restored": {3, true, true}} {
		if restarts == 0 && !c.short {
			continue
		}
		t.Run(name, func(t *testing.T) {
			if !isolated(t) {
				return
			}
			s := newStorm(t, c.coordinators, seed)
			if c.restored {
				s.restore()
			}
			defer s.load()()
			s.awaitCommit()
			var slowest time.Duration
			for i := range cmp.Or(restarts, 4) {
				s.restart(i)
				s.awaitCommit()
				if i%2 == 1 {
					s.cut()
					slowest = max(slowest, s.awaitCommit())
				}
				if i%100 == 9 {
					s.cutAllForLong()
					slowest = max(slowest, s.awaitCommit())
				}
				s.check()
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			t.Logf("%d steps, %d deals and %d revocations; commits resumed within %v of a cut's end", len(s.outcomes), len(s.deals), len(s.revoked), slowest)
			if restarts > 0 && slowest > 15*time.Second { // The short form judges no speed.
				t.Error("that is too slow")
			}
		})
	}
}

func newStorm(t *testing.T, coordinators int, seed uint64) *storm {
	machines := newMachines(t, coordinators+2)
	s := &storm{random: rand.New(rand.NewPCG(seed, 0)), homes: machines[coordinators:], outcomes: map[uint64]string{}}
	for _, m := range machines[:coordinators] {
		disk := smalldisk.New(t, 160<<20)
		s.servers = append(s.servers, &server{machine: m, address: fmt.Sprint(m.ip, ":", stormPort), disk: disk, dir: filepath.Join(disk, "run")})
	}
	first := s.servers[0]
	s.swarm = newRun(t, first.address, fmt.Sprint("--coordinators=", coordinators), "--deadline=3s", "--dir="+first.dir)
	s.ctx, s.token = t.Context(), testkit.Must(ledger.ReadToken(first.dir))
	s.keepCopy(first)
	s.bootAll()
	testkit.Eventually(t, "a token that names all", func() bool {
		s.token = testkit.Must(ledger.ReadToken(first.dir))
		return len(s.token.Coordinators) == coordinators
	})
	s.invite = s.say("invite", "--shared", "--dir="+first.dir)
	for i := range 4 {
		v := s.startPeer(s.homeOf(i).start, fmt.Sprint("peer", i), float32(i), fmt.Sprint("--port=", 7500+i), "--no-ask-router")
		s.peers = append(s.peers, v)
	}
	for _, v := range s.peers {
		s.await(v, "placed", func(status trainer.Status) bool { return status.StagePeers == len(s.peers) })
	}
	s.admit(s.peers...)
	return s
}

func (s *storm) homeOf(peer int) *machine { return s.homes[peer%len(s.homes)] }

func (s *storm) boot(c *server) {
	c.process = s.start(c.start, "coordinator", "--dir="+c.dir, "--address="+c.address, "--join="+s.token.Encode(), "--page=off")
}

func (s *storm) bootAll() {
	for _, c := range s.servers {
		s.boot(c)
	}
	s.awaitServing()
}

// awaitServing starts any coordinator again that has exited on a full disk, as its machine would.
func (s *storm) awaitServing() {
	testkit.Eventually(s, "every coordinator serve", func() bool {
		all := true
		for _, c := range s.servers {
			select {
			case <-c.exited:
				s.boot(c)
			default:
			}
			var status coordinator.Status
			all = all && s.ask(c, "/status", &status) == nil && status.Voters == len(s.servers)
		}
		return all
	})
}

func (s *storm) ask(c *server, path string, answer any) error {
	ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
	defer cancel()
	return local.GetJSON(ctx, filepath.Join(c.dir, coordinator.SocketName), path, answer)
}

func (s *storm) kill(servers ...*server) {
	for _, c := range servers {
		c.signal(syscall.SIGKILL)
	}
	for _, c := range servers {
		<-c.exited
		if unlock, err := ledger.LockFolder(ledger.Config{Dir: c.dir}); err == nil { // Its worker has gone too.
			unlock()
		}
	}
}

func (s *storm) copyOf(dir string) string {
	to := testkit.Must(os.MkdirTemp(s.dir, "disk-"))
	testkit.Check(s, exec.Command("cp", "-a", "--sparse=always", dir+"/.", to).Run())
	return to
}

// keepCopy keeps the first two for good, which may be from before the others joined or from before a restore.
func (s *storm) keepCopy(c *server) {
	if c.copies = append(c.copies, s.copyOf(c.dir)); len(c.copies) > 5 {
		i := 2 + s.random.IntN(3)
		testkit.Check(s, os.RemoveAll(c.copies[i]))
		c.copies = slices.Delete(c.copies, i, i+1)
	}
}

// putBack replaces a stopped coordinator's folder by a copy, or with "" by none.
func (s *storm) putBack(c *server, from string) {
	testkit.Check(s, os.RemoveAll(c.dir))
	if from != "" {
		testkit.Check(s, exec.Command("cp", "-a", from, c.dir).Run())
	}
}

func (s *storm) restore() {
	first := s.servers[0]
	s.say("backup", "backup.zip", "--dir="+first.dir)
	s.kill(s.servers...)
	for _, c := range s.servers {
		s.keepCopy(c)
		s.putBack(c, "")
	}
	s.say("restore", "--yes", "backup.zip", "--dir="+first.dir, "--address="+first.address, fmt.Sprint("--coordinators=", len(s.servers)))
	s.keepCopy(first)
	s.bootAll()
}

func (s *storm) linger(most time.Duration) { time.Sleep(time.Duration(s.random.Int64N(int64(most)))) }

// restart kills one coordinator or all, and at times a peer. One comes back on a bad disk, which is what the run allows for.
func (s *storm) restart(turn int) {
	victim := s.servers[s.random.IntN(len(s.servers))]
	down, disk := []*server{victim}, []string{"old", "empty", "full", "old", "empty", "full", "own"}[turn%7]
	if s.random.IntN(3) == 0 {
		down = s.servers
	}
	s.Logf("%s: restart %d, of %d; %s is on its %s disk", time.Now().Format(time.TimeOnly), turn, len(down), victim.address, disk)
	testkit.Check(s, os.RemoveAll(filepath.Join(victim.dir, "set-aside"))) // as its organiser would
	free := func() {}
	if disk == "full" {
		free = smalldisk.Fill(s.T, victim.disk)
	}
	s.linger(time.Second)
	s.kill(down...)
	if i := s.random.IntN(len(s.peers)); s.random.IntN(4) == 0 {
		v := s.peers[i]
		v.signal(syscall.SIGKILL)
		<-v.exited
		v.process = s.start(s.homeOf(i).start, v.Args[1:]...)
	}
	old := ""
	if disk == "old" && len(victim.copies) > 0 {
		old = victim.copies[s.random.IntN(len(victim.copies))]
	}
	switch {
	case disk == "full", disk == "own":
		s.keepCopy(victim)
	case len(s.servers) > 1:
		s.putBack(victim, old)
	default:
		s.tryAlone(victim, old)
	}
	for _, c := range down {
		s.boot(c)
	}
	if disk == "full" {
		s.linger(2 * time.Second)
	}
	free()
	s.awaitServing()
}

// tryAlone starts a lone coordinator on an old disk or none, and puts the right one back once it has found that out.
func (s *storm) tryAlone(c *server, old string) {
	right := s.copyOf(c.dir)
	s.putBack(c, old)
	// As after a reboot, only the peers can tell.
	testkit.Check(s, os.RemoveAll(coordinator.MemoPath(coordinator.MemoryDir, s.token.Authority, c.address)))
	s.boot(c)
	if old == "" {
		s.linger(time.Second)
	} else {
		c.awaitLine(s.T, "The ledger is out of date")
	}
	s.kill(c)
	if strings.Contains(c.logged(), "msg=decided") {
		s.Fatal("it has decided a step on an old disk")
	}
	s.putBack(c, right)
	testkit.Check(s, os.RemoveAll(right))
}

// cut drops packets for a while, in one direction or to one port. Three coordinators must get by with it.
func (s *storm) cut() {
	at := s.random.IntN(len(s.servers))
	others := [][]*machine{s.homes}
	for i, c := range s.servers {
		if i != at {
			others = append(others, []*machine{c.machine})
		}
	}
	to, from, kind := []*machine{s.servers[at].machine}, others[s.random.IntN(len(others))], s.random.IntN(5)
	var ports *netlink.RulePortRange
	switch kind {
	case 0: // all that comes from one coordinator, or from the peers
	case 1: // all that goes to it
		to, from = from, to
	case 2: // its calls, but not its answers
		ports = netlink.NewRulePortRange(stormPort, stormPort+1)
	default: // one port
		port := uint16(stormPort + (kind-3)%len(s.servers))
		from, ports = []*machine{nil}, netlink.NewRulePortRange(port, port)
	}
	s.Logf("%s: cut of kind %d, to %v", time.Now().Format(time.TimeOnly), kind, to[0].ip)
	for _, receiver := range to {
		for _, sender := range from {
			defer receiver.ignore(sender, ports)()
		}
	}
	if s.linger(6 * time.Second); len(s.servers) > 1 {
		s.awaitCommit()
	}
}

// cutAllForLong lasts until TCP would wait for most of a minute before it sent again.
func (s *storm) cutAllForLong() {
	s.Logf("%s: every coordinator is cut off", time.Now().Format(time.TimeOnly))
	for _, c := range s.servers {
		defer c.ignore(nil, nil)()
	}
	time.Sleep(time.Minute)
}

// awaitCommit returns how long it was until two steps had committed, as the first may have been under way.
func (s *storm) awaitCommit() time.Duration {
	s.Helper()
	count := func() int {
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.commits
	}
	began, before := time.Now(), count()
	testkit.Eventually(s, "two commits", func() bool { return count() > before+1 })
	return time.Since(began)
}

func (s *storm) load() (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	every := func(interval time.Duration, do func()) {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(interval) {
				do()
			}
		})
	}
	for _, v := range s.peers {
		every(100*time.Millisecond, func() { s.train(ctx, v) })
		every(200*time.Millisecond, func() { s.deal(v) })
	}
	every(2*time.Second, func() {
		id := rand.Uint64()
		if _, err := coordinator.Revoke(ctx, s.token, &pb.RevokeRequest{Peer: identity.FormatID(id)}); err == nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.revoked = append(s.revoked, id)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func outcomeOf(r *trainer.Receipt) string { return fmt.Sprint(r.Epoch, " ", r.Digest, r.Aborted) }

func (s *storm) train(ctx context.Context, v *volunteer) {
	status, err := v.Status(ctx)
	input := filepath.Join(s.dir, v.name+"-input")
	if err != nil || os.WriteFile(input, filled(v.value+float32(status.Step), values), 0o600) != nil {
		return
	}
	client := v.Client
	client.History = trainer.NoHistory
	reply, _ := client.Average(ctx, status.Step, input, 1) // Only what it is told is judged.
	if reply.Receipt == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	step, outcome := reply.Receipt.Step, outcomeOf(reply.Receipt)
	switch first, told := s.outcomes[step]; {
	case told && first != outcome:
		s.Errorf("step %d has two outcomes: %s, and %s", step, first, outcome)
	case !told && reply.Receipt.Aborted == "":
		s.commits++
	}
	s.outcomes[step] = outcome
}

const samplesInADeal = 10

func (s *storm) deal(v *volunteer) {
	conn, err := net.Dial("unix", v.Socket)
	if err != nil {
		return
	}
	defer conn.Close()
	var reply trainer.Reply
	err = errors.Join(conn.SetDeadline(time.Now().Add(5*time.Second)),
		json.NewEncoder(conn).Encode(trainer.Request{Op: trainer.OpDeal, Count: samplesInADeal}), json.NewDecoder(conn).Decode(&reply))
	if err != nil || reply.Dealt == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.deals, reply.Dealt) { // All have one size.
		s.Errorf("the samples up to %d were dealt twice", reply.Dealt)
	}
	s.deals = append(s.deals, reply.Dealt)
}

// check holds every coordinator against all the revocations, and the steps from well before the last check.
func (s *storm) check() {
	const overlap = 500
	from := s.checked - min(s.checked, overlap)
	for _, c := range s.servers {
		s.mu.Lock()
		revoked, told := slices.Clone(s.revoked), map[uint64]string{}
		for step, outcome := range s.outcomes {
			if step >= from {
				told[step] = outcome
			}
		}
		s.mu.Unlock()
		var receipts []*trainer.Receipt
		var bans *pb.Bans
		conn := testkit.Must(control.Dial(c.address, testkit.Must(s.token.Authority.NewCoordinator()).DialCoordinator()))
		testkit.Eventually(s, "the records of "+c.address, func() bool {
			ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
			defer cancel()
			var err error
			bans, err = pb.NewCoordinatorClient(conn).TradeBans(ctx, &pb.Bans{})
			return err == nil && s.ask(c, fmt.Sprint("/receipts?last=", 4*overlap), &receipts) == nil
		})
		conn.Close()
		for _, receipt := range receipts {
			if s.checked = receipt.Step; told[receipt.Step] == outcomeOf(receipt) {
				delete(told, receipt.Step)
			}
		}
		revoked = slices.DeleteFunc(revoked, func(id uint64) bool { return slices.Contains(bans.Revoked, id) })
		if len(told)+len(revoked) > 0 {
			s.Errorf("%s has lost the outcomes %v and the revocations %x", c.address, told, revoked)
		}
	}
	if s.Failed() {
		s.FailNow()
	}
}
