package main

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/release"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/trainer"
)

func TestCreditAndBansAreForAPerson(t *testing.T) {
	dir := testkit.Must(os.MkdirTemp("", "persons-"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	t.Parallel()
	must := func(arguments ...string) string {
		return testkit.Must(swarmweave(t, dir, append(arguments, "--dir=run")...))
	}
	must("init", "--values=10", "--address="+testkit.CoordinatorAddress(t))
	shared := must("invite")
	start(t, dir, "run", "coordinator")
	first, second := must("invite", "--uses=1", "--person=Zoë @ home"), must("invite", "--uses=1", "--person= zoe\u0308\u00a0@ HOME\r")
	joining := func(invite, name string) []string {
		return []string{"peer", invite, "--name=" + name, "--port=0", "--no-ask-router", "--up-limit-mbit=8"}
	}
	machines := map[string][]string{"desk": joining(first, "desk"), "laptop": joining(second, "laptop"), "namesake": joining(shared, "Zoë @ home")}
	for folder, arguments := range machines {
		start(t, dir, folder, arguments...)
	}
	eventuallyPrints(t, dir, "Peers: 3 at work", "status", "--dir=run")
	wantAdvice(t, dir, "uses are spent", "organiser", append(joining(first, "one more"), "--dir=spent")...)
	input := filepath.Join(dir, "input")
	testkit.Check(t, os.WriteFile(input, make([]byte, 40), 0o600))
	var trainers sync.WaitGroup
	for folder := range machines {
		trainers.Go(func() {
			testkit.Must(trainer.Client{Socket: filepath.Join(dir, folder, trainer.SocketName)}.Average(t.Context(), 1, input, 1))
		})
	}
	trainers.Wait()
	if printed := must("contributions"); !regexp.MustCompile(`\(machines: 2\).* 66.7%.*\nZoë @ home +[0-9a-f]{16} .* 33.3%`).MatchString(printed) {
		t.Errorf("the contributions are\n%s", printed)
	}
	eventuallyPrints(t, dir, "with 2 machines", "contributions", "--html", "--dir=run")
	eventuallyPrints(t, dir, "2 tokens or samples in the whole run, rank 1 of 2", "status", "--dir=laptop")
	eventuallyPrints(t, dir, "1 tokens or samples in the whole run, rank 2 of 2", "status", "--dir=namesake")
	if printed := eventuallyPrints(t, dir, "zoë @ HOME", "peers", "--dir=run"); strings.Count(printed, " "+release.Version+" ") != 3 {
		t.Errorf("the peers are\n%s", printed)
	}

	for _, name := range []string{"Zoë @ home", "ZOË @ home"} {
		wantAdvice(t, dir, "is a person", "--person", "revoke", name, "--dir=run")
	}
	eventuallyPrints(t, dir, "had joined with one: 2", "revoke", "ZOË @ home", "--person", "--dir=run")
	eventuallyPrints(t, dir, "Peers: 1 at work", "status", "--dir=run")
	eventuallyPrints(t, dir, "(machines: 2)", "contributions", "--dir=run")
	must("revoke", "ZOË @ home", "--person", "--and-its-credit")
	eventuallyPrints(t, dir, "100.0%", "contributions", "--dir=run")
	eventuallyPrints(t, dir, "rank 1 of 1", "status", "--dir=namesake")
	for _, invite := range []string{first, second} {
		wantAdvice(t, dir, "withdrawn", "organiser", append(joining(invite, "new key"), "--dir=again")...)
	}
	start(t, dir, "other", joining(shared, "other")...)
	eventuallyPrints(t, dir, "Peers: 2 at work", "status", "--dir=run")
	wantAdvice(t, dir, "--person needs a name", "printable", "invite", "--person= ", "--dir=run")
}

func TestANameOrAnInviteMeansOneThing(t *testing.T) {
	dir := testkit.Must(os.MkdirTemp("", "names-"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	t.Parallel()
	must := func(arguments ...string) string {
		return testkit.Must(swarmweave(t, dir, append(arguments, "--dir=run")...))
	}
	must("init", "--values=10", "--address="+testkit.CoordinatorAddress(t))
	start(t, dir, "run", "coordinator")
	enrol := func(folder, name, invite string) error {
		_, err := peer.Enrol(t.Context(), peer.Config{
			Dir: filepath.Join(dir, folder), Name: name, Invite: testkit.Must(identity.ParseInvite(invite)), Log: slog.New(slog.DiscardHandler),
		})
		return err
	}
	shared, hers, archives := must("invite"), must("invite", "--person=Ada"), must("invite", "--archive")
	testkit.Check(t, errors.Join(enrol("ben", "ben", shared), enrol("eve", "ben\u3164 ", shared), enrol("a", "ada", hers), enrol("b", "laptop", hers)))
	wantAdvice(t, dir, `2 are called "ben"`, "give an ID", "revoke", "ben", "--dir=run")
	wantAdvice(t, dir, "is a person", "machine's ID", "revoke", "ada", "--dir=run")
	wantAdvice(t, dir, `joined as "ben"`, "--name", "peer", shared, "--dir=ben", "--port=0", "--name=bo")
	wantAdvice(t, dir, `is for "Ada"`, "identity.json", "peer", hers, "--dir=ben", "--port=0")

	must("revoke", "laptop", "--and-its-invite")
	if enrol("thief", "thief", hers) == nil || enrol("c", "new", must("invite", "--person=Ada")) != nil {
		t.Error("not just the laptop's invite was withdrawn")
	}

	if enrol("d", "archive", shared) == nil || enrol("e", "dan", archives) == nil {
		t.Error("an invite serves for both an archive and a volunteer")
	}
	start(t, dir, "kept", "archive", archives, "--port=0")
	testkit.Eventually(t, "an archive enrolled without the run's key", func() bool {
		saved, err := identity.Load(filepath.Join(dir, "kept"))
		return err == nil && saved.Name == identity.ArchiveName
	})
}

func TestAChangeThatTheRunCannotTakeIsRefused(t *testing.T) {
	dir := testkit.Must(os.MkdirTemp("", "set-"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	t.Parallel()
	testkit.Must(swarmweave(t, dir, "init", "--dir=run", "--values=10", "--address="+testkit.CoordinatorAddress(t)))
	start(t, dir, "run", "coordinator")
	eventuallyPrints(t, dir, "That holds", "set", "--least-version=v0.1.0", "--dir=run")
	for flags, want := range map[string][2]string{
		"--microbatches=0":            {"--microbatches", "from 1"},
		"--microbatches=8":            {"without --microbatches", "their own batches"},
		"--noise=NaN":                 {"--noise", "from 0.001"},
		"--noise=0.1":                 {"neither --noise nor --target", "a new run"},
		"--noise=0.1 --target=1s":     {"both", "one of them"},
		"--edition=3":                 {"no edition 3", "its newest is 0"},
		"--edition=0 --recipe-from=a": {"makes a new edition", "one of them"},
		"--recipe-from=nobody":        {`0 are called "nobody"`, "swarmweave peers"},
		"--least-version=new":         {"--least-version", "three numbers"},
		"--least-version=999.0.0":     {"newer than this coordinator", "upgrade"},
	} {
		wantAdvice(t, dir, want[0], want[1], strings.Fields("set --dir=run "+flags)...)
	}
}
