package outside_test

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// A home is a run with one peer on the coordinator's server, and one behind a router.
type home struct {
	*swarm
	router       *router
	server, peer *volunteer
}

func newHome(t *testing.T, speaks string, flags ...string) *home {
	h := &home{router: newRouter(t, speaks, 7300, 7500), swarm: newSwarm(t, serverIP+":7300", "--trial")}
	h.server = h.startPeer((*exec.Cmd).Start, "server", 1, "--port=7500")
	h.await(h.server, "reachable", isReachable)
	h.peer = h.startPeer(h.router.startAtHome, "home", 2, flags...)
	h.await(h.peer, "placed", func(status trainer.Status) bool { return status.Joined })
	return h
}

func isReachable(status trainer.Status) bool { return status.Reachable }

func (h *home) wantToOwnSoon() {
	h.Helper()
	h.await(h.peer, "reachable", isReachable)
	h.admit(h.server, h.peer)
	// With the server's peer gone, only the one at home can aggregate, and the newcomer must dial it.
	sender := h.startPeer((*exec.Cmd).Start, "sender", 3, "--port=0", "--declared-mbit=0")
	h.await(sender, "placed", func(status trainer.Status) bool { return status.Joined })
	h.server.signal(syscall.SIGTERM)
	<-h.server.exited
	h.admit(h.peer, sender)
	h.wantCommit(h.peer, sender)
}

func TestAPeerAsksItsRouterForAPort(t *testing.T) {
	t.Parallel()
	for _, speaks := range []string{"NAT-PMP", "UPnP"} {
		t.Run(speaks, func(t *testing.T) {
			if !isolated(t) {
				return
			}
			h := newHome(t, speaks)
			h.wantToOwnSoon()
			h.peer.signal(syscall.SIGTERM)
			if <-h.peer.exited; h.router.openPorts() > 0 || !strings.Contains(h.peer.logged(), "by "+speaks) {
				t.Error("it left its port open, or did not say how it got one")
			}
		})
	}
}

func TestAPeerThatGetsNoPortDialsOut(t *testing.T) {
	t.Parallel()
	for speaks, flag := range map[string]string{"neither": "--ask-router", "UPnP": "--no-ask-router"} {
		t.Run(flag[2:], func(t *testing.T) {
			if !isolated(t) {
				return
			}
			h := newHome(t, speaks, flag)
			testkit.Eventually(t, "it give up", func() bool { return strings.Contains(h.peer.logged(), "nothing can dial this peer") })
			h.admit(h.server, h.peer)
			h.wantCommit(h.server, h.peer)
			if asked := h.router.asked.Load(); (asked > 0) != (flag == "--ask-router") {
				t.Errorf("the router was asked %d times", asked)
			}
		})
	}
}

func TestAPeerWakesUpAtANewAddress(t *testing.T) {
	if !isolated(t) {
		return
	}
	h := newHome(t, "NAT-PMP")
	h.await(h.peer, "reachable", isReachable)
	h.admit(h.server, h.peer)
	h.peer.signal(syscall.SIGSTOP)
	h.router.move("203.0.113.9")
	h.wantDropped(h.wantCommit(h.server), h.peer.id, "silent", "")
	h.peer.signal(syscall.SIGCONT)
	woke := time.Now()
	testkit.Eventually(t, "the port forwarded again", func() bool { return h.router.openPorts() > 0 })
	if t.Log("it had a port again after", time.Since(woke)); !strings.Contains(h.peer.logged(), "has a new address") {
		t.Error("it did not notice the move")
	}
	h.wantToOwnSoon()
}
