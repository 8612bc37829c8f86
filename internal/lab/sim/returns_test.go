package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

func TestAWorkerThatIsBackWorksInTheNextStepThatOpens(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*machine, time.Duration){
		"a hang":  func(m *machine, lasts time.Duration) { hang(m.w, m, m.w.now+lasts) },
		"a sleep": func(m *machine, lasts time.Duration) { m.w.strikeOne(m, sleep, lasts) },
	} {
		for _, lasts := range []time.Duration{12 * time.Second, 40 * time.Second} {
			p := newPaced(t, 2, 4, 512, &pb.Pipeline{Microbatches: 200, ActivationBytes: 50_000, Overlap: true})
			away := p.stages[1][1]
			p.play(p.now + 3*time.Second)
			strike(away, lasts)
			p.play(p.now + lasts + time.Second)
			p.commit(3) // two are open
			members := p.ledger.receipts[1][p.ledger.lastStep(1)-1].Members
			if !slices.ContainsFunc(members, func(m *pb.Receipt_Member) bool { return p.byID[m.Id] == away && m.Weight > 0 }) {
				t.Errorf("after %s of %v, the members are %v", name, lasts, members)
			}
		}
	}
}
