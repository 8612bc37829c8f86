package ledger

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// behindProxy puts each node a round trip away from the others.
func behindProxy(roundTrip time.Duration) func(*node) {
	return func(n *node) {
		n.config.listenAt = shiftPort(testkit.CoordinatorAddress(n.t), 1)
		listener := testkit.Must(net.Listen("tcp", shiftPort(n.config.Address, 1)))
		n.t.Cleanup(func() { listener.Close() })
		go func() {
			for {
				outer, err := listener.Accept()
				if err != nil {
					return
				}
				inner, err := net.Dial("tcp", n.config.listenAt)
				if err != nil {
					outer.Close()
					continue
				}
				go delay(outer, inner, roundTrip/2, roundTrip) // TCP's own handshake takes a round trip.
				go delay(inner, outer, roundTrip/2, 0)
			}
		}()
	}
}

func delay(from, to net.Conn, by, atFirst time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	inFlight := make(chan packet, 4096)
	go func() {
		defer to.Close()
		for p := range inFlight {
			time.Sleep(time.Until(p.due))
			_, _ = to.Write(p.data)
		}
	}()
	defer close(inFlight)
	time.Sleep(atFirst)
	for buffer := make([]byte, 64<<10); ; {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		inFlight <- packet{slices.Clone(buffer[:n]), time.Now().Add(by)}
	}
}

func overEachPath(b *testing.B, run func(*testing.B, []*node)) {
	for _, roundTrip := range []time.Duration{5 * time.Millisecond, 100 * time.Millisecond, 300 * time.Millisecond} {
		b.Run(fmt.Sprint("rtt=", roundTrip), func(b *testing.B) { run(b, newRun(b, 3, behindProxy(roundTrip))) })
	}
}

func reportSpread(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	b.ReportMetric(times[len(times)/2].Seconds()*1000, name+"-median-ms")
	b.ReportMetric(times[len(times)-1].Seconds()*1000, name+"-worst-ms")
}

// BenchmarkCommit has 8 stages commit 8 kB receipts at once.
func BenchmarkCommit(b *testing.B) {
	overEachPath(b, func(b *testing.B, nodes []*node) {
		leader, _, term := lead(nodes)
		commit(b, term, 0, 0)
		electionTerm := leader.server.Term()
		var times []time.Duration
		for step := uint64(0); b.Loop(); step++ {
			var stages sync.WaitGroup
			took, errs := make([]time.Duration, 8), make([]error, 8)
			for stage := range uint32(8) {
				stages.Go(func() {
					began := time.Now()
					errs[stage] = term.Commit(b.Context(), &pb.Receipt{Stage: stage, Step: step, Plan: 1, Digest: make([]byte, 8000)})
					took[stage] = time.Since(began)
				})
			}
			stages.Wait()
			testkit.Check(b, errors.Join(errs...))
			times = append(times, took...)
		}
		reportSpread(b, "commit", times)
		b.ReportMetric(float64(leader.server.Term()-electionTerm), "elections")
	})
}

// BenchmarkFailover times, from the leader's death, the election and the claim of a Term; then the dead one's return.
func BenchmarkFailover(b *testing.B) {
	overEachPath(b, func(b *testing.B, nodes []*node) {
		var elected, claimed, rejoined []time.Duration
		for b.Loop() {
			leader, others, _ := lead(nodes)
			time.Sleep(grace + time.Second) // Let the leader settle, and the last to rejoin open its streams.
			began, electionTerm := time.Now(), leader.server.Term()
			leader.kill()
			eventually(b, "a leader", func() bool {
				return slices.ContainsFunc(others, func(n *node) bool { _, self := n.Leader(); return self })
			})
			elected = append(elected, time.Since(began))
			lead(others)
			claimed = append(claimed, time.Since(began))
			b.Logf("elected after %v, in %d ballots", elected[len(elected)-1], others[0].server.Term()-electionTerm)
			began = time.Now()
			open(leader)
			rejoined = append(rejoined, time.Since(began))
			awaitVoters(nodes)
		}
		reportSpread(b, "elected", elected)
		reportSpread(b, "claimed", claimed)
		reportSpread(b, "rejoined", rejoined)
	})
}

func BenchmarkEnrol640(b *testing.B) {
	overEachPath(b, func(b *testing.B, nodes []*node) {
		for b.Loop() {
			ticket := nodes[0].Authority().SignTicket(time.Time{}, 640)
			var crowd sync.WaitGroup
			errs := make([]error, 640)
			for i := range errs {
				crowd.Go(func() { errs[i] = nodes[i%3].Enrol(b.Context(), ticket, newVolunteer()) })
			}
			crowd.Wait()
			testkit.Check(b, errors.Join(errs...))
		}
	})
}

// BenchmarkFullStore commits 1000 rounds of 8 kB receipts and tidies, again and again. Then a member restarts.
func BenchmarkFullStore(b *testing.B) {
	nodes := newRun(b, 3)
	leader, others, term := lead(nodes)
	commit(b, term, 0, 0)
	for from := uint64(0); b.Loop(); from += 1000 {
		var stages sync.WaitGroup
		errs := make([]error, 8)
		for stage := range uint32(8) {
			stages.Go(func() {
				for step := from; step < from+1000 && errs[stage] == nil; step++ {
					errs[stage] = term.Commit(b.Context(), &pb.Receipt{Stage: stage, Step: step, Plan: 1, Digest: make([]byte, 8000)})
				}
			})
		}
		stages.Wait()
		testkit.Check(b, errors.Join(append(errs, leader.maintain(b.Context(), defaultRetention))...))
		b.Logf("%d MB after %d rounds", leader.server.Backend().Size()/1e6, from+1000)
	}
	others[0].kill()
	began := time.Now()
	open(others[0])
	b.ReportMetric(time.Since(began).Seconds(), "rejoined-s")
}
