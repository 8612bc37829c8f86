package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/etcd/client/pkg/v3/types"
)

// A position is where a log ends. Of two logs, the one that ends later holds all that was confirmed in the other.
type position struct {
	// Generation rises with each restore from a backup.
	Generation  uint64
	Term, Index uint64
}

func (p position) compare(q position) int {
	return cmp.Or(cmp.Compare(p.Generation, q.Generation), cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// A report is what a coordinator tells one that wants to rejoin: who leads, or else what its log holds.
type report struct {
	Address string
	Leader  string
	Running bool

	Member       types.ID // Zero if it has no log.
	End          position
	ElectionTerm uint64              // The latest in which it may have voted.
	Voters       map[string]types.ID // By address, as of the end of its log.
	// FormerVoters are those before the log's last change of members, if that may never have been confirmed.
	FormerVoters map[string]types.ID
	Cluster      clusterID
	// Copied means that its files are not those that it last ran on.
	Copied bool `json:",omitempty"`
	// Remembered means that its machine's memory shows the log to be as it last ran: see memory.go.
	Remembered bool `json:",omitempty"`
}

// addresses are those of all who may vote.
func (r report) addresses() []string {
	return union(slices.Collect(maps.Keys(r.Voters)), slices.Collect(maps.Keys(r.FormerVoters)))
}

// outgrew says whether other's log is from before a restore, or a founder's from before anyone joined. It can tell
// because a run with two voters never goes back to one, except by a restore.
func (r report) outgrew(other report) bool {
	if r.End.Generation != other.End.Generation {
		return r.End.Generation > other.End.Generation
	}
	return len(other.Voters) == 1 && len(r.Voters) > 1
}

// electing says whether the members that run are a majority without the one that asks.
func electing(reports []report) bool {
	running := slices.DeleteFunc(slices.Clone(reports), func(r report) bool { return !r.Running || r.Voters[r.Address] != r.Member })
	return len(running) > 0 && len(running) > len(running[0].Voters)/2
}

// A resumption says how a member may start when nobody leads.
type resumption struct {
	// member is the identity under which the others count its vote.
	member types.ID
	// electionTerm is later than any in which a vote that it has forgotten can have elected anyone.
	electionTerm uint64
	// best is the report of a log that holds all that was confirmed. Unless that is its own, it must copy it first.
	best report
	// silent are the voters that did not answer.
	silent []string
}

// A word is the organiser's on the disks that answer.
type word int

const (
	noWord word = iota
	// None was put back. That says nothing for one that is empty or damaged.
	vouched
	// Whatever they lack is given up.
	forced
)

// compareLogs decides, when nobody leads, whether own's member may start. The error says what it waits for.
//
// A disk cannot prove that it is fresh. But whatever was confirmed is on a majority of disks, so among enough logs to
// meet every majority twice, the one that ends last holds it all, even if one disk has been rolled back. Once is enough
// for logs that memory bears out.
func compareLogs(own report, others []report, given word) (resumption, error) {
	start := resumption{best: own}
	reports := map[string]report{}
	for _, r := range append([]report{own}, others...) {
		reports[r.Address] = r
		start.electionTerm = max(start.electionTerm, firstTermOfNextEra(r.ElectionTerm))
		// A lone founder confirms nothing, but each of its starts makes its log end later.
		if r.outgrew(start.best) || (r.End.compare(start.best.End) > 0 && !start.best.outgrew(r)) {
			start.best = r
		}
	}
	if start.best.Member == 0 {
		return resumption{}, errors.New("no coordinator with a copy of the ledger answers: start one, or check --join")
	}
	if start.member = start.best.Voters[own.Address]; start.member == 0 {
		return resumption{}, errors.New("this coordinator has no vote, so the others must elect a leader: see that they are up")
	}

	// While a change of voters is unconfirmed, the former ones may have gone on without this log.
	for _, voters := range []map[string]types.ID{start.best.Voters, start.best.FormerVoters} {
		if err := checkEnough(voters, start.best.Cluster, reports, given); len(voters) > 0 && err != nil {
			return resumption{}, err
		}
	}
	start.silent = slices.DeleteFunc(start.best.addresses(), func(address string) bool { return reports[address].Address != "" })
	return start, nil
}

// checkEnough is nil if the reports meet every majority of the voters twice, or once with logs that are remembered.
func checkEnough(voters map[string]types.ID, cluster clusterID, reports map[string]report, given word) error {
	var intact, exposed int // A disk is exposed as empty, damaged or old if it does not know its own identity, or is a copy.
	var remembered int
	var silent []string
	for address, member := range voters {
		switch r, answered := reports[address]; {
		case !answered:
			silent = append(silent, address)
		case r.Member == member && (!r.Copied || given == vouched):
			if intact++; r.Remembered && r.Cluster == cluster { // A founder's first disk runs under another.
				remembered++
			}
		default:
			exposed++
		}
	}
	count := len(voters)
	majority := count/2 + 1
	enough := min(count, count-majority+2)
	slices.Sort(silent)
	switch {
	case intact+exposed < majority:
		return fmt.Errorf("only %d of %d coordinators answer: start %v; if they are gone for good, make a "+
			"backup from the newest folder and restore it", intact+exposed, count, silent)
	case given == forced || given == vouched && intact >= majority || remembered >= majority || intact+min(exposed, 1) >= enough:
		return nil
	case len(silent) == 0:
		return fmt.Errorf("%d of %d disks are empty, damaged or out of date, or their files are copies, so receipts may be lost: bring back "+
			"their folders, or restart the coordinators with --recover, for the peers to give them back, or else with --force", exposed, count)
	case given == vouched:
		return fmt.Errorf("%d of the disks that answer are empty, damaged or out of date, so receipts may be only on the others: start %v; "+
			"if they are gone for good, restart the rest with --recover, for the peers to give them back, or else with --force", exposed, silent)
	}
	return fmt.Errorf("%d of %d logs must be compared, in case one disk is out of date: start %v; if "+
		"they are gone for good and no disk was rolled back, restart the rest with --up-to-date", enough, count, silent)
}
