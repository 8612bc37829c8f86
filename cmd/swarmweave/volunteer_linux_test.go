package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// startVolunteer joins a new run.
func startVolunteer(t *testing.T, env []string, arguments ...string) (dir string, process *exec.Cmd) {
	dir = testkit.Must(os.MkdirTemp("", "limits-"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	testkit.Must(swarmweave(t, dir, "init", "--dir=run", "--values=10", "--address="+testkit.CoordinatorAddress(t)))
	start(t, dir, "run", "coordinator")
	invite := testkit.Must(swarmweave(t, dir, "invite", "--dir=run"))
	process = command(t.Context(), dir, append([]string{"volunteer", invite, "--dir=ada", "--port=0", "--no-ask-router", "--trainers=1"}, arguments...)...)
	process.Env = append(process.Env, env...)
	testkit.Check(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // it was killed
	return dir, process
}

func receive[T any](t *testing.T, from <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-from:
	case <-time.After(testkit.Patience):
		t.Fatal("nothing came")
	}
	return value
}

func TestAScriptsDownloadsKeepToTheLimits(t *testing.T) {
	t.Parallel()
	type visit struct {
		what, from string
		at         time.Time
	}
	visits := make(chan visit, 100)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		visits <- visit{r.Method, strings.Split(r.RemoteAddr, ":")[0], time.Now()}
		if r.URL.Path == "/large" {
			_, _ = w.Write(make([]byte, 3_000_000))
		}
	}))
	defer server.Close()
	const script = "import sys, urllib.request\nfor url in sys.argv[1:]: urllib.request.urlopen(url).read()"
	startVolunteer(t, []string{"HTTPS_PROXY=" + server.URL, "NO_PROXY=", "no_proxy="}, "--bind=127.0.0.5", "--down-limit-mbit=8",
		"python3", "-c", script, server.URL+"/large", "https://site.invalid")
	first, second := receive(t, visits), receive(t, visits)
	if got := fmt.Sprintln(first.what, first.from, second.what, second.from); got != "GET 127.0.0.5 CONNECT 127.0.0.5\n" {
		t.Errorf("the server and the proxy saw %s", got)
	}
	if took := second.at.Sub(first.at); took < 3*time.Second/2 { // a busy machine only makes it longer
		t.Errorf("3 MB took %v at 1 MB/s", took)
	}
}

func TestAScriptsChildrenEndWithTheVolunteer(t *testing.T) {
	t.Parallel()
	for _, ending := range []syscall.Signal{syscall.SIGHUP, syscall.SIGKILL} {
		listener := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
		defer listener.Close()
		testkit.Check(t, listener.SetDeadline(time.Now().Add(testkit.Patience)))
		child := fmt.Sprintf("import socket; socket.create_connection(('127.0.0.1', %d)).recv(1)", listener.Addr().(*net.TCPAddr).Port)
		_, process := startVolunteer(t, nil, "sh", "-c", `python3 -c "$0"; echo done`, child)
		line := testkit.Must(listener.Accept())
		defer line.Close()
		if ending == syscall.SIGHUP && signal.Ignored(ending) {
			continue // the tests run under nohup
		}
		testkit.Check(t, process.Process.Signal(ending))
		line.SetDeadline(time.Now().Add(testkit.Patience))
		if _, err := bufio.NewReader(line).ReadByte(); !errors.Is(err, io.EOF) {
			t.Errorf("after %v the child lives on: %v", ending, err)
		}
	}
}

func TestARestingVolunteerSaysSo(t *testing.T) {
	t.Parallel()
	now, metrics := time.Now().UTC(), testkit.CoordinatorAddress(t)
	hours := now.Add(-time.Hour).Format("15:04-") + now.Add(time.Hour).Format("15:04")
	dir, _ := startVolunteer(t, []string{"TZ=JST-9"}, "--hours="+hours, "--metrics="+metrics, "true")
	eventuallyPrints(t, dir, "outside this machine's hours", "status", "--dir=ada")
	eventuallyServes(t, "http://"+metrics+"/healthz", "alive")
}

func TestAVolunteerWhoseCapIsSpentRestsUntilItsNewBillingDay(t *testing.T) {
	t.Parallel()
	today, folder := time.Now().UTC().Truncate(24*time.Hour), testkit.Must(os.MkdirTemp("", "cap-"))
	t.Cleanup(func() { os.RemoveAll(folder) })
	spent := fmt.Sprintf(`{"used_bytes": 1000000000, "ends": %q}`, today.AddDate(0, 0, 20).Format(time.RFC3339))
	testkit.Check(t, os.WriteFile(folder+"/traffic.json", []byte(spent), 0o600))
	day := today.AddDate(0, 0, 3)
	dir, _ := startVolunteer(t, []string{"TZ=UTC"}, "--dir="+folder, "--monthly-gb=1", fmt.Sprint("--billing-day=", day.Day()), "true")
	eventuallyPrints(t, dir, "--monthly-gb; back "+day.Format("Mon 2 Jan"), "status", "--dir="+folder)
}

func TestTheOrganiserSeesWhyAVolunteerFails(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	const driver = "#!/bin/sh\ncase $1 in *name) echo 'GPU-1, Tiny 100';; *memory.total) echo '0, GPU-1, 8000';; esac\n"
	testkit.Check(t, os.WriteFile(home+"/nvidia-smi", []byte(driver), 0o700))
	dir, _ := startVolunteer(t, []string{"HOME=" + home, "PATH=" + home + ":" + os.Getenv("PATH"), "CUDA_VISIBLE_DEVICES=0"},
		"sh", "-c", `printf 'a secret\nOSError: no %s/data/a.bin\033[2J\n' "$HOME"; exit 3`)
	var printed string
	testkit.Eventually(t, "the error in the status", func() bool {
		printed, _ = swarmweave(t, dir, "status", "--dir=run")
		return strings.Contains(printed, "1 still fail")
	})
	if !strings.Contains(printed, "\"OSError: no …/a.bin\ufffd[2J (exit status 3)\"") || !strings.Contains(printed, "on Tiny 100 (1)") || strings.Contains(printed, "secret") {
		t.Error(printed)
	}
}
