package main

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func TestTheOrganiserHearsOfInvitesThatEnd(t *testing.T) {
	dir, _ := newRun(t)
	start(t, dir, "run", "coordinator")
	invite := func(flags ...string) identity.Invite {
		return testkit.Must(identity.ParseInvite(testkit.Must(swarmweave(t, dir, append([]string{"invite", "--dir=run"}, flags...)...))))
	}
	enrol := func(with identity.Invite) error {
		_, err := peer.Enrol(t.Context(), peer.Config{Dir: t.TempDir(), Name: "ada", Invite: with, Log: slog.New(slog.DiscardHandler)})
		return err
	}
	if usual := invite(); !testkit.Must(usual.Pin.ReadTicket(usual.Ticket)).Expires.IsZero() {
		t.Error("the default invite expires")
	}
	testkit.Check(t, enrol(invite("--expires=23h")))
	eventuallyPrints(t, dir, "has enrolled 1 peer expires in", "status", "--dir=run")
	few := invite("--uses=2")
	testkit.Check(t, enrol(few))
	eventuallyPrints(t, dir, "1 of its 2 uses left", "status", "--dir=run")
	testkit.Check(t, enrol(few))
	for why, with := range map[string]identity.Invite{"the invite's 2 uses are spent": few, "the invite expired at": invite("--expires=1ns")} {
		if err := enrol(with); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("got %v, want %q", err, why)
		}
		if printed := eventuallyPrints(t, dir, why, "status", "--dir=run"); !strings.Contains(printed, "turned away") || !strings.Contains(printed, "swarmweave invite") {
			t.Errorf("status says\n%s", printed)
		}
	}
}
