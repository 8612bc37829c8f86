package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"

	"go.etcd.io/etcd/server/v3/storage/backend"

	"github.com/commonweal/swarmweave/internal/ledger/integrity"
)

// While nobody leads, no majority can vouch for a database, so the members collate theirs. None starts on a database
// that as many contradict as bear out. One that needs another's takes the oldest that the best log continues: the
// others have had those records too, and the rest comes from the log, which no database can spoil.

// A collation is one member's answer about a manifest. It is empty if the member has no database.
type collation struct {
	Address              string
	Cluster              clusterID
	Applied, AppliedTerm uint64
	End                  integrity.Manifest
	// It has had the records of the manifest, or others at that revision. Neither, if it lacks the revision.
	Same, Other bool
}

func (c *contents) collate(address string, cluster clusterID, asked integrity.Manifest) collation {
	answer := collation{Address: address, Cluster: cluster, Applied: c.applied, AppliedTerm: c.appliedTerm, End: c.manifest}
	if asked.Revision <= c.manifest.Revision {
		err := c.history.Matches(asked)
		answer.Same, answer.Other = err == nil, err != nil && !errors.Is(err, integrity.ErrTooOld)
	}
	return answer
}

// isContradictedBy is given the answer about this database's own manifest.
func (c *contents) isContradictedBy(theirs collation) bool {
	if theirs.End.Revision >= c.manifest.Revision {
		return theirs.Other || theirs.End.Revision > c.manifest.Revision && theirs.Applied <= c.applied
	}
	return theirs.Applied >= c.applied || c.collate("", 0, theirs.End).Other
}

func (rep *replica) collateOwn(ctx context.Context, asked integrity.Manifest) (answer collation, err error) {
	rep.mu.RLock()
	if server := rep.server; server != nil {
		rep.mu.RUnlock()
		err = rep.withVerified(ctx, server, func(_ backend.Snapshot, c *contents) {
			answer = c.collate(rep.from, clusterID(server.Cluster().ID()), asked)
		})
		return answer, err
	}
	defer rep.mu.RUnlock()
	if rep.unfit != nil {
		return collation{}, nil
	}
	log, c, err := verifyStopped(rep.folder.dataDir())
	if err != nil {
		return collation{}, err
	}
	return c.collate(rep.from, log.Cluster, asked), nil
}

func (rep *replica) serveCollation(w http.ResponseWriter, request *http.Request) error {
	asked, err := manifestIn(request)
	if err != nil {
		return err
	}
	answer, err := rep.collateOwn(request.Context(), asked)
	if err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(answer)
}

// collateOthers asks those whose logs were compared. It returns the answers that are about the best log's run, and an
// error too if any is missing.
func (rep *replica) collateOthers(ctx context.Context, r resumption, manifest integrity.Manifest) (answers []collation, err error) {
	asked := slices.DeleteFunc(r.best.addresses(), func(address string) bool { return address == rep.from || slices.Contains(r.silent, address) })
	missing := len(asked)
	for data := range rep.callAllWithin(ctx, vouchTimeout, asked, collatePath+queryOf(manifest)) {
		var answer collation
		if json.Unmarshal(data, &answer) != nil {
			continue
		}
		if missing--; answer.Cluster == r.best.Cluster {
			answers = append(answers, answer)
		}
	}
	if missing > 0 {
		err = fmt.Errorf("not all of %v have compared their records: if this lasts, check their disks", asked)
	}
	return answers, err
}

// oldestContinued returns whose database to copy. If the log continues none, that is its own.
func (rep *replica) oldestContinued(ctx context.Context, r resumption, log raftLog) (string, error) {
	answers, err := rep.collateOthers(ctx, r, integrity.Manifest{Revision: math.MaxInt64})
	oldest := collation{Address: r.best.Address, Applied: math.MaxUint64}
	for _, answer := range answers {
		if answer.Applied < oldest.Applied && log.goesOnFrom(answer.Applied, answer.AppliedTerm) {
			oldest = answer
		}
	}
	return oldest.Address, err
}

// vetCopy counts only those for a copy who have had all its records.
func (rep *replica) vetCopy(ctx context.Context, r resumption, source string, c *contents) error {
	answers, err := rep.collateOthers(ctx, r, c.manifest)
	if err != nil {
		return err
	}
	if own, err := rep.collateOwn(ctx, c.manifest); err == nil && own.Cluster == r.best.Cluster {
		answers = append(answers, own)
	}
	return c.weigh(source, answers, func(answer collation) bool { return answer.Same })
}

// vetOwn waits for nobody's disk, since it adds no copy.
func (rep *replica) vetOwn(ctx context.Context, r resumption) error {
	if len(r.best.addresses()) == 1 {
		return nil
	}
	_, c, err := verifyStopped(rep.folder.dataDir())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stallLimit)
	defer cancel()
	answers, _ := rep.collateOthers(ctx, r, c.manifest)
	return c.weigh(rep.from, answers, func(collation) bool { return true })
}

// weigh is nil if more bear a database out, with its holder, than contradict it.
func (c *contents) weigh(holder string, answers []collation, bearsOut func(collation) bool) error {
	votes, against := 1, []string(nil)
	for _, answer := range answers {
		switch {
		case answer.Address == holder:
		case c.isContradictedBy(answer):
			against = append(against, answer.Address)
		case bearsOut(answer):
			votes++
		}
	}
	if votes > len(against) {
		return nil
	}
	return fmt.Errorf("the ledger of %s is not used, as %w %v. If this lasts, no third can say which is right: keep every folder, "+
		"check both machines, move `ledger` out of the faulty one's folder, and restart the coordinators with --force", holder, errContradicted, against)
}
