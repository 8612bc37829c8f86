package ledger

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

var (
	errProposed     = errors.New("the removal has been proposed, and may yet take effect")
	errNoSuchMember = errors.New("the run has no such coordinator")
	errStays        = errors.New("it keeps its vote")
)

// Retire takes the vote of the stopped coordinator at address, so that majorities are counted without it. Dir is the
// folder of any coordinator. The retired one still has the run's key: if it is ever started, it joins again.
func Retire(ctx context.Context, dir, address string) error {
	if CheckAddress(address) != nil {
		return fmt.Errorf("%q is not an address: give the HOST:PORT with which the coordinator was started", address)
	}
	f, err := readFolder(dir)
	if err != nil {
		return err
	}
	caller, err := newCaller(f)
	if err != nil {
		return err
	}
	defer caller.client.CloseIdleConnections()
	caller.from = address // Members are changed at their own request.
	if err = caller.retire(ctx, f.coordinators); !errors.Is(err, errProposed) {
		return err
	}
	// It may take effect at any time, so only a leader's plain answer says how it has ended.
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for pause(ctx, announceInterval) == nil {
		switch err := caller.retire(ctx, f.coordinators); {
		case err == nil, errors.Is(err, errNoSuchMember):
			return nil
		case errors.Is(err, errStays):
			return err
		}
	}
	return fmt.Errorf("%w: once most coordinators are up, `swarmweave status` says whether it has", errProposed)
}

func (c caller) retire(ctx context.Context, coordinators []string) error {
	leader, _ := c.survey(ctx, coordinators)
	if leader == nil {
		return fmt.Errorf("no other coordinator leads: stop the one at %s, see that most of them are up, and try again", c.from)
	}
	response, err := c.call(ctx, leader.Address, retirePath)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (rep *replica) serveRetire(_ http.ResponseWriter, request *http.Request) error {
	address := request.Header.Get(fromHeader)
	answer, answers := <-rep.callAll(request.Context(), []string{address}, announcePath)
	if answers && string(answer) == address { // Its name may lead to its successor by now.
		return fmt.Errorf("%w: that coordinator is running, and would join again at once: stop it for good first", errStays)
	}
	_, err := rep.changeMembers(request.Context(), address, func(ctx context.Context, server *etcdserver.EtcdServer, retiree *membership.Member) error {
		voters := votersAmong(server.Cluster().Members())
		if retiree == nil {
			return fmt.Errorf("%w: it has %v", errNoSuchMember, addressesOf(server.Cluster().Members()))
		}
		// With fewer, the rest would take themselves for a run that has yet to form.
		wanted, err := rep.madeFor(ctx, server)
		delete(voters, addressOf(retiree))
		if err == nil && len(voters) <= max(1, wanted/2) {
			err = fmt.Errorf("%w: a run made for %d coordinators must keep at least %d: join another first", errStays, wanted, max(1, wanted/2)+1)
		}
		if err != nil {
			return err
		}
		if _, err = server.RemoveMember(ctx, uint64(retiree.ID)); err != nil {
			return fmt.Errorf("%w (%w)", errProposed, err)
		}
		return nil
	})
	return err
}
