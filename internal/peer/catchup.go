package peer

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/allreduce/member"
	"github.com/commonweal/swarmweave/internal/checkpoint/history"
	"github.com/commonweal/swarmweave/internal/checkpoint/replica"
	"github.com/commonweal/swarmweave/internal/peer/core"
	"github.com/commonweal/swarmweave/internal/quick"
	"github.com/commonweal/swarmweave/trainer"
)

func (c *call) audit(results []*member.Result) {
	if fails := slices.ContainsFunc(results, c.failsAudit); !fails {
		c.tell(func(time.Time) { c.flow.Audited() })
	}
}

func (c *call) failsAudit(result *member.Result) bool {
	defer quick.Hurry()()
	c.mu.Lock()
	reading := result.Reading()
	c.mu.Unlock()
	return !c.passes(result, reading.Audit())
}

// load has the reply give the trainer a state, if its file is sound.
func (c *call) load(leg core.Load) error {
	s, file := leg.File.Snapshot, leg.File.File.(stateFile)
	if file.IsDeleted() || file.IsReplaced() {
		c.passes(leg.Result, []int{0})
		return nil
	}
	path, err := c.deliverState(file.Name(), leg.Leg, leg.Reading)
	if path == "" {
		return err
	}
	if may, err := c.mayLoad(leg.File); !may {
		return err
	}
	c.reply = trainer.Reply{State: &trainer.State{Stage: int(s.Stage), Step: s.Step, Path: path, Sum: formatSum(c.sum)}, History: history.Format(s.History), Again: leg.Again}
	if s.Step == 0 {
		c.reply.History, c.reply.State.Checked = history.Format(replica.StartOf(s)), c.checked()
	}
	c.tell(func(time.Time) { c.flow.Loaded() })
	return nil
}
