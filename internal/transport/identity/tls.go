package identity

import (
	"crypto/tls"
	"errors"
	"fmt"
)

// ErrWrongParty means that the other side of a connection is not who was expected.
var ErrWrongParty = errors.New("wrong party")

// DialPeer is for a peer, or a coordinator that tests reachability, to call the peer with this ID.
func (c *Credentials) DialPeer(id ID) *tls.Config {
	return c.config("peer "+FormatID(id), func(p Party) bool { return p.Role == Peer && p.ID == id })
}

// DialCoordinator is for anyone to call any of the run's coordinators.
func (c *Credentials) DialCoordinator() *tls.Config {
	return c.config("a coordinator of this run", func(p Party) bool { return p.Role == Coordinator })
}

// AcceptRun is for a peer's server: the run's peers and coordinators may call it.
func (c *Credentials) AcceptRun() *tls.Config {
	return c.config("a peer or coordinator of this run", func(p Party) bool { return p.Role != Stranger })
}

// AcceptAnyone is for a coordinator's server. It lets strangers in, so every call but enrolling must ask Who.
func (c *Credentials) AcceptAnyone() *tls.Config {
	return c.config("anyone", func(Party) bool { return true })
}

func (c *Credentials) config(expected string, admits func(Party) bool) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{{Certificate: [][]byte{c.certificate}, PrivateKey: c.key}},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		// This skips only the check of host names, clocks and public roots. The handshake still proves that the
		// other side holds its certificate's key, and VerifyConnection judges that certificate.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			party, err := c.Who(state)
			if err == nil && !admits(party) {
				err = fmt.Errorf("%w: expected %s but met %s %s; check the address and the invite",
					ErrWrongParty, expected, party.Role, FormatID(party.ID))
			}
			return err
		},
	}
}
