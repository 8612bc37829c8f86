package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func TestInitChoosesTheTerms(t *testing.T) {
	t.Parallel()
	const far = "--address=192.0.2.1:7300" // init dials nobody
	for flags, want := range map[string]string{
		"--address=127.0.0.1:7300":                               "is a trial",
		"--address=localhost:7300 --coordinators=3":              "is a trial",
		"--address=[::1]:7300":                                   "is a trial",
		far + " --trial":                                         "is a trial",
		far + " --coordinators=3":                                "is in production.\n",
		far + " --coordinators=1":                                "is in production. With one coordinator",
		"--address=127.0.0.1:7300 --production --coordinators=3": "is in production.\n",
	} {
		printed, err := swarmweave(t, t.TempDir(), strings.Fields("init --dir=run "+flags)...)
		if err != nil || !strings.Contains(printed, want) {
			t.Errorf("%s printed %q (%v), want %q", flags, printed, err, want)
		}
		invite := testkit.Must(identity.ParseInvite(printed[strings.LastIndex(printed, "invite1_"):]))
		if isShared := strings.Contains(want, "trial"); isShared != (invite.Person == "") {
			t.Errorf("%s made an invite out to %q", flags, invite.Person)
		}
	}
	dir := t.TempDir()
	wantAdvice(t, dir, "receipts rest on its machine", "--coordinators 3", "init", "--dir=run", far)
	wantAdvice(t, dir, "receipts rest on its machine", "--trial", "init", "--dir=run", "--address=127.0.0.1:7300", "--production")
	wantAdvice(t, dir, "--trial", "--production", "init", "--dir=run", far, "--trial", "--production")
	wantAdvice(t, dir, "not a coordinator's address", "HOST:PORT", "init", "--dir=run", "--address=7300")
	testkit.Must(swarmweave(t, dir, "init", "--dir=run", far, "--coordinators=3")) // the refusals have left nothing behind
	wantAdvice(t, dir, "an invite of their own", "--persons FILE", "invite", "--dir=run")
	testkit.Must(identity.ParseInvite(testkit.Must(swarmweave(t, dir, "invite", "--dir=run", "--shared"))))
}

func TestATrialGoesIntoProductionAndARestoreKeepsThat(t *testing.T) {
	dir, _ := newRun(t)
	start(t, dir, "run", "coordinator")
	eventuallyPrints(t, dir, "is a trial", "status", "--dir=run")
	testkit.Must(swarmweave(t, dir, "backup", "--dir=run", "trial.zip"))
	wantAdvice(t, dir, "receipts rest on its machine", "add --coordinators 1", "set", "--dir=run", "--production")
	wantAdvice(t, dir, "--coordinators 1", "swarmweave resize 3", "set", "--dir=run", "--production", "--coordinators=3")
	wantAdvice(t, dir, "--coordinators", "goes with --production", "set", "--dir=run", "--deadline=1m", "--coordinators=1")
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "init.yaml"), []byte("coordinators: 1"), 0o600))
	testkit.Must(swarmweave(t, dir, "set", "--dir=run", "--deadline=1m", "--config=init.yaml"))
	eventuallyPrints(t, dir, "is a trial", "status", "--dir=run")
	testkit.Must(swarmweave(t, dir, "set", "--dir=run", "--production", "--coordinators=1"))
	eventuallyPrints(t, dir, "is in production", "status", "--dir=run")
	testkit.Must(swarmweave(t, dir, "backup", "--dir=run", "production.zip"))

	restore := func(folder, flags string) []string {
		return strings.Fields("restore --dir=" + folder + " --address=" + testkit.CoordinatorAddress(t) + " " + flags)
	}
	wantAdvice(t, dir, "nothing was restored", "--coordinators", restore("refused", "trial.zip --yes --production")...)
	for folder, c := range map[string]struct{ flags, want string }{
		"kept":   {"production.zip --yes", "is in production"},
		"tried":  {"production.zip --trial", "is a trial"},
		"raised": {"trial.zip --yes --production --coordinators=1", "is in production"},
	} {
		testkit.Must(swarmweave(t, dir, restore(folder, c.flags)...))
		start(t, dir, folder, "coordinator")
		eventuallyPrints(t, dir, c.want, "status", "--dir="+folder)
	}
}
