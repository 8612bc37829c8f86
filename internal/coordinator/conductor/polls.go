package conductor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// Scripts have this long to start before the organiser is told that their stage waits for them.
const scriptsStartWithin = 30 * time.Second

// A Poll has the stages for which an edition has no settings yet, and what trainers have said on those.
type Poll struct {
	Stages []uint32
	Votes  []*pb.Recipe_Vote
}

// AwaitSettings takes the polls by their editions' numbers. Honest trainers wait for those,
// so a key that hands in meanwhile would commit alone.
func (c *Conductor) AwaitSettings(polls map[uint64]Poll) { c.polls = polls }

func (s *stage) edition() *pb.Edition { return s.plan.GetControls().GetEdition() }

func (s *stage) awaitsSettings() bool {
	return slices.Contains(s.polls[s.edition().GetNumber()].Stages, uint32(s.index))
}

// whyNoSettings says for whom the stage has long waited, and what ends that, or is empty.
func (s *stage) whyNoSettings(now time.Time) string {
	edition := s.edition()
	if !s.awaitsSettings() {
		return ""
	}
	if v := s.firstRefused(); v != nil && edition.GetAuthor() == 0 && len(s.polls[edition.GetNumber()].Votes) == 0 {
		return fmt.Sprintf("edition %d has accepted no trainer, and has refused that of %s (%.400s): mend the script, or go back to an earlier edition with `swarmweave set --edition NUMBER`",
			edition.GetNumber(), v.name, v.last.Refusal)
	}
	if len(s.seats) == 0 && edition.GetNumber() == 0 || now.Sub(s.openedAt) < scriptsStartWithin {
		return ""
	}
	if edition.GetAuthor() != 0 {
		return fmt.Sprintf("edition %d takes its settings from the next script that starts at %s: start it, or name another peer with `swarmweave set --recipe-from PEER`",
			edition.Number, s.nameOrID(edition.Author))
	}
	return fmt.Sprintf("its members have not agreed on the settings of edition %d (%s): have them start the published code anew, "+
		"or take one's word with `swarmweave set --recipe-from PEER`", edition.GetNumber(), s.describeVotes())
}

func (s *stage) describeVotes() string {
	const mostNames = 4
	words, camps := map[uint64]string{}, map[string][]string{}
	for _, v := range s.polls[s.edition().GetNumber()].Votes {
		if v.Stage == uint32(s.index) {
			words[v.Id] = fmt.Sprintf("settings %.3x", v.Digest)
		}
	}
	for _, seat := range s.seats {
		word := cmp.Or(words[seat.id], "no word")
		camps[word] = append(camps[word], s.nameOrID(seat.id))
	}
	var all []string
	for _, word := range slices.Sorted(maps.Keys(camps))[:min(len(camps), mostNames)] {
		names := camps[word]
		if len(names) > mostNames {
			names = append(names[:mostNames], fmt.Sprint(len(names)-mostNames, " more"))
		}
		all = append(all, word+" from "+strings.Join(names, ", "))
	}
	return cmp.Or(strings.Join(all, "; "), "none is here")
}

func (c *commons) firstRefused() *volunteer {
	for _, v := range inOrder(c.everybody()) {
		if v.last.GetRefusal() != "" {
			return v
		}
	}
	return nil
}

func (c *commons) nameOrID(id uint64) string {
	if v := c.volunteers[id]; v != nil && v.name != "" {
		return v.name
	}
	return identity.FormatID(id)
}
