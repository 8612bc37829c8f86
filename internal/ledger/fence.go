package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"go.etcd.io/raft/v3/raftpb"
)

// A voter that does not answer may be a paused leader, holding an acknowledgement that a bad disk has forgotten. With
// that of a running member whose log was compared a moment ago, it could confirm what no compared log holds. So running
// members move to a later election term, in which they ignore it, and then report again. Stopped ones start in one anyway.

// fence returns the reports that such a leader can no longer add to.
func (c caller) fence(ctx context.Context, reports []report, electionTerm uint64) (fenced []report) {
	var running []string
	for _, r := range reports {
		if r.Running {
			running = append(running, r.Address)
		} else {
			fenced = append(fenced, r)
		}
	}
	for answer := range c.callAll(ctx, running, fmt.Sprint(fencePath, "?term=", electionTerm)) {
		if r, err := decodeReport(answer); err == nil {
			fenced = append(fenced, r)
		}
	}
	return fenced
}

func (rep *replica) serveFence(w http.ResponseWriter, request *http.Request) error {
	electionTerm, err := strconv.ParseUint(request.FormValue("term"), 10, 64)
	if err != nil {
		return err
	}
	server, ctx := rep.member(), request.Context()
	if server == nil || leaderOf(server) != "" {
		return errors.New("this coordinator has stopped, or found a leader")
	}
	// Raft takes up the term of any message, and has no other use for this one.
	self := uint64(server.MemberID())
	err = server.Process(ctx, &raftpb.Message{Type: new(raftpb.MsgHeartbeatResp), From: &self, To: &self, Term: &electionTerm})
	for ; err == nil; err = pause(ctx, tick/5) { // Reports are read from the disk, which raft writes a little later.
		switch r, err := rep.report(); {
		case err != nil || r.Leader != "":
			return cmp.Or(err, errors.New("this coordinator has found a leader"))
		case r.ElectionTerm >= electionTerm:
			return json.NewEncoder(w).Encode(r)
		}
	}
	return err
}
