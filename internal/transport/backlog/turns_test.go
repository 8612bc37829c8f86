package backlog

import (
	"net"
	"testing"
)

func TestAHandshakeHasATurnOnlyWhileItComputes(t *testing.T) {
	turns := make(Turns, 1)
	near, far := net.Pipe()
	defer far.Close()
	stalled, read := &Polite{Conn: near}, make(chan error)
	stalled.Join(turns)
	go func() {
		_, err := stalled.Read(make([]byte, 1))
		read <- err
	}()
	other := &Polite{}
	other.Join(turns) // which it gets only because the first waits for the network
	other.Leave()
	if _, err := far.Write([]byte{1}); err != nil || <-read != nil || len(turns) != 1 {
		t.Fatalf("after its read it has %d turns (%v)", len(turns), err)
	}
	if stalled.Leave(); len(turns) != 0 {
		t.Error("it has kept its turn")
	}
}
