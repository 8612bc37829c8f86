package ledger

import (
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

func TestMistakesSayWhatToDo(t *testing.T) {
	t.Parallel()
	dir, address := t.TempDir(), testkit.CoordinatorAddress(t)
	testkit.Check(t, Init(dir, address, testSettings()))
	squatter := testkit.Must(net.Listen("tcp", shiftPort(address, 1)))
	defer squatter.Close()
	token := identity.Token{Coordinators: []string{testkit.CoordinatorAddress(t)}, Authority: identity.NewAuthority()}.Encode()
	opening := func(config Config) error {
		_, err := Open(within(t, 10*tick), config)
		return err
	}
	for want, err := range map[string]error{
		"swarmweave init":               opening(Config{Dir: t.TempDir()}),
		"stop what uses it":             opening(Config{Dir: dir}),
		"belongs to the coordinator at": opening(Config{Dir: dir, Address: "elsewhere:7300"}),
		"another run":                   opening(Config{Dir: dir, JoinToken: token}),
		"cut short":                     opening(Config{Dir: dir, JoinToken: token[:40]}),
		"give --address":                opening(Config{Dir: t.TempDir(), JoinToken: token}),
		"check --join":                  opening(Config{Dir: t.TempDir(), Address: testkit.CoordinatorAddress(t), JoinToken: token}),
		"already holds a run":           Init(dir, address, testSettings()),
		"at which others reach it":      Init(t.TempDir(), "0.0.0.0:7300", testSettings()),
		"--stages":                      Init(t.TempDir(), address, &pb.Settings{}),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestOnlyCoordinatorsReachEtcd(t *testing.T) {
	t.Parallel()
	l := newRun(t, 1)[0]
	ledgerPair := func(authority *identity.Authority) []tls.Certificate {
		certificate, key, err := authority.LedgerPEM()
		testkit.Check(t, err)
		return []tls.Certificate{testkit.Must(tls.X509KeyPair(certificate, key))}
	}
	reaches := func(certificates []tls.Certificate, version uint16) bool {
		client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{
			InsecureSkipVerify: true, MaxVersion: version,
			GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificates[0], nil },
		}}}
		response, err := client.Get(urlOf(l.Address()) + "/members")
		if err == nil {
			response.Body.Close()
		}
		return err == nil
	}
	if !reaches(ledgerPair(l.Authority()), tls.VersionTLS13) {
		t.Error("a coordinator was refused")
	}
	for who, reached := range map[string]bool{
		"a peer":         reaches(testkit.Must(l.Authority().NewPeer("ada")).AcceptRun().Certificates, tls.VersionTLS13),
		"another run":    reaches(ledgerPair(identity.NewAuthority()), tls.VersionTLS13),
		"no certificate": reaches([]tls.Certificate{{}}, tls.VersionTLS13),
		"TLS 1.2":        reaches(ledgerPair(l.Authority()), tls.VersionTLS12),
	} {
		if reached {
			t.Error(who, "got through")
		}
	}
}
