package ledger

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/storage/backend"

	"github.com/commonweal/swarmweave/internal/ledger/integrity"
)

// A copy that passes every check may still differ from the others, and a follower that differs from the leader's
// manifest cannot tell who is wrong. If each then took the leader's copy in turn, a wrong leader would overwrite all.
// So a leader's copy replaces no other until a majority has the same records.

// vouchTimeout lets a slow disk read a full ledger.
const vouchTimeout = time.Minute

// gatherVouchers is nil if a majority of the voters, without the caller, has the records that this leader has.
func (rep *replica) gatherVouchers(ctx context.Context, caller string) error {
	server := rep.member()
	if server == nil {
		return errMemberStopped
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go rep.cancelIfDeposed(ctx, server, cancel)
	var own integrity.Manifest
	if err := rep.withVerified(ctx, server, func(_ backend.Snapshot, c *contents) { own = c.manifest }); err != nil {
		return err
	}
	voters := votersAmong(server.Cluster().Members())
	missing := len(voters) / 2
	delete(voters, caller)
	path := fmt.Sprintf("%s?manifest=%d,%d", vouchPath, own.Revision, own.Digest)
	answers := rep.callAllWithin(ctx, vouchTimeout, slices.Collect(maps.Keys(voters)), path)
	for ; missing > 0; missing-- {
		if _, vouched := <-answers; !vouched {
			return fmt.Errorf("no majority vouches for the records of %s: if this lasts, read the others' logs", rep.from)
		}
	}
	return nil
}

// serveVouch succeeds if this member's records, at the revision of the caller's manifest, are those that it describes.
func (rep *replica) serveVouch(_ http.ResponseWriter, request *http.Request) error {
	var theirs integrity.Manifest
	if _, err := fmt.Sscanf(request.FormValue("manifest"), "%d,%d", &theirs.Revision, &theirs.Digest); err != nil {
		return err
	}
	server := rep.member()
	if server == nil {
		return errMemberStopped
	}
	if err := rep.confirm(request.Context(), server); err != nil {
		return err
	}
	var mismatch error
	if err := rep.withVerified(request.Context(), server, func(_ backend.Snapshot, c *contents) { mismatch = c.history.Matches(theirs) }); err != nil {
		return err
	}
	if mismatch != nil {
		rep.log.Warn("not vouching for the leader's copy of the ledger; if this lasts, check both machines", "error", mismatch)
	}
	return mismatch
}
