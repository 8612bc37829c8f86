package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// Credentials are what one party proves itself with, and the pin by which it judges others. They never change.
type Credentials struct {
	Party
	pin         Pin
	key         ed25519.PrivateKey
	certificate []byte
}

func newCredentials(pin Pin, key ed25519.PrivateKey, certificate []byte) (*Credentials, error) {
	parsed, err := x509.ParseCertificate(certificate)
	if err != nil {
		return nil, err
	}
	party, err := pin.party(parsed)
	if err != nil {
		return nil, err
	}
	if !party.PublicKey.Equal(publicKey(key)) {
		return nil, errors.New("the certificate is for another key")
	}
	return &Credentials{Party: party, pin: pin, key: key, certificate: certificate}, nil
}

// NewStranger makes a new key, with which to enrol in the run that pin names.
func NewStranger(pin Pin) (*Credentials, error) {
	key := newKey()
	certificate, err := certify(key, publicKey(key), Stranger, "")
	if err != nil {
		return nil, err
	}
	return newCredentials(pin, key, certificate)
}

// Run names the run, the same for all its parties.
func (c *Credentials) Run() string { return c.pin.Fingerprint() }

// Enrolled returns the peer that a stranger becomes with the certificate it got from SignPeer.
func (c *Credentials) Enrolled(certificate []byte) (*Credentials, error) {
	enrolled, err := newCredentials(c.pin, c.key, certificate)
	if err == nil && enrolled.Role != Peer {
		err = errors.New("the run's authority did not sign it for a peer")
	}
	if err != nil {
		return nil, fmt.Errorf("the coordinator sent a bad certificate (%w): tell the run's organiser", err)
	}
	return enrolled, nil
}

const credentialsFile = "identity.json"

// HowToJoinAnew is the remedy for a key's name or person, which never change: bans and credit go by them.
func HowToJoinAnew(dir string) string {
	return "move " + filepath.Join(dir, credentialsFile) + " elsewhere, to join as a new peer"
}

type savedCredentials struct {
	Pin         []byte `json:"pin"`
	Seed        []byte `json:"seed"`
	Certificate []byte `json:"certificate"`
}

// Save writes the key and the certificate to a peer's folder, both or neither.
func (c *Credentials) Save(dir string) error {
	data, err := json.Marshal(savedCredentials{c.pin[:], c.key.Seed(), c.certificate})
	if err == nil {
		err = os.MkdirAll(dir, 0o700)
	}
	if err == nil {
		err = atomicfile.Write(filepath.Join(dir, credentialsFile), bytes.NewReader(data))
	}
	if err != nil {
		return fmt.Errorf("cannot save this peer's key (%w): choose a --dir that can be written to", err)
	}
	return nil
}

// LoadOrCreate returns the credentials in a peer's folder. If it has none, it saves a new stranger's first, so that
// a peer that dies while enrolling does not use up its invite twice.
func LoadOrCreate(dir string, pin Pin) (*Credentials, error) {
	credentials, err := Load(dir)
	if errors.Is(err, fs.ErrNotExist) {
		stranger, err := NewStranger(pin)
		if err != nil {
			return nil, err
		}
		return stranger, stranger.Save(dir)
	}
	if err == nil && credentials.pin != pin {
		return nil, fmt.Errorf("%s belongs to another run than this invite: choose another --dir", dir)
	}
	return credentials, err
}

// Load returns the credentials in a peer's folder, whichever run they are of.
func Load(dir string) (*Credentials, error) {
	path := filepath.Join(dir, credentialsFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read this peer's key (%w): check --dir and its permissions", err)
	}
	credentials, err := decodeCredentials(data)
	if err != nil {
		return nil, fmt.Errorf("%s is damaged (%w): delete it to join as a new peer", path, err)
	}
	return credentials, nil
}

func decodeCredentials(data []byte) (*Credentials, error) {
	var saved savedCredentials
	if err := json.Unmarshal(data, &saved); err != nil {
		return nil, err
	}
	if len(saved.Pin) != len(Pin{}) || len(saved.Seed) != ed25519.SeedSize {
		return nil, errors.New("a key has the wrong length")
	}
	return newCredentials(Pin(saved.Pin), ed25519.NewKeyFromSeed(saved.Seed), saved.Certificate)
}

// Who tells who is at the other end of a connection whose handshake is complete.
func (c *Credentials) Who(state tls.ConnectionState) (Party, error) {
	if len(state.PeerCertificates) == 0 {
		return Party{}, errors.New("the other side showed no certificate")
	}
	if err := CheckChain(state); err != nil {
		return Party{}, err
	}
	return c.pin.party(state.PeerCertificates[0])
}

// CheckChain refuses more certificates, or a larger one, than anybody of a run shows. TLS keeps them, parsed,
// for as long as the connection.
func CheckChain(state tls.ConnectionState) error {
	const largestBytes = 600
	if chain := state.PeerCertificates; len(chain) != 1 || len(chain[0].Raw) > largestBytes {
		return errors.New("the other side is not Swarmweave (it shows other certificates): check the address")
	}
	return nil
}
