package gatehouse_test

import (
	"bufio"
	"encoding/json"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/caller"
	"github.com/commonweal/swarmweave/internal/transport/local"
	"github.com/commonweal/swarmweave/internal/volunteer/gatehouse"
	"github.com/commonweal/swarmweave/trainer"
)

// call returns both ends of a pipeline request that has passed a gatehouse.
func call(t *testing.T) (trainerEnd, peerEnd net.Conn) {
	peerDir := t.TempDir()
	listener, err := local.Listen(filepath.Join(peerDir, trainer.SocketName))
	testkit.Check(t, err)
	defer listener.Close()
	g, err := gatehouse.Open(peerDir, t.TempDir(), t.TempDir(), nil)
	testkit.Check(t, err)
	t.Cleanup(g.Close)

	trainerEnd, err = local.Dial(t.Context(), g.Socket)
	testkit.Check(t, err)
	testkit.Check(t, json.NewEncoder(trainerEnd).Encode(trainer.Request{Op: trainer.OpPipeline, Step: 1}))
	peerEnd, err = listener.Accept()
	testkit.Check(t, err)
	for _, end := range []net.Conn{trainerEnd, peerEnd} {
		testkit.Check(t, end.SetDeadline(time.Now().Add(time.Minute)))
		t.Cleanup(func() { end.Close() })
	}
	_, err = bufio.NewReader(peerEnd).ReadBytes('\n')
	testkit.Check(t, err)
	return trainerEnd, peerEnd
}

func TestALateAnswerStillGetsTheReply(t *testing.T) {
	const taskBytes = 300 << 10 // more than one socket holds, and less than two
	for name, answerBytes := range map[string]int{"short": 20, "long": 4 << 20} {
		t.Run(name, func(t *testing.T) {
			trainerEnd, peerEnd := call(t)
			testkit.Check(t, peerEnd.(*net.UnixConn).SetWriteBuffer(taskBytes))
			peer := json.NewEncoder(peerEnd)
			testkit.Check(t, peer.Encode(trainer.Reply{Event: trainer.EventForward, Task: &trainer.Task{Bytes: taskBytes}}))
			_, err := peerEnd.Write(make([]byte, taskBytes))
			testkit.Check(t, err)
			testkit.Check(t, peer.Encode(trainer.Reply{Error: &trainer.Error{Code: trainer.CodeDropped}}))
			testkit.Check(t, peerEnd.Close())

			_, err = trainerEnd.Write(make([]byte, answerBytes))
			testkit.Check(t, err)
			time.Sleep(100 * time.Millisecond) // for the answer to meet the closed socket

			replies := bufio.NewReader(trainerEnd)
			_, err = replies.ReadBytes('\n')
			testkit.Check(t, err)
			_, err = replies.Discard(taskBytes)
			testkit.Check(t, err)
			var last trainer.Reply
			testkit.Check(t, json.NewDecoder(replies).Decode(&last))
			if last.Error == nil || last.Error.Code != trainer.CodeDropped {
				t.Fatalf("the last reply is %+v", last)
			}
		})
	}
}

func TestATrainerThatHangsUpGivesItsRequestUp(t *testing.T) {
	trainerEnd, peerEnd := call(t)
	testkit.Check(t, trainerEnd.Close())
	_, err := io.Copy(io.Discard, peerEnd)
	testkit.Check(t, err)
	testkit.Eventually(t, "the peer to see the hang-up", func() bool { return caller.Check(peerEnd) != nil })
}
