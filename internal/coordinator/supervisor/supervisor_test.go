//go:build linux

package supervisor

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
)

func TestAWorkerIsRestartedOnlyAfterARecoverableCrash(t *testing.T) {
	t.Parallel()
	const crash = `printf 'working\npanic: oh\n\ngoroutine 1\n' >&2; exit 2`
	for name, c := range map[string]struct {
		first       string
		recoverable bool
		want        string
	}{
		"an error":           {"echo error >&2; exit 1", true, "error\nexit 1"},
		"a bug":              {crash, false, "working\npanic: oh\n\ngoroutine 1\nexit 2"},
		"a kill":             {"kill -9 $$", false, "exit 137"},
		"a recoverable one":  {crash, true, "working\nagain\nexit 0"},
		"a recoverable kill": {"kill -9 $$", true, "again\nexit 0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var printed strings.Builder
			code, err := Job{
				Command: func(restarted bool) *exec.Cmd {
					if restarted {
						return exec.Command("sh", "-c", "echo again >&2")
					}
					return exec.Command("sh", "-c", c.first)
				},
				Recoverable: func(string) bool { return c.recoverable },
				Stderr:      &printed,
			}.Run(t.Context())
			if got := fmt.Sprint(printed.String(), "exit ", code); got != c.want || err != nil {
				t.Errorf("got %q (%v), want %q", got, err, c.want)
			}
		})
	}
}

func TestAWorkerIsAskedToStop(t *testing.T) {
	t.Parallel()
	ctx, stop := context.WithCancel(t.Context())
	stop()
	job := Job{Command: func(bool) *exec.Cmd { return exec.Command("sh", "-c", "cat; exit 7") }, Stderr: t.Output()}
	if code, err := job.Run(ctx); code != 7 || err != nil {
		t.Errorf("it ended with %d (%v)", code, err)
	}
}
