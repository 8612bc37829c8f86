package launcher

import (
	"context"
	"errors"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/volunteer"
)

// It does not name the new key: whoever has taken a coordinator over would have that accepted.
const newKeyAdvice = "If the organiser has announced a new key, start again with --new-code-key and the key from that announcement"

func (l *Launcher) trust(handovers identity.Handovers) (identity.Trust, error) {
	l.trusting.Lock()
	defer l.trusting.Unlock()
	return identity.TrustFile{Dir: l.Dir, Run: l.Run, Invited: l.CodeKey, Accepted: l.NewCodeKey}.Follow(handovers)
}

var errInDoubt = errors.New("the run's coordinators cannot tell yet which code is the run's")

// whichAndKey asks for the run's code, and follows the key that signs it.
func (l *Launcher) whichAndKey(ctx context.Context) (*pb.WhichReply, error) {
	named, err := l.Source.Which(ctx)
	if err != nil {
		return nil, err
	} else if named.IsInDoubt {
		return nil, errInDoubt
	}
	trust, err := l.trust(named.Handovers)
	if err == nil && !trust.Knows(named.Handovers) {
		l.warning.Do(func() {
			l.Log.Warn("the run names another key for its code than this machine trusts, and what that signs will be refused. " + newKeyAdvice)
		})
	}
	return named, err
}

// watchKey soon ends the trust in a key that has been replaced, though no new code comes.
func (l *Launcher) watchKey(ctx context.Context) {
	const every = 2 * time.Minute
	for volunteer.Sleep(ctx, every); ctx.Err() == nil; volunteer.Sleep(ctx, every) {
		_, _ = l.whichAndKey(ctx) // no new code is run without an answer
	}
}
