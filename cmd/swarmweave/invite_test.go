package main

import (
	"encoding/csv"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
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

func TestInvitesFromAList(t *testing.T) {
	dir, _ := newRun(t)
	list := []byte("mail;name\n")
	for i := range 640 {
		list = fmt.Appendf(list, "%d@example.org;Zoë %d\n", i, i)
	}
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "list.csv"), list, 0o600))
	wantAdvice(t, dir, "no invite was made", "--column", "invite", "--dir=run", "--persons=list.csv")
	printed := testkit.Must(swarmweave(t, dir, "invite", "--dir=run", "--persons=list.csv", "--column=name", "--uses=3"))
	rows := testkit.Must(csv.NewReader(strings.NewReader(printed)).ReadAll())[1:]
	if len(rows) != 640 {
		t.Errorf("it printed %d invites", len(rows))
	}
	for i, row := range rows {
		invite := testkit.Must(identity.ParseInvite(row[2]))
		ticket := testkit.Must(invite.Pin.ReadTicket(invite.Ticket))
		if name := fmt.Sprint("Zoë ", i); row[0] != fmt.Sprint(i, "@example.org") || invite.Person != name || ticket.ID != identity.PersonID(name) || ticket.MaxUses != 3 {
			t.Fatalf("%q has %+v", row, ticket)
		}
	}
}
