package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

// handshake returns what the server saw.
func handshake(t *testing.T, client, server *tls.Config) (tls.ConnectionState, error) {
	t.Helper()
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	// Neither clock is anywhere near the other.
	client.Time = func() time.Time { return time.Unix(0, 0) }
	server.Time = func() time.Time { return time.Now().AddDate(500, 0, 0) }
	dialled := make(chan error)
	go func() {
		conn, err := tls.Dial("tcp", listener.Addr().String(), client)
		dialled <- err
		if err == nil {
			conn.Close()
		}
	}()
	conn := tls.Server(testkit.Must(listener.Accept()), server)
	defer conn.Close()
	err := conn.Handshake()
	return conn.ConnectionState(), errors.Join(err, <-dialled)
}

func TestWhoMayCallWhom(t *testing.T) {
	run, otherRun := NewAuthority(), NewAuthority()
	ada, bob := testkit.Must(run.NewPeer("ada")), testkit.Must(run.NewPeer("bob"))
	coordinator, stranger := testkit.Must(run.NewCoordinator()), testkit.Must(NewStranger(run.Pin()))
	// The impostor trusts the run, and calls itself its coordinator.
	impostor := testkit.Must(otherRun.NewCoordinator())
	impostor.pin = run.Pin()
	thief := *coordinator
	thief.key = newKey()

	for name, test := range map[string]struct {
		client, server *tls.Config
		seen           Role // Empty if refused.
	}{
		"peer to peer":               {ada.DialPeer(bob.ID), bob.AcceptRun(), Peer},
		"peer to another peer":       {ada.DialPeer(ada.ID), bob.AcceptRun(), ""},
		"dial-back":                  {coordinator.DialPeer(bob.ID), bob.AcceptRun(), Coordinator},
		"stranger to peer":           {stranger.DialPeer(bob.ID), bob.AcceptRun(), ""},
		"peer to stranger":           {ada.DialPeer(stranger.ID), stranger.AcceptRun(), ""},
		"stranger enrols":            {stranger.DialCoordinator(), coordinator.AcceptAnyone(), Stranger},
		"impostor is a stranger":     {impostor.DialCoordinator(), coordinator.AcceptAnyone(), Stranger},
		"peer to impostor":           {ada.DialCoordinator(), impostor.AcceptAnyone(), ""},
		"peer poses as coordinator":  {ada.DialCoordinator(), bob.AcceptAnyone(), ""},
		"coordinator to coordinator": {coordinator.DialCoordinator(), coordinator.AcceptAnyone(), Coordinator},
		"stolen certificate, client": {thief.DialCoordinator(), coordinator.AcceptAnyone(), ""},
		"stolen certificate, server": {ada.DialCoordinator(), thief.AcceptAnyone(), ""},
	} {
		t.Run(name, func(t *testing.T) {
			state, err := handshake(t, test.client, test.server)
			if (err != nil) != (test.seen == "") {
				t.Fatalf("handshake: %v", err)
			}
			if party, _ := bob.Who(state); err == nil && party.Role != test.seen {
				t.Errorf("the server saw a %s, not a %s", party.Role, test.seen)
			}
		})
	}
}

func TestAPeerKeepsItsIdentity(t *testing.T) {
	run, dir := NewAuthority(), filepath.Join(t.TempDir(), "new")
	stranger := testkit.Must(LoadOrCreate(dir, run.Pin()))
	if again := testkit.Must(LoadOrCreate(dir, run.Pin())); again.ID != stranger.ID || again.Role != Stranger {
		t.Fatalf("before enrolling: %+v", again.Party)
	}
	if _, err := stranger.Enrolled(testkit.Must(NewAuthority().SignPeer(stranger.PublicKey, "ada", 2, 2, 0))); err == nil {
		t.Error("took another run's certificate")
	}
	if err := testkit.Must(stranger.Enrolled(testkit.Must(run.SignPeer(stranger.PublicKey, "ada", 2, 2, 0)))).Save(dir); err != nil {
		t.Fatal(err)
	}
	if peer := testkit.Must(LoadOrCreate(dir, run.Pin())); peer.ID != stranger.ID || peer.Role != Peer || peer.Name != "ada" {
		t.Fatalf("after enrolling: %+v", peer.Party)
	}
	if _, err := LoadOrCreate(dir, NewAuthority().Pin()); err == nil || !strings.Contains(err.Error(), "another run") {
		t.Errorf("with another run's invite: %v", err)
	}
}

func TestBadNamesAreRefused(t *testing.T) {
	for _, name := range []string{"", "a\nb", "\x1b[2J", "\xff", strings.Repeat("n", 65)} {
		if _, err := NewAuthority().SignPeer(publicKey(newKey()), name, 2, 2, 0); err == nil {
			t.Errorf("signed %q", name)
		}
	}
}

func FuzzCredentials(f *testing.F) {
	dir := f.TempDir()
	testkit.Must(LoadOrCreate(dir, NewAuthority().Pin()))
	f.Add(testkit.Must(os.ReadFile(filepath.Join(dir, credentialsFile))))
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := decodeCredentials(data); err == nil && c.ID != IDOf(publicKey(c.key)) {
			t.Error("the ID is not the key's")
		}
	})
}

// FuzzCertificate is what the other end of a handshake may show, or a coordinator send to a peer that enrols.
func FuzzCertificate(f *testing.F) {
	run := &Authority{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))} // the same in all the fuzzer's processes
	key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))
	f.Add(testkit.Must(run.SignPeer(publicKey(key), "ada", 2, 2, 0)))
	f.Add(testkit.Must(certify(key, publicKey(key), Coordinator, "")))
	f.Fuzz(func(t *testing.T, certificate []byte) {
		if c, err := newCredentials(run.Pin(), key, certificate); err == nil && c.Role != Stranger && (c.Role != Peer || c.Name != "ada") {
			t.Errorf("forged %+v", c.Party)
		}
	})
}
