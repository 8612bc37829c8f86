package peer

import (
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/trainer"
)

// fileNames notes what the trainer calls the inputs of a hand-in, before that can count. So neither a call that is cut
// short nor a restart hides whose values a receipt has.
func (c *call) fileNames(handIn uint64, folds bool) {
	const mostNamed = 64
	var stands uint64
	c.tell(func(time.Time) { stands = c.member.HandedIn(c.Step) })
	names := c.Names
	if folds { // so it has those of the last one too
		names = slices.Concat(c.namesIn(stands), names)
	}
	if len(names) == 0 {
		return
	}
	c.mu.Lock()
	if d, stands := &c.dossier, c.member.HandedIn(c.Step); stands == 0 || stands == handIn || c.Op == trainer.OpContribute {
		d.named = append(d.named, &pb.Dossier_Input{Step: c.Step, HandIn: handIn, Names: names})
		if len(d.named) > mostNamed {
			d.named = withoutOne(d.named)
		}
		d.change()
	}
	c.mu.Unlock()
	c.awaitFiled()
}

// withoutOne drops the oldest entry of an earlier step. If all are of one, it drops the newest, as the first may stand.
func withoutOne(named []*pb.Dossier_Input) []*pb.Dossier_Input {
	if last := len(named) - 1; named[0].Step == named[last].Step {
		return named[:last]
	}
	return named[1:]
}

// namesIn lists the inputs of one of the peer's hand-ins for the call's step.
func (c *call) namesIn(handIn uint64) (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, input := range c.dossier.named {
		if input.Step == c.Step && input.HandIn == handIn {
			names = append(names, input.Names...)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
