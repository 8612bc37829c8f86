package endtoend_test

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/trainer"
)

func TestAPeerGoesOnFromTheStateThatItKeptAsItLeft(t *testing.T) {
	goOnFromAKeptState(t, func(s *swarm, client trainer.Client, weights string) {
		testkit.Check(t, client.SavePrivately(s.ctx, weights))
	})
}

func TestAKeptStateMayBeStreamedAndOneThatIsCutShortIsNotUsed(t *testing.T) {
	goOnFromAKeptState(t, func(s *swarm, client trainer.Client, path string) {
		weights := testkit.Must(os.ReadFile(path))
		for _, sent := range [][]byte{make([]byte, len(weights)-1), weights} {
			conn := testkit.Must(local.Dial(s.ctx, client.Socket))
			request := trainer.Request{Op: trainer.OpSave, Private: true, State: client.State, History: client.History, Bytes: int64(len(weights))}
			testkit.Check(t, json.NewEncoder(conn).Encode(request))
			var ready, last trainer.Reply
			replies := json.NewDecoder(conn)
			testkit.Check(t, replies.Decode(&ready))
			testkit.Must(conn.Write(sent))
			testkit.Check(t, conn.(*net.UnixConn).CloseWrite())
			testkit.Check(t, replies.Decode(&last))
			conn.Close()
			if isWhole := len(sent) == len(weights); ready.Event != trainer.EventReady || isWhole != (last.Error == nil) {
				t.Errorf("%d of %d bytes got %+v, and then the error %v", len(sent), len(weights), ready, last.Error)
			}
		}
	})
}

func goOnFromAKeptState(t *testing.T, keep func(s *swarm, client trainer.Client, weights string)) {
	s, handle := newSwarm(t, oneGroup), &peer.Handle{}
	others := s.add(2)
	pausing := s.add(1, func(c *peer.Config) { c.Handle = handle })[0]
	s.settle()
	p := s.train(past{{}}, 1, append(others, pausing))
	handIns := s.handInAll(2, s.volunteers)
	s.wantAverage(handIns...)
	p = append(p, p[1].after(handIns[0].reply))
	client, weights := pausing.holding(2, p[2].history), filepath.Join(s.dir, "kept")
	testkit.Check(t, os.WriteFile(weights, p[2].weights, 0o600))
	if client.SavePrivately(s.ctx, weights) == nil {
		t.Error("a peer that stays takes a state which nothing would ever remove")
	}
	handle.Finish()
	keep(s, client, weights)
	pausing.stop()

	handIns = s.handInAll(3, others)
	s.wantAverage(handIns...)
	p = append(p, p[2].after(handIns[0].reply))
	s.start(pausing)
	s.settle()
	if loaded := s.wantToCatchUp(pausing, p); loaded != 2 {
		t.Errorf("it goes on from step %d", loaded)
	}
}
