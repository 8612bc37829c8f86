package observe

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/commonweal/swarmweave/internal/observe/view"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A Repair is a peer whose microbatches others have had to take over.
type Repair struct {
	Who
	Fault        string `json:"fault"`
	Microbatches int    `json:"microbatches"`
	// Text can follow its name.
	Text string `json:"text"`

	// isChurn is true of a peer that has only gone, as volunteers do all the time.
	isChurn bool
}

var faultWords = map[pb.Fault]string{
	pb.Fault_FAULT_ABSENCE:       "fell silent or restarted",
	pb.Fault_FAULT_FAILURE:       "has a trainer that froze or ended",
	pb.Fault_FAULT_UNDELIVERED:   "did not get its gradient through",
	pb.Fault_FAULT_REFUSAL:       "made numbers that could not be used",
	pb.Fault_FAULT_CONTRADICTION: "gave a false account of its work",
}

func repairsOf(stored []*pb.Repair) (repairs []Repair) {
	for _, r := range stored {
		text := cmp.Or(faultWords[r.Fault], "lost its place")
		if r.Cells > 0 {
			text += fmt.Sprintf(", so others took over %d of its microbatches", r.Cells)
		}
		repairs = append(repairs, Repair{whoIs(r.Id, r.Name), view.Fault(r.Fault), int(r.Cells), text, r.Fault == pb.Fault_FAULT_ABSENCE})
	}
	return repairs
}

// sidelined names the peers that are there, and do no microbatches or have lately had theirs taken over.
// That strains a run only if they are many of its peers.
func (r *Record) sidelined(o Overview) (strains, remarks []string) {
	const mostNamed = 5
	whys := map[Who]string{}
	noteRepairs := func(step uint64, repairs []Repair) {
		for _, repair := range repairs {
			if !repair.isChurn {
				whys[repair.Who] = fmt.Sprintf("In step %d, %s %s.", step, repair.Name, repair.Text)
			}
		}
	}
	for _, round := range r.recent() {
		noteRepairs(round.Step, round.Repairs)
	}
	for index, stage := range r.glance.GetStages() {
		noteRepairs(stage.Step, o.Stages[index].Repairs)
		for _, seat := range stage.Seats {
			if who := whoIs(seat.Id, seat.Name); isBenched(seat) {
				whys[who] = strings.TrimSpace(fmt.Sprintf("%s %s gets no microbatches, as %s.", whys[who], who.Name, Printable(seat.Benched)))
			}
		}
	}
	named := slices.Sorted(maps.Values(whys))
	if more := len(named) - mostNamed; more > 0 {
		named = append(named[:mostNamed], fmt.Sprintf("The list of peers has %d more such.", more))
	}
	if float64(len(whys)) > manyOut*float64(o.Peers[Member]+o.Peers[Out]) {
		return named, nil
	}
	return nil, named
}

func isBenched(seat *pb.Glance_Seat) bool {
	return seat.Benched != "" && !seat.Guest && !seat.Silent && !seat.Idled
}
