package trainer_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

func TestWithADeviceTasksAreReadAheadAndAnsweredInOrder(t *testing.T) {
	const tasks, size = 5, 1 << 20 // more than a socket holds
	dir := testkit.Must(os.MkdirTemp("", "peer-"))
	defer os.RemoveAll(dir)
	var device sync.Mutex
	client := trainer.Client{Socket: filepath.Join(dir, trainer.SocketName), Device: &device}
	listener := testkit.Must(net.Listen("unix", client.Socket))
	defer listener.Close()
	ended, output := make(chan error), make([]byte, size)
	go func() {
		_, err := client.Pipeline(t.Context(), 1, func(_ string, _ trainer.Task, input []byte) []byte {
			if device.TryLock() {
				t.Error("a pass does not hold the device")
			}
			output[size-1] = input[0]
			return output
		})
		ended <- err
	}()

	conn := testkit.Must(listener.Accept())
	defer conn.Close()
	lines := bufio.NewReader(conn)
	testkit.Must(lines.ReadBytes('\n'))
	for i := range byte(tasks) {
		input := make([]byte, size)
		input[0] = i
		testkit.Must(fmt.Fprintf(conn, "{\"event\":\"forward\",\"task\":{\"bytes\":%d}}\n%s", size, input))
	}
	for i := range byte(tasks) {
		var answer trainer.Answer
		testkit.Check(t, json.Unmarshal(testkit.Must(lines.ReadBytes('\n')), &answer))
		testkit.Must(lines.Discard(answer.Bytes - 1))
		if last := testkit.Must(lines.ReadByte()); last != i || answer.BesideS <= 0 {
			t.Errorf("answer %d is %+v, and of task %d", i, answer, last)
		}
	}
	testkit.Must(fmt.Fprintln(conn, "{}"))
	testkit.Check(t, <-ended)
}

func TestAPassCanSayThatItsMicrobatchHasNoWeight(t *testing.T) {
	dir := testkit.Must(os.MkdirTemp("", "peer-"))
	defer os.RemoveAll(dir)
	client := trainer.Client{Socket: filepath.Join(dir, trainer.SocketName)}
	listener := testkit.Must(net.Listen("unix", client.Socket))
	defer listener.Close()
	ended := make(chan error)
	go func() {
		_, err := client.Pipeline(t.Context(), 1, func(_ string, task trainer.Task, _ []byte) []byte {
			if task.Microbatch == 0 {
				task.Weightless()
			}
			return nil
		})
		ended <- err
	}()

	conn := testkit.Must(listener.Accept())
	defer conn.Close()
	lines := bufio.NewReader(conn)
	testkit.Must(lines.ReadBytes('\n'))
	for microbatch, want := range []string{`{"bytes":0,"weightless":true}`, `{"bytes":0}`} {
		testkit.Must(fmt.Fprintf(conn, "{\"event\":\"backward\",\"task\":{\"microbatch\":%d}}\n", microbatch))
		if got := testkit.Must(lines.ReadString('\n')); got != want+"\n" {
			t.Errorf("microbatch %d is answered with %s", microbatch, got)
		}
	}
	testkit.Must(fmt.Fprintln(conn, "{}"))
	testkit.Check(t, <-ended)
}
