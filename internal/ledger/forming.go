package ledger

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/commonweal/swarmweave/internal/ledger/integrity"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
)

// A disk on which its founder is the only member cannot know whether others joined later. So a run says from the start
// how many coordinators it will have. With several, a lone founder confirms nothing; with one, nobody joins until it is resized.

var (
	errMadeForOne = errors.New("this run was made for one coordinator, so no other may join: run `swarmweave resize 3` there first")
	errOutgrown   = errors.New("this disk is from before the other coordinators joined")
)

// readOwn lets read look up keys in a member's own database.
func (rep *replica) readOwn(ctx context.Context, server *etcdserver.EtcdServer, read func(get func(key string) ([]byte, error)) error) error {
	return whileRunning(ctx, server, func(ctx context.Context) error {
		return read(func(key string) ([]byte, error) {
			found, err := server.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(key), Serializable: true})
			if err != nil {
				return nil, fmt.Errorf("cannot read the run's %s: %w", key, err)
			} else if len(found.Kvs) == 0 {
				return nil, fmt.Errorf("cannot read the run's %s: %w", key, records.ErrNoRecord)
			}
			value, err := integrity.Unseal(found.Kvs[0])
			if err = damaged("the database", err); err != nil {
				rep.quarantine(server, err)
			}
			return value, err
		})
	})
}

func (rep *replica) readCouncil(ctx context.Context, server *etcdserver.EtcdServer) (council *pb.Council, err error) {
	err = rep.readOwn(ctx, server, func(get func(string) ([]byte, error)) (err error) {
		council, err = records.ReadCouncil(get)
		return err
	})
	return council, err
}

// madeFor returns the number of coordinators with which the run was created or restored, or that it has been resized to.
func (rep *replica) madeFor(ctx context.Context, server *etcdserver.EtcdServer) (int, error) {
	council, err := rep.readCouncil(ctx, server)
	return int(council.GetFormed()), err
}

// votersNeeded is a majority once the run has begun. Until then it is so many that the rest and the founder's first disk are none.
func (rep *replica) votersNeeded(ctx context.Context, server *etcdserver.EtcdServer, wanted int) (count int, err error) {
	count = wanted/2 + 1
	err = rep.readOwn(ctx, server, func(get func(string) ([]byte, error)) error {
		isNew, err := records.IsAsFounded(get)
		if isNew {
			count = min(wanted, wanted+2-count)
		}
		return err
	})
	return count, err
}

// checkFormed says why a member that has caught up may not answer yet, or is nil.
func (rep *replica) checkFormed(ctx context.Context, server *etcdserver.EtcdServer) error {
	wanted, err := rep.madeFor(ctx, server)
	if err != nil {
		return err
	}
	needed, err := rep.votersNeeded(ctx, server, wanted)
	own := reportRunning(server, rep.from)
	if err != nil || len(own.Voters) >= needed {
		return err
	}
	if err := pause(ctx, announceInterval); err != nil { // Asking more often would slow those who are joining.
		return err
	}
	rep.summonFormer(ctx, server)
	if len(rep.outgrownBy(ctx, server)) > 0 {
		return errOutgrown
	}
	own = reportRunning(server, rep.from)
	return fmt.Errorf("%d of the run's %d coordinators have joined, and it serves nobody until %d have: start the others, "+
		"with the token from `swarmweave invite --coordinator` if they are new", len(own.Voters), wanted, needed)
}

// outgrownBy returns the reports that show a running member's disk to be from before others joined, or from before a restore.
func (rep *replica) outgrownBy(ctx context.Context, server *etcdserver.EtcdServer) []report {
	leader, reports := rep.survey(ctx, rep.hearOf())
	if leader != nil {
		reports = append(reports, *leader)
	}
	own := reportRunning(server, rep.from) // Somebody may have joined meanwhile.
	// One that joined this founding may know of its own promotion before the founder does.
	return slices.DeleteFunc(reports, func(other report) bool { return !other.outgrew(own) || other.Cluster == own.Cluster })
}

// summonFormer calls the backup's coordinators while a restored run lacks some. Their tokens may name none that is left.
func (rep *replica) summonFormer(ctx context.Context, server *etcdserver.EtcdServer) {
	members := addressesOf(server.Cluster().Members())
	absent := slices.DeleteFunc(slices.Clone(rep.folder.former), func(address string) bool { return slices.Contains(members, address) })
	if len(absent) == 0 {
		return
	}
	if wanted, err := rep.madeFor(ctx, server); err == nil && len(members) < wanted {
		rep.announce(ctx, absent, summonPath)
	}
}

func (rep *replica) serveSummons(_ http.ResponseWriter, request *http.Request) {
	if from := request.Header.Get(fromHeader); CheckAddress(from) == nil {
		rep.summoner.Store(&from)
	}
}

// heedSummons is the last resort of a coordinator that neither has a ledger nor has found one, since the caller may be
// no more than a trial of a backup.
func (rep *replica) heedSummons() {
	if from := rep.summoner.Load(); from != nil && !rep.foundLedger && !rep.folder.hasLedger() {
		rep.hearOf(*from)
	}
}
