package identity

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
)

// An Authority signs a run's certificates and tickets. Whoever holds it is a coordinator.
type Authority struct{ key ed25519.PrivateKey }

// NewAuthority makes the authority of a new run.
func NewAuthority() *Authority { return &Authority{newKey()} }

func newKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	_, _ = rand.Read(seed) // It never fails.
	return ed25519.NewKeyFromSeed(seed)
}

// Pin returns what peers know the run by.
func (a *Authority) Pin() Pin { return Pin(publicKey(a.key)) }

// SignPeer returns the certificate that makes the holder of key a peer of the run. It names the invite's ticket, as the roster may forget that.
func (a *Authority) SignPeer(key ed25519.PublicKey, name string, ticket, serial uint64, person ID) ([]byte, error) {
	if len(key) != ed25519.PublicKeySize {
		return nil, errors.New("a peer's key must be ed25519")
	}
	if err := CheckNameFor(ticket, name); err != nil {
		return nil, err
	}
	certificate := template(key, Peer, name)
	certificate.Subject.SerialNumber = fmt.Sprintf(ticketFormat, ticket, serial, person)
	return x509.CreateCertificate(nil, certificate, &x509.Certificate{}, key, a.key)
}

// SignArchive returns the certificate that makes the holder of key an archive of the run, with no invite.
func (a *Authority) SignArchive(key ed25519.PublicKey) ([]byte, error) {
	return certify(a.key, key, Peer, ArchiveName)
}

// NewCoordinator makes credentials for one coordinator. They need no saving: it makes new ones at each start.
func (a *Authority) NewCoordinator() (*Credentials, error) { return a.issue(Coordinator, "") }

// NewPeer makes the credentials of an enrolled peer that has no folder, for tests.
func (a *Authority) NewPeer(name string) (*Credentials, error) { return a.issue(Peer, name) }

func (a *Authority) issue(role Role, name string) (*Credentials, error) {
	key := newKey()
	certificate, err := certify(a.key, publicKey(key), role, name)
	if err != nil {
		return nil, err
	}
	return newCredentials(a.Pin(), key, certificate)
}

// Seal returns a mark on a message that only coordinators can make, and only they can check.
func (a *Authority) Seal(message []byte) []byte {
	mark := hmac.New(sha256.New, append([]byte("swarmweave seal\x00"), a.key.Seed()...))
	mark.Write(message)
	return mark.Sum(nil)
}

// SealAddress is a coordinator's word that a peer has answered at an address.
func (a *Authority) SealAddress(id ID, address string) []byte {
	const sealBytes = 16 // it goes in every report
	return a.Seal([]byte("address of " + FormatID(id) + " " + address))[:sealBytes]
}

// LedgerHost is the host name in the certificate of LedgerPEM.
const LedgerHost = "ledger.swarmweave.invalid"

// LedgerPEM returns the certificate and key that all members of the run's etcd show each other, and trust alone.
// etcd cannot be taught our roles, so it gets a root of its own, to which no peer's certificate leads.
func (a *Authority) LedgerPEM() (certificatePEM, keyPEM []byte, err error) {
	seed, err := hkdf.Key(sha256.New, a.key.Seed(), nil, LedgerHost, ed25519.SeedSize)
	if err != nil {
		return nil, nil, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	root := template(publicKey(key), Coordinator, LedgerHost)
	root.DNSNames = []string{LedgerHost}
	certificate, err := x509.CreateCertificate(nil, root, root, publicKey(key), key)
	if err != nil {
		return nil, nil, fmt.Errorf("making the ledger's certificate: %w", err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), nil
}
