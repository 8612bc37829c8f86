package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"

	"github.com/commonweal/swarmweave/internal/ledger/integrity"
	"github.com/commonweal/swarmweave/internal/ledger/records"
)

// A copy that passes every check may still differ from the others, and a follower that differs from the leader's
// manifest cannot tell who is wrong. If each then took the leader's copy in turn, a wrong leader would overwrite all.
// So a leader's copy replaces no other, and its manifest is not written, until a majority has the same records.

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
	return rep.poll(ctx, server, own, true, caller)
}

var errContradicted = errors.New("its records differ from another coordinator's")

// dissent is the answer of a member whose records differ. One that agrees says nothing.
const dissent = "differs"

// poll is nil if a majority of the voters has the records of a manifest. That is this member's own, or one that it has
// been sent. Failing that, the error is errContradicted if any has other records.
func (rep *replica) poll(ctx context.Context, server *etcdserver.EtcdServer, manifest integrity.Manifest, own bool, except string) error {
	voters := votersAmong(server.Cluster().Members())
	missing, why := len(voters)/2+1, records.ErrUnknown
	if own {
		missing--
	}
	delete(voters, except)
	path := vouchPath + queryOf(manifest) + "&cluster=" + server.Cluster().ID().String()
	for answers := rep.callAllWithin(ctx, vouchTimeout, slices.Collect(maps.Keys(voters)), path); missing > 0; {
		switch answer, answered := <-answers; {
		case !answered:
			return fmt.Errorf("no majority vouches for the leader's copy (%w): if this lasts, read the others' logs", why)
		case string(answer) == dissent:
			why = errContradicted
		default:
			missing--
		}
	}
	return nil
}

func queryOf(m integrity.Manifest) string {
	return fmt.Sprintf("?manifest=%d,%d", m.Revision, m.Digest)
}

func manifestIn(request *http.Request) (m integrity.Manifest, err error) {
	_, err = fmt.Sscanf(request.FormValue("manifest"), "%d,%d", &m.Revision, &m.Digest)
	return m, err
}

// serveVouch says whether this member's records, at the revision of the caller's manifest, are those that it describes.
func (rep *replica) serveVouch(w http.ResponseWriter, request *http.Request) error {
	theirs, err := manifestIn(request)
	if err != nil {
		return err
	}
	server := rep.member()
	if server == nil {
		return errMemberStopped
	}
	if request.FormValue("cluster") != server.Cluster().ID().String() {
		return errors.New("this coordinator is on a disk from another time")
	}
	if err := rep.confirm(request.Context(), server); err != nil {
		return err
	}
	var mismatch error
	if err := rep.withVerified(request.Context(), server, func(_ backend.Snapshot, c *contents) { mismatch = c.history.Matches(theirs) }); err != nil {
		return err
	}
	if mismatch == nil || errors.Is(mismatch, integrity.ErrTooOld) {
		return mismatch
	}
	rep.log.Warn("not vouching for the leader's copy of the ledger; if this lasts, check both machines", "error", mismatch)
	_, err = io.WriteString(w, dissent)
	return err
}
