// Package credit adds receipts up to what each volunteer has given to a run, so that the sums outlast the receipts. It is pure.
package credit

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/commonweal/swarmweave/internal/ledger/holes"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

// mostLines bounds a stage's record. Beyond it, those who gave least are forgotten.
const mostLines = 20_000

// Add returns a stage's account, which may be nil, after some more of its receipts. It skips those that it has had.
func Add(account *pb.Account, receipts []*pb.Receipt) *pb.Account {
	sums, after, hasGrown := linesOf(account), &pb.Account{LastStep: account.GetLastStep(), Holes: account.GetHoles()}, false
	for _, receipt := range receipts {
		if rest, isNew := holes.After(after.Holes, after.LastStep, receipt); isNew {
			after.LastStep, after.Holes, hasGrown = max(after.LastStep, receipt.Step), rest, true
			sums.addReceipt(receipt)
		}
	}
	if !hasGrown {
		return account
	}
	after.Lines = sums.sorted()[:min(len(sums), mostLines)]
	return after
}

// Total has one line for each volunteer of some stages' accounts, those who gave most first.
func Total(accounts ...*pb.Account) []*pb.Account_Line { return linesOf(accounts...).sorted() }

// ByPerson makes one line of those of each person's machines.
func ByPerson(machines []*pb.Account_Line) []*pb.Account_Line {
	sums := lines{}
	for _, line := range machines {
		if person := line.GetPerson(); person != "" {
			line = pb.ShallowCopy(line)
			line.Id, line.Name, line.Machines = identity.PersonID(person), person, 1
		}
		sums.add(line)
	}
	return sums.sorted()
}

// Claim names the credit of a key or a person. It is withdrawn as an invite is, so that the peers remember that through a restore.
func Claim(id identity.ID) uint64 {
	sum := sha256.Sum256([]byte("swarmweave credit\x00" + identity.FormatID(id)))
	return binary.BigEndian.Uint64(sum[:])
}

// Without leaves out the machines whose claims, or whose persons', are among some that are withdrawn and sorted.
func Without(machines []*pb.Account_Line, withdrawn []uint64) []*pb.Account_Line {
	isStruck := func(id identity.ID) bool {
		_, is := slices.BinarySearch(withdrawn, Claim(id))
		return is
	}
	return slices.DeleteFunc(machines, func(line *pb.Account_Line) bool {
		return len(withdrawn) > 0 && (isStruck(line.Id) || line.GetPerson() != "" && isStruck(identity.PersonID(line.GetPerson())))
	})
}

// A Standing is what a volunteer is shown of their own credit, over the whole run.
type Standing struct {
	Name string `json:"name"`
	// Machines is 0 unless the credit is a person's.
	Machines uint32  `json:"machines,omitempty"`
	Steps    uint64  `json:"steps"`
	Weight   float64 `json:"weight"`
	Unit     string  `json:"unit"`
	Rank     uint32  `json:"rank"`
	Of       uint32  `json:"of"`
}

type lines map[uint64]*pb.Account_Line

func linesOf(accounts ...*pb.Account) lines {
	sums := lines{}
	for _, account := range accounts {
		for _, line := range account.GetLines() {
			sums.add(line)
		}
	}
	return sums
}

func (l lines) add(more *pb.Account_Line) {
	if l[more.Id] == nil {
		l[more.Id] = &pb.Account_Line{Id: more.Id}
	}
	sum := l[more.Id]
	sum.Name, sum.Person, sum.Machines = cmp.Or(more.Name, sum.Name), cmp.Or(sum.Person, more.Person), sum.Machines+more.Machines
	sum.Steps, sum.Weight, sum.Aggregated = sum.Steps+more.Steps, sum.Weight+more.Weight, sum.Aggregated+more.Aggregated
}

// addReceipt adds nothing for an abort, which has neither members nor slices.
func (l lines) addReceipt(receipt *pb.Receipt) {
	for _, member := range receipt.Members {
		l.add(&pb.Account_Line{Id: member.Id, Name: member.Name, Steps: 1, Weight: member.Weight})
	}
	for _, guest := range receipt.Guests {
		l.add(&pb.Account_Line{Id: guest.Id, Name: guest.Name})
	}
	var chunks uint32
	for _, slice := range receipt.Slices {
		chunks = max(chunks, slice.To)
	}
	for _, slice := range receipt.Slices {
		l.add(&pb.Account_Line{Id: slice.Owner, Aggregated: float64(slice.To-slice.From) / float64(chunks)})
	}
	for _, drop := range receipt.Dropped {
		if line := l[drop.Id]; line != nil { // an owner need not be a member
			line.Name = cmp.Or(line.Name, drop.Name)
		}
	}
}

func (l lines) sorted() []*pb.Account_Line {
	return slices.SortedFunc(maps.Values(l), func(a, b *pb.Account_Line) int {
		return cmp.Or(cmp.Compare(b.Weight, a.Weight), cmp.Compare(b.Aggregated, a.Aggregated), cmp.Compare(a.Id, b.Id))
	})
}
