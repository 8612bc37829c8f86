package peer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

const callTimeout = 8 * time.Second

// Enrol returns the peer's credentials, trading the invite for a certificate on its first start. If ctx ends first, they are nil.
func Enrol(ctx context.Context, config Config) (*identity.Credentials, error) {
	credentials, err := identity.LoadOrCreate(config.Dir, config.Invite.Pin)
	if err != nil {
		return nil, err
	}
	if credentials.Role == identity.Peer {
		if (credentials.Name == identity.ArchiveName) != config.isArchive() {
			return nil, fmt.Errorf("an archive and a volunteer cannot share the folder %s: choose another --dir", config.Dir)
		}
		if person := config.Invite.Person; person != "" && credentials.Ticket != identity.PersonID(person) {
			return nil, fmt.Errorf("this invite is for %q, and the key in %s joined with one that is not: give that invite, or %s",
				person, config.Dir, identity.HowToJoinAnew(config.Dir))
		}
		return credentials, nil
	}
	for {
		certificate, err := certify(ctx, credentials, config)
		var refusal refusal
		switch {
		case err == nil:
			if credentials, err = credentials.Enrolled(certificate); err != nil {
				return nil, err
			}
			return credentials, credentials.Save(config.Dir)
		case errors.As(err, &refusal):
			return nil, err
		}
		config.Log.Warn("no coordinator answers; trying again. Check your connection, and that the run is up", "error", err)
		if !sleep(ctx, time.Second) {
			return nil, nil
		}
	}
}

func (c Config) isArchive() bool { return c.Authority != nil || c.Name == identity.ArchiveName }

// certify gets a certificate. An archive that has the run's key makes its own.
func certify(ctx context.Context, credentials *identity.Credentials, config Config) ([]byte, error) {
	if config.Authority != nil {
		return config.Authority.SignArchive(credentials.PublicKey)
	}
	return askAll(ctx, credentials, config)
}

// A refusal is an answer that asking again will not change.
type refusal struct{ error }

// askAll asks every coordinator of the invite at once, so that a dead one costs no time.
func askAll(ctx context.Context, credentials *identity.Credentials, config Config) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	type answer struct {
		certificate []byte
		err         error
	}
	answers := make(chan answer, len(config.Invite.Coordinators))
	for _, address := range config.Invite.Coordinators {
		go func() {
			certificate, err := ask(ctx, address, credentials, config)
			answers <- answer{certificate, err}
		}()
	}
	var errs []error
	for range config.Invite.Coordinators {
		a := <-answers
		if a.err == nil {
			return a.certificate, nil
		}
		errs = append(errs, a.err)
	}
	return nil, errors.Join(errs...)
}

func ask(ctx context.Context, address string, credentials *identity.Credentials, config Config) ([]byte, error) {
	conn, err := control.DialFrom(config.Bind, address, credentials.DialCoordinator())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	reply, err := pb.NewCoordinatorClient(conn).Enrol(ctx, &pb.EnrolRequest{Ticket: config.Invite.Ticket, Name: config.Name, Person: config.Invite.Person})
	switch s := status.Convert(err); {
	case s.Code() == codes.PermissionDenied || s.Code() == codes.InvalidArgument || s.Code() == codes.FailedPrecondition || s.Code() == codes.Unimplemented:
		return nil, refusal{fmt.Errorf("the coordinator at %s refuses: %s", address, s.Message())}
	case strings.Contains(s.Message(), identity.ErrWrongParty.Error()): // gRPC keeps only the text of a failed handshake
		return nil, refusal{fmt.Errorf("the machine at %s is not a coordinator of the invite's run: ask the organiser for a new invite", address)}
	}
	return reply.GetCertificate(), err
}
