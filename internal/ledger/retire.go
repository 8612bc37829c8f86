package ledger

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
)

// Retire takes the vote of the stopped coordinator at address, so that majorities are counted without it. Dir is the
// folder of any coordinator. The retired one still has the run's key: if it is ever started, it joins again.
func Retire(ctx context.Context, dir, address string) error {
	if checkAddress(address) != nil {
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
	leader, _ := caller.survey(ctx, f.coordinators)
	if leader == nil {
		return fmt.Errorf("no other coordinator leads: stop the one at %s, see that most of them are up, and try again", address)
	}
	response, err := caller.call(ctx, leader.Address, retirePath)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (rep *replica) serveRetire(_ http.ResponseWriter, request *http.Request) error {
	address := request.Header.Get(fromHeader)
	answer, answers := <-rep.callAll(request.Context(), []string{address}, announcePath)
	if answers && (len(answer) == 0 || string(answer) == address) { // Its name may lead to its successor by now. An earlier build does not say who it is.
		return errors.New("that coordinator is running, and would join again at once: stop it for good first")
	}
	_, err := rep.changeMembers(request, func(ctx context.Context, server *etcdserver.EtcdServer, retiree *membership.Member) error {
		voters := votersAmong(server.Cluster().Members())
		if retiree == nil {
			return fmt.Errorf("the run has no such coordinator: it has %v", addressesOf(server.Cluster().Members()))
		}
		// With fewer, the rest would take themselves for a run that has yet to form.
		wanted, err := rep.madeFor(ctx, server)
		delete(voters, addressOf(retiree))
		if err == nil && len(voters) <= wanted/2 {
			err = fmt.Errorf("a run made for %d coordinators must keep at least %d: join another first", wanted, wanted/2+1)
		}
		if err == nil {
			_, err = server.RemoveMember(ctx, uint64(retiree.ID))
		}
		return err
	})
	return err
}
