package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"

	"github.com/commonweal/swarmweave/internal/controls"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

// To resize a run is to write one record, the council. Whoever leads then brings the members into line with it, a change
// at a time, so any coordinator may be killed anywhere (journal/691-resizing.md).
//
// The number that a coordinator needs before it serves falls before any vote is taken, and rises after the votes are given.

const mostCoordinators = 9

var (
	// ErrRegroups means that the ledger must be closed and opened again, before others can join it.
	ErrRegroups  = errors.New("the run is to have more than one coordinator")
	errDismissed = errors.New("the run has shed this coordinator: erase its folder, which holds the run's key. To take it back, first make room with `swarmweave resize`")
)

// Resize says how many coordinators the run is to have, and which of its present ones are to go.
func (l *Ledger) Resize(ctx context.Context, count uint32, without []string) (*pb.Council, error) {
	voters := votersAmong(l.server.Cluster().Members())
	var refusal error
	council, err := l.ChangeCouncil(ctx, func(kept *pb.Council) *pb.Council {
		next := &pb.Council{Formed: min(kept.Formed, count), Wanted: count, Dismissed: union(without)}
		if hasRoom := int(count) > len(staying(l.Coordinators(), kept)); !hasRoom || count < kept.Wanted || len(without) > 0 { // or else it takes those back that were shed
			next.Dismissed = union(kept.Dismissed, without)
		}
		if refusal = checkResize(kept, next, slices.Sorted(maps.Keys(voters)), l.Coordinators(), l.IsSound); refusal != nil {
			return kept
		}
		return next
	})
	return council, errors.Join(err, refusal)
}

// checkResize refuses a council that the run could not get to, or not without standing still.
func checkResize(kept, next *pb.Council, voters, members []string, isSound func(string) bool) error {
	staying := staying(voters, next)
	sound := len(slices.DeleteFunc(slices.Clone(staying), func(address string) bool { return !isSound(address) }))
	for _, address := range next.Dismissed {
		if !slices.Contains(members, address) && !slices.Contains(kept.Dismissed, address) {
			return fmt.Errorf("%w as %s: it has %v", errNoSuchMember, address, members)
		}
	}
	switch count := int(next.Wanted); {
	case count < 1 || count > mostCoordinators:
		return fmt.Errorf("a run can have from 1 to %d coordinators: 3 survive the loss of one, and 5 of two", mostCoordinators)
	case len(voters) > 1 && (count == 1 || len(staying) < 2):
		return errors.New("a run of several coordinators keeps two at least: only `swarmweave backup` and `restore --coordinators 1` make it one")
	case len(staying) > count:
		return fmt.Errorf("name %d of %v with --without, to go", len(staying)-count, staying)
	case len(staying) <= int(next.Formed)/2:
		return fmt.Errorf("only %d of %d would be left: have their successors join first", len(staying), next.Formed)
	case len(staying) < len(voters) && sound <= len(staying)/2:
		return fmt.Errorf("only %d of %v, which would be left, are up: start the rest first", sound, staying)
	}
	return nil
}

func staying(addresses []string, council *pb.Council) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(address string) bool { return slices.Contains(council.Dismissed, address) })
}

// TendCouncil makes the next change that the council calls for, if this coordinator leads. Unless the error is
// ErrRegroups, the next call tries again.
func (l *Ledger) TendCouncil(ctx context.Context) error {
	council, err := l.CouncilAtHand(ctx)
	if err != nil || !l.Leads() {
		return err
	}
	if council.Wanted > 1 && clusterID(l.server.Cluster().ID()).madeForOne() {
		if err := l.replica.changeFolder(func(f *folder) { f.alone, f.grows = false, true }); err != nil {
			return err
		}
		return ErrRegroups
	}
	members := l.Coordinators()
	going := slices.DeleteFunc(slices.Clone(council.Dismissed), func(address string) bool { return !slices.Contains(members, address) })
	if slices.Contains(going, l.Address()) {
		l.resignTo(staying(l.Heard(), council))
		return nil
	}
	for _, address := range going {
		if err = l.shed(ctx, address); err == nil {
			return nil
		}
	}
	if voters := uint32(l.Voters()); len(going) == 0 && min(voters, council.Wanted) > council.Formed {
		_, err = l.ChangeCouncil(ctx, func(kept *pb.Council) *pb.Council {
			return &pb.Council{Formed: max(kept.Formed, min(voters, kept.Wanted)), Wanted: kept.Wanted, Dismissed: kept.Dismissed}
		})
	}
	return err
}

// shed takes a member's vote, if those that are left can go on without it.
func (l *Ledger) shed(ctx context.Context, address string) error {
	_, err := l.replica.changeMembers(ctx, address, func(ctx context.Context, server *etcdserver.EtcdServer, member *membership.Member) error {
		council, err := l.CouncilAtHand(ctx)
		if err != nil || member == nil || !slices.Contains(council.Dismissed, address) {
			return err
		}
		left := votersAmong(server.Cluster().Members())
		delete(left, address)
		count := len(left)
		maps.DeleteFunc(left, func(address string, _ types.ID) bool { return !l.IsSound(address) })
		if !member.IsLearner && (len(left) <= count/2 || count <= max(1, int(council.Formed)/2)) {
			return errStays
		}
		if _, err = server.RemoveMember(ctx, uint64(member.ID)); err == nil {
			l.replica.log.Info("shed a coordinator", "address", address)
		}
		return err
	})
	return err
}

// checkWelcome says why a leader does not admit a coordinator, or is nil.
func (rep *replica) checkWelcome(ctx context.Context, server *etcdserver.EtcdServer, address string) error {
	switch council, err := rep.readCouncil(ctx, server); {
	case err != nil:
		return err
	case council.Wanted == 1:
		return errMadeForOne
	case slices.Contains(council.Dismissed, address):
		return errDismissed
	case clusterID(server.Cluster().ID()).madeForOne():
		return fmt.Errorf("%w, and will admit them in a moment", ErrRegroups)
	}
	return nil
}

// checkRelease keeps out a coordinator that would find itself too old only once it has a vote, and take the majority with it.
func (rep *replica) checkRelease(ctx context.Context, server *etcdserver.EtcdServer, userAgent string) error {
	return rep.readOwn(ctx, server, func(get func(string) ([]byte, error)) error {
		latest, err := records.ReadControls(get)
		if tooOld := controls.CheckLevel(latest, wire.ParseVersions(userAgent).Newest); err == nil && tooOld != nil {
			return refusal{tooOld.Error(), errDismissed} // at which any release gives up
		}
		return err
	})
}

// dueForVotes returns the learners to promote when one has caught up. Two voters stand still if either stops, so
// a lone one that serves gives no vote until it can give two.
func (rep *replica) dueForVotes(ctx context.Context, server *etcdserver.EtcdServer, caller *membership.Member) (due []types.ID, _ error) {
	council, err := rep.readCouncil(ctx, server)
	if err != nil {
		return nil, err
	} else if council.Wanted == 1 {
		return nil, errMadeForOne
	} else if council.Formed > 1 || council.Wanted == 2 || len(votersAmong(server.Cluster().Members())) > 1 {
		return []types.ID{caller.ID}, nil
	}
	rep.caughtUpAt[caller.ID] = time.Now()
	for _, member := range server.Cluster().Members() {
		if member.IsLearner && time.Since(rep.caughtUpAt[member.ID]) < electionTicks*tick {
			due = append(due, member.ID)
		}
	}
	if len(due) < 2 {
		return nil, errors.New("it has caught up, and gets its vote together with the next coordinator that joins")
	}
	return due, nil
}

// stopIfLeftBehind stops a member that the run goes on without. Raft tells neither one that was shed while it was cut
// off, nor a lone one on a disk from before the others joined. Opening the ledger again then rejoins, or is refused.
func (l *Ledger) stopIfLeftBehind(ctx context.Context) {
	rep, own := l.replica, reportRunning(l.server, l.Address())
	if len(own.Voters) == 1 {
		for _, other := range rep.outgrownBy(ctx, l.server) {
			if other.End.Generation == own.End.Generation { // A restore announces itself.
				rep.quarantine(l.server, outdatedError("this ledger is from before others joined, as "+other.Address+" has"))
			}
		}
	} else if own.Leader == "" {
		leader, _ := rep.survey(ctx, l.Coordinators())
		if leader != nil && leader.Cluster == own.Cluster && leader.Voters[own.Address] != l.server.MemberID() && leaderOf(l.server) == "" {
			rep.log.Info("the other coordinators no longer count this one", "leader", leader.Address)
			l.server.HardStop()
		}
	}
}

// AskCoordinators returns those that have a vote, by the leader's word. Dir is the folder of any, even one that was shed.
func AskCoordinators(ctx context.Context, dir string) ([]string, error) {
	f, err := readFolder(dir)
	if err != nil {
		return nil, err
	}
	caller, err := newCaller(f)
	if err != nil {
		return nil, err
	}
	defer caller.client.CloseIdleConnections()
	for _, address := range f.coordinators {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		response, err := caller.call(ctx, address, reportPath) // A survey would leave out the folder's own.
		if err != nil {
			continue
		}
		defer response.Body.Close()
		var r report
		if json.NewDecoder(response.Body).Decode(&r) == nil && r.Leader == r.Address {
			return slices.Sorted(maps.Keys(r.Voters)), nil
		}
	}
	return nil, errors.New("no coordinator leads")
}
