package ledger

import (
	"context"
	"errors"
)

// While a majority runs on, raft keeps all that was confirmed, and no disk is trusted. That is an era. A member that
// resumes from the disks begins the next, by a leap of the election term, so that those which never stopped learn of it too.

const termsInAnEra = 1 << 20

// ErrEraOver is why an Era ends.
var ErrEraOver = errors.New("other coordinators have resumed from their disks")

func firstTermOfNextEra(term uint64) uint64 { return (term/termsInAnEra + 1) * termsInAnEra }

// An Era is the time for which a proof holds that the ledger is up to date.
type Era struct {
	Number uint64
	End    context.CancelCauseFunc
}

// EnterEra returns a context that ends with this era. After that no read or write succeeds, until the next is entered.
func (l *Ledger) EnterEra(ctx context.Context) (context.Context, *Era) {
	ctx, end := context.WithCancelCause(ctx)
	era := &Era{Number: l.server.Term() / termsInAnEra, End: end}
	l.era.Store(era)
	return ctx, era
}

func (l *Ledger) checkEra() error {
	if era := l.era.Load(); era != nil && era.Number != l.server.Term()/termsInAnEra {
		era.End(ErrEraOver)
		return ErrEraOver
	}
	return nil
}
