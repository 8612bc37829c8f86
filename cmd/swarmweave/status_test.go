package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// start runs a daemon until the test ends, with its log in NAME.log.
func start(t *testing.T, dir, name string, arguments ...string) (kill func() error) {
	cmd := command(t.Context(), dir, append(arguments, "--dir="+name)...)
	log := testkit.Must(os.Create(filepath.Join(dir, name+".log")))
	defer log.Close()
	cmd.Stderr = log
	testkit.Check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // it was killed
	return cmd.Process.Kill
}

func eventuallyPrints(t *testing.T, dir, words string, arguments ...string) (printed string) {
	t.Helper()
	testkit.Eventually(t, fmt.Sprintf("%q from %v", words, arguments), func() bool {
		time.Sleep(50 * time.Millisecond) // each try is a process
		printed, _ = swarmweave(t, dir, arguments...)
		return strings.Contains(printed, words)
	})
	return printed
}

func eventuallyServes(t *testing.T, url, words string) {
	t.Helper()
	testkit.Eventually(t, fmt.Sprintf("%q at %s", words, url), func() bool {
		response, err := http.Get(url)
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return response.StatusCode == http.StatusOK && strings.Contains(string(body), words)
	})
}

func TestEveryCoordinatorShowsTheRun(t *testing.T) {
	dir, first := testkit.Must(os.MkdirTemp("", "status-")), testkit.CoordinatorAddress(t) // t.TempDir may be too long for a socket
	t.Cleanup(func() { os.RemoveAll(dir) })
	t.Parallel()
	second, metrics := testkit.CoordinatorAddress(t), testkit.CoordinatorAddress(t)
	testkit.Must(swarmweave(t, dir, "init", "--dir=first", "--values=10", "--coordinators=3", "--address="+first))
	wantAdvice(t, dir, "no coordinator answers", "start it", "status", "--dir=first")
	wantAdvice(t, dir, "not a coordinator's folder", "swarmweave peer", "status")
	invite := strings.TrimSpace(testkit.Must(swarmweave(t, dir, "invite", "--dir=first")))
	wantAdvice(t, dir, "refused", "whether the run is up", "doctor", invite, "--dir=ada")

	join := "--join=" + testkit.Must(swarmweave(t, dir, "invite", "--dir=first", "--coordinator"))
	killFirst := start(t, dir, "first", "coordinator", "--log-format=json")
	start(t, dir, "second", "coordinator", "--address="+second, join)
	start(t, dir, "third", "coordinator", "--address="+testkit.CoordinatorAddress(t), join, "--page=off")
	eventuallyPrints(t, dir, "No peer is here", "status", "--dir=second")
	eventuallyPrints(t, dir, "No peer is here", "status", "--dir=third")

	testkit.Check(t, os.WriteFile(filepath.Join(dir, "peer.yaml"), []byte("invite: "+invite+"\nport: 0\nask-router: false\nup-limit-mbit: 8\n"), 0o600))
	examined, _ := swarmweave(t, dir, "doctor", "--config=peer.yaml", "--dir=ada", "--name=ada")
	for _, words := range []string{first + " answers", "enrolled as ada", "others can dial TCP port", "Mbit/s up and", "free, and writes"} {
		if !strings.Contains(examined, words) {
			t.Errorf("the doctor does not say %q:\n%s", words, examined)
		}
	}
	start(t, dir, "ada", "peer", "--config=peer.yaml", "--metrics="+metrics)
	start(t, dir, "ben", "peer", "--config=peer.yaml", "--name=ben")
	eventuallyPrints(t, dir, "Peers: 2 at work", "status", "--dir=second")
	eventuallyServes(t, "http://"+metrics+"/readyz", "ready")

	input := filepath.Join(dir, "input")
	testkit.Check(t, os.WriteFile(input, make([]byte, 40), 0o600))
	var trainers sync.WaitGroup
	handIn := func(name string) {
		trainers.Go(func() {
			if _, err := (trainer.Client{Socket: filepath.Join(dir, name, trainer.SocketName), Loss: new(float32(2.5))}).Average(t.Context(), 1, input, 1); err != nil {
				t.Error(err)
			}
		})
	}
	handIn("ada")
	eventuallyPrints(t, dir, "[....", "status", "--dir=ada")
	eventuallyPrints(t, dir, "averaging", "status", "--dir=second")
	handIn("ben")
	trainers.Wait()

	for name, address := range map[string]string{"first": first, "second": second} {
		eventuallyServes(t, "http://"+usualPageAddress("", address)+"/metrics", `swarmweave_rounds_total{outcome="committed"} 1`)
		eventuallyServes(t, "http://"+usualPageAddress("", address)+"/metrics", "swarmweave_loss 2.5\n")
		eventuallyServes(t, "http://"+usualPageAddress("", address)+"/metrics", "swarmweave_samples_total 2\n")
		eventuallyServes(t, "http://"+usualPageAddress("", address)+"/api/contributions", `"name":"ben","steps":1,"samples":1,"share":0.5`)
		eventuallyPrints(t, dir, "The loss was 2.5 in step 1.", "status", "--dir="+name)
		eventuallyPrints(t, dir, "50.0%", "contributions", "--dir="+name)
		eventuallyPrints(t, dir, ", at step 2 under plan", "status", "--dir="+name)
		eventuallyPrints(t, dir, `"rounds": 1`, "peers", "--json", "--dir="+name)
	}
	eventuallyServes(t, "http://"+metrics+"/metrics", "swarmweave_peer_step 2")
	eventuallyPrints(t, dir, "others can dial the running peer's port", "doctor", "--config=peer.yaml", "--dir=ada")
	var receipts []trainer.Receipt
	testkit.Check(t, json.Unmarshal([]byte(testkit.Must(swarmweave(t, dir, "receipts", "--json", "--last=1", "--dir=second"))), &receipts))
	eventuallyPrints(t, dir, receipts[0].Digest[:12], "receipts", "--dir=first")
	for line := range strings.Lines(string(testkit.Must(os.ReadFile(filepath.Join(dir, "first.log"))))) {
		if !json.Valid([]byte(line)) {
			t.Errorf("a line of the log is not JSON: %s", line)
		}
	}

	testkit.Check(t, killFirst())
	eventuallyPrints(t, dir, "1 coordinator of 3 missing ("+first, "status", "--dir=second")
	eventuallyServes(t, "http://"+usualPageAddress("", second)+"/api/round/0/1", `"name":"ada"`)
}

func TestTheShellCompletesCommandsAndFlags(t *testing.T) {
	t.Parallel()
	for line, want := range map[string]string{"swarmweave doc": "doctor\n", "swarmweave peer --up-l": "--up-limit-mbit\n"} {
		cmd := command(t.Context(), t.TempDir())
		cmd.Env = append(cmd.Env, "COMP_LINE="+line)
		if got, err := cmd.Output(); err != nil || string(got) != want {
			t.Errorf("%q was completed to %q (%v)", line, got, err)
		}
	}
}

func TestCoordinatorsComeTogetherBeforeTheRunHasARecipe(t *testing.T) {
	dir, second := testkit.Must(os.MkdirTemp("", "status-")), testkit.CoordinatorAddress(t)
	t.Cleanup(func() { os.RemoveAll(dir) })
	t.Parallel()
	testkit.Must(swarmweave(t, dir, "init", "--dir=first", "--coordinators=3", "--address="+testkit.CoordinatorAddress(t)))
	join := "--join=" + testkit.Must(swarmweave(t, dir, "invite", "--dir=first", "--coordinator"))
	start(t, dir, "first", "coordinator")
	start(t, dir, "second", "coordinator", "--address="+second, join)
	start(t, dir, "third", "coordinator", "--address="+testkit.CoordinatorAddress(t), join)
	if printed := eventuallyPrints(t, dir, "is standing by", "status", "--dir=second"); !strings.Contains(printed, "waits for its first trainer") {
		t.Errorf("status does not say what the run waits for:\n%s", printed)
	}
}
