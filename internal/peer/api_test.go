package peer

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// A fickleConn is the peer's end of a call whose trainer leaves after the peer's first write.
type fickleConn struct {
	net.Conn
	leave func() error
}

func (c fickleConn) Write(data []byte) (int, error) {
	defer func() { _ = c.leave() }() // it fails the second time
	return c.Conn.Write(data)
}

// serveLate answers a request only after its trainer has done something to the connection.
func (p *Peer) serveLate(t *testing.T, request trainer.Request, how string) {
	dir := testkit.Must(os.MkdirTemp("", "api-")) // t.TempDir may be too long for a socket
	defer os.RemoveAll(dir)
	listener := testkit.Must(listenLocally(dir))
	defer listener.Close()
	request.Input = filepath.Join(dir, "input")
	testkit.Check(t, os.WriteFile(request.Input, make([]byte, p.member.Schedule().Layout.Plain().Bytes()), 0o600))
	caller := testkit.Must(net.Dial("unix", listener.Addr().String())).(*net.UnixConn)
	defer caller.Close()
	testkit.Check(t, json.NewEncoder(caller).Encode(request))
	testkit.Check(t, caller.CloseWrite())
	conn := testkit.Must(listener.Accept())
	switch how {
	case "gone":
		testkit.Check(t, caller.Close())
	case "going":
		conn = fickleConn{conn, caller.Close}
	case "listening":
		go func() { // until its input is taken, as no step is decided here
			defer caller.Close()
			for replies := json.NewDecoder(caller); ; {
				if reply := (trainer.Reply{}); replies.Decode(&reply) != nil || reply.Given != "" {
					return
				}
			}
		}()
	}
	p.answer(t.Context(), conn, p.state)
}

// A trainer that has given a call up may have put its next batch into the file.
func TestAnInputCountsOnlyIfItsTrainerIsThereOnceItIsRead(t *testing.T) {
	for how, counts := range map[string]bool{"gone": false, "going": false, "listening": true} {
		p := isolatedPeer(t)
		p.obey(soundOrder(1, 2))
		request := trainer.Request{Op: trainer.OpAverage, Step: 2, Weight: 100}
		if p.serveLate(t, request, how); (p.member.HandedIn(2) != 0) != counts {
			t.Errorf("with a trainer that is %s, the hand-in is %x", how, p.member.HandedIn(2))
		}
		if p.serveLate(t, request, "listening"); p.member.HandedIn(2) == 0 {
			t.Errorf("after a trainer that is %s, the next is not taken", how)
		}
	}
}

func TestAStateIsSavedOnlyIfItsTrainerIsThereOnceItIsRead(t *testing.T) {
	for how, files := range map[string]int{"gone": 0, "listening": 1} {
		p := isolatedPeer(t)
		p.obey(soundOrder(1, 2))
		p.serveLate(t, trainer.Request{Op: trainer.OpSave, State: &trainer.State{Step: 1}}, how)
		if got := len(p.state.store.Files()); got != files {
			t.Errorf("with a trainer that is %s, %d states are on disk", how, got)
		}
	}
}
