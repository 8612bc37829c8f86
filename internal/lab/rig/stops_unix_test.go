//go:build unix

package rig

import (
	"context"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/lab/scenario"
	"github.com/commonweal/swarmweave/internal/test/testkit"
)

type powerSwitch struct {
	network
	offs int
}

func (s *powerSwitch) PowerOff(int) { s.offs++ }

// deafProcess ignores SIGTERM.
func deafProcess(t *testing.T) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), "sh", "-c", `trap "" TERM; echo; exec sleep 600`)
	cmd.SysProcAttr = ownGroup()
	printed := testkit.Must(cmd.StdoutPipe())
	testkit.Check(t, cmd.Start())
	testkit.Must(printed.Read(make([]byte, 1)))
	return cmd
}

func TestOneThatWillNotLeaveIsKilledOnceAndItsTrainerHasItsTime(t *testing.T) {
	for do, wantTrainer := range map[scenario.Action]time.Duration{scenario.Leave: 30 * time.Second, scenario.Yield: 5 * time.Second} {
		cmd := deafProcess(t)
		synctest.Test(t, func(t *testing.T) {
			power, began := &powerSwitch{}, time.Now()
			r := &Rig{Config: Config{Scenario: &scenario.Scenario{Work: scenario.Work{MicrobatchTokens: 1}}}, network: power}
			p := &process{cmd: cmd, trainee: &trainee{}}
			p.ctx, p.cancel = context.WithCancel(t.Context())
			p.trainee.ctx, p.trainee.cancel = context.WithCancel(p.ctx)

			r.stop(p, scenario.Fault{Do: do, ForS: 60})
			if <-p.trainee.ctx.Done(); time.Since(began) != wantTrainer {
				t.Errorf("%s: the trainer had %v", do, time.Since(began))
			}
			r.tasks.Wait()
			if r.kill(p); time.Since(began) != 30*time.Second || power.offs != 1 {
				t.Errorf("%s: after %v the power was cut %d times", do, time.Since(began), power.offs)
			}
		})
		if err := cmd.Wait(); err == nil || err.Error() != "signal: killed" {
			t.Errorf("%s: it ended with %v", do, err)
		}
	}
}
