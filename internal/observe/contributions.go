package observe

import (
	"github.com/commonweal/swarmweave/internal/ledger/credit"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// A Contribution is what one volunteer has given since the run began.
type Contribution struct {
	Who
	// Machines is 0 unless it is a person's, whose ID is then no peer's.
	Machines uint32 `json:"machines,omitempty"`
	Steps    uint64 `json:"steps"`
	// Samples is the sum of its weights, and Share that as a part of everybody's.
	Samples float64 `json:"samples"`
	Share   float64 `json:"share"`
	// Unit is the word for its samples.
	Unit string `json:"unit"`
	// Aggregated is how many whole vectors its slices add up to.
	Aggregated float64 `json:"aggregated"`
	// Rank is 1 for whoever gave most. Those who gave the same have the same.
	Rank uint32 `json:"rank"`
}

// ContributionsIn puts the ledger's sums into the words of the page.
func ContributionsIn(settings *pb.Settings, lines []*pb.Account_Line) []Contribution {
	contributions, total := []Contribution{}, 0.0
	for _, line := range lines {
		total += line.Weight
	}
	for i, line := range credit.ByPerson(lines) {
		c := Contribution{
			Who: whoIs(line.Id, line.Name), Rank: uint32(i + 1), Machines: line.Machines, Steps: line.Steps, Samples: line.Weight,
			Unit: unitOf(settings), Aggregated: rounded(line.Aggregated),
		}
		if i > 0 && contributions[i-1].Samples == c.Samples {
			c.Rank = contributions[i-1].Rank
		}
		if total > 0 {
			c.Share = line.Weight / total
		}
		contributions = append(contributions, c)
	}
	return contributions
}

// Credited takes the ledger's latest sums.
func (r *Record) Credited(lines []*pb.Account_Line) {
	r.contributions, r.contributionOf = ContributionsIn(r.settings, lines), map[string]int{}
	for i, c := range r.contributions {
		r.contributionOf[c.ID] = i
	}
	for _, line := range lines {
		if p := r.peers[line.Id]; p != nil {
			p.Person = Printable(line.GetPerson())
		}
	}
}

// Contributions lists the volunteers, those who gave most first.
func (r *Record) Contributions() []Contribution { return append([]Contribution{}, r.contributions...) }

// CreditOf is that of a key's person, or else its own. It is empty if neither has any.
func (r *Record) CreditOf(key, person identity.ID) *pb.Credit {
	for _, id := range []identity.ID{person, key} {
		if i, has := r.contributionOf[identity.FormatID(id)]; has {
			c := r.contributions[i]
			return &pb.Credit{Name: c.Name, Machines: c.Machines, Steps: c.Steps, Weight: c.Samples, Unit: c.Unit, Rank: c.Rank, Of: uint32(len(r.contributions))}
		}
	}
	return &pb.Credit{}
}
