// Package identity says who is who in a run: keys, certificates, invites and the TLS that checks them.
//
// A run has one Authority, held by its coordinators. Everyone else knows it by its Pin. Parties are recognised by
// their keys and the authority's signature alone: neither wall clocks nor host names play a part.
package identity

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// An ID names a peer. It follows from the peer's key, and is never zero.
type ID = uint64

// IDOf returns the ID of the peer that holds key.
func IDOf(key ed25519.PublicKey) ID {
	sum := sha256.Sum256(key)
	return max(1, binary.BigEndian.Uint64(sum[:]))
}

// FormatID shows an ID as 16 hex digits.
func FormatID(id ID) string { return fmt.Sprintf("%016x", id) }

// A Role is what a certificate allows its holder to be.
type Role string

// The roles. A Stranger has shown only that it holds a key: all it may do is enrol.
const (
	Stranger    Role = "stranger"
	Peer        Role = "peer"
	Coordinator Role = "coordinator"
)

// A Party is one end of a connection.
type Party struct {
	Role      Role
	PublicKey ed25519.PublicKey
	ID        ID
	Name      string // Only peers have one.
	Ticket    uint64 // The ID of the invite with which a peer enrolled, or 0 if its certificate does not say.
	Serial    uint64 // Likewise its serial.
	Person    ID     // Likewise that ID again, if the invite was made out to a person.
}

// A Pin is the public key of a run's authority.
type Pin [ed25519.PublicKeySize]byte

// party reads a certificate. Whatever one claims, without the authority's signature its holder is a stranger.
func (p Pin) party(certificate *x509.Certificate) (Party, error) {
	key, ok := certificate.PublicKey.(ed25519.PublicKey)
	if !ok {
		return Party{}, errors.New("the other side is not Swarmweave (its key is not ed25519): check the address")
	}
	party := Party{Role: Stranger, PublicKey: key, ID: IDOf(key)}
	roles := certificate.Subject.OrganizationalUnit
	if len(roles) == 1 && ed25519.Verify(p[:], certificate.RawTBSCertificate, certificate.Signature) {
		party.Role, party.Name = Role(roles[0]), certificate.Subject.CommonName
		_, _ = fmt.Sscanf(certificate.Subject.SerialNumber, ticketFormat, &party.Ticket, &party.Serial, &party.Person) // older ones say less
	}
	return party, nil
}

const (
	maxNameBytes = 64
	ticketFormat = "%x-%x-%x"
)

// ArchiveName marks a peer as an archive. No volunteer's invite gets a certificate with it.
const ArchiveName = "archive"

// CheckName says whether a peer may have this name. Names end up in logs and terminals.
func CheckName(name string) error {
	if name == "" || len(name) > maxNameBytes || !isPrintable(name) {
		return fmt.Errorf("%q cannot be a peer's name: choose 1 to %d bytes of printable text", name, maxNameBytes)
	}
	if isID(name) {
		return fmt.Errorf("the name %q would pass for a peer's ID: choose another with --name", name)
	}
	if name == ArchiveName {
		return fmt.Errorf("the name %q is kept for the organiser's archive: choose another with --name", name)
	}
	return nil
}

func isPrintable(name string) bool {
	return utf8.ValidString(name) && !strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) })
}

func isID(name string) bool {
	id, err := strconv.ParseUint(name, 16, 64)
	return err == nil && name == FormatID(id)
}

// template describes a certificate that is valid whatever the time.
func template(key ed25519.PublicKey, role Role, name string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber: new(big.Int).SetUint64(IDOf(key)),
		Subject:      pkix.Name{CommonName: name, OrganizationalUnit: []string{string(role)}},
		NotBefore:    time.Date(1950, 1, 1, 0, 0, 0, 0, time.UTC),
		NotAfter:     time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
}

func certify(signer ed25519.PrivateKey, key ed25519.PublicKey, role Role, name string) ([]byte, error) {
	return x509.CreateCertificate(nil, template(key, role, name), &x509.Certificate{}, key, signer)
}

func publicKey(key ed25519.PrivateKey) ed25519.PublicKey {
	return ed25519.PublicKey(key[ed25519.SeedSize:])
}
