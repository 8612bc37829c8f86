package trainer_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"math"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/trainer"
)

// fakePeer returns a client whose every request is answered with the next text from replies.
func fakePeer(t testing.TB, replies <-chan []byte) trainer.Client {
	dir := testkit.Must(os.MkdirTemp("", "peer-")) // t.TempDir may be too long for a socket
	client := trainer.Client{Socket: filepath.Join(dir, trainer.SocketName)}
	listener := testkit.Must(net.Listen("unix", client.Socket))
	t.Cleanup(func() {
		listener.Close()
		os.RemoveAll(dir)
	})
	go func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			_, _ = bufio.NewReader(conn).ReadString('\n')
			_, _ = conn.Write(<-replies) // the client may hang up first
			conn.Close()
		}
	}()
	return client
}

func TestAnOnlookerWatchesAndHandsNothingIn(t *testing.T) {
	replies := make(chan []byte, 2)
	replies <- []byte(`{"status":{"step":7}}` + "\n")
	replies <- []byte("{}\n")
	client := fakePeer(t, replies)
	client.Onlooker = true
	if status, err := client.Status(t.Context()); err != nil || status.Step != 7 {
		t.Errorf("its status is %+v, %v", status, err)
	}
	if _, err := client.Average(t.Context(), 7, "", 0); err == nil || len(replies) == 0 {
		t.Errorf("its hand-in has reached the peer: %v", err)
	}
}

func TestALossThatIsNotFiniteStopsNoHandIn(t *testing.T) {
	replies := make(chan []byte, 1)
	client := fakePeer(t, replies)
	for _, loss := range []float32{float32(math.NaN()), float32(math.Inf(-1))} {
		replies <- []byte("{}\n")
		client.Loss = &loss
		if _, err := client.Average(t.Context(), 1, "input", 1); err != nil {
			t.Fatalf("with a loss of %v: %v", loss, err)
		}
	}
}

func TestARecipeNamesThePublishedCodeAndADealItsDataset(t *testing.T) {
	t.Setenv(trainer.CodeVariable, "digest")
	t.Chdir(t.TempDir())
	listener := testkit.Must(net.Listen("unix", trainer.SocketName))
	defer listener.Close()
	requests := make(chan trainer.Request, 2)
	go func() {
		for range cap(requests) {
			var request trainer.Request
			conn := testkit.Must(listener.Accept())
			_ = json.NewDecoder(conn).Decode(&request)
			requests <- request
			_, _ = conn.Write([]byte(`{"dealt":10}` + "\n"))
			conn.Close()
		}
	}()
	client := trainer.Client{Socket: trainer.SocketName, Folder: "/peer", Since: new(uint64(2))}
	testkit.Must(client.CheckRecipe(t.Context()))
	if got := <-requests; got.Code != "digest" || got.Folder != "/peer" || got.Since == nil || *got.Since != 2 {
		t.Errorf("the recipe came as %+v", got)
	}
	first := testkit.Must(client.Deal(t.Context(), 4, "books", "shuffled"))
	if got := <-requests; first != 6 || got.Count != 4 || got.Dataset != "books" || got.Description != "shuffled" {
		t.Errorf("the deal came as %+v, and begins at %d", got, first)
	}
}

func TestACallEndsWithItsContext(t *testing.T) {
	replies := make(chan []byte)
	defer close(replies)
	ctx, cancel := context.WithCancel(t.Context())
	go cancel()
	if _, err := fakePeer(t, replies).Result(ctx, 1); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestAMissingPeerComesWithAdvice(t *testing.T) {
	if _, err := (trainer.Client{Socket: "nowhere"}).Status(t.Context()); err == nil || !strings.Contains(err.Error(), "swarmweave peer") {
		t.Errorf("got %v", err)
	}
}

func FuzzReplies(f *testing.F) {
	f.Add([]byte(`{"event":"accepted"}` + "\n" + `{"receipt":{"step":1,"members":[{}]},"result":"/r"}`))
	f.Add([]byte(`{"event":"holding"}`))
	f.Add([]byte(`{"error":{"code":"dropped"}}`))
	replies := make(chan []byte, 1)
	client := fakePeer(f, replies)
	f.Fuzz(func(t *testing.T, text []byte) {
		replies <- text
		if reply, err := client.Average(t.Context(), 1, "input", 1); err == nil && (reply.Event != "" || reply.Error != nil) {
			t.Errorf("took %+v for success", reply)
		}
	})
}

func TestARelativeInputIsTheTrainersOwn(t *testing.T) {
	dir := testkit.Must(os.MkdirTemp("", "peer-"))
	defer os.RemoveAll(dir)
	client := trainer.Client{Socket: filepath.Join(dir, trainer.SocketName)}
	listener := testkit.Must(net.Listen("unix", client.Socket))
	defer listener.Close()
	go func() { _ = client.Save(t.Context(), "state") }()
	conn := testkit.Must(listener.Accept())
	defer conn.Close()
	var request trainer.Request
	if testkit.Check(t, json.NewDecoder(conn).Decode(&request)); request.Input != testkit.Must(filepath.Abs("state")) {
		t.Errorf("it names %q", request.Input)
	}
}

func TestAHandInNamesItsStage(t *testing.T) {
	dir := testkit.Must(os.MkdirTemp("", "peer-"))
	defer os.RemoveAll(dir)
	client := trainer.Client{Socket: filepath.Join(dir, trainer.SocketName), Stage: new(uint32)}
	listener := testkit.Must(net.Listen("unix", client.Socket))
	defer listener.Close()
	go func() { _, _ = client.Average(t.Context(), 1, "input", 1) }()
	conn := testkit.Must(listener.Accept())
	defer conn.Close()
	var request trainer.Request
	if testkit.Check(t, json.NewDecoder(conn).Decode(&request)); request.Stage == nil || *request.Stage != 0 {
		t.Errorf("it names stage %v", request.Stage)
	}
}

func TestAPeerIsReachedInADeepFolder(t *testing.T) {
	dir := filepath.Join(t.TempDir(), strings.Repeat("d", 120))
	testkit.Check(t, os.Mkdir(dir, 0o700))
	t.Chdir(dir)
	listener := testkit.Must(net.Listen("unix", trainer.SocketName))
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = bufio.NewReader(conn).ReadString('\n')
			_, _ = conn.Write([]byte("{}\n"))
			conn.Close()
		}
	}()
	testkit.Check(t, trainer.Client{Socket: filepath.Join(dir, trainer.SocketName)}.Save(t.Context(), "state"))
}
