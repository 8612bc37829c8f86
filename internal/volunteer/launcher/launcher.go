// Package launcher runs a run's published code: it fetches it, checks its signature, asks the machine's owner, sets up
// its packages, and changes to other code when the peer says so. Its folder has:
//
//	accepted        the fingerprint of the run whose code the owner has accepted
//	code-trust.json the key that signs the run's code, unless that is the run's own
//	DIGEST.bundle   a bundle as it came, and DIGEST/ with its files, where its command runs
//	env-HASH/       an environment, which all code with the same requirements shares
//	library/        swarmweave's own Python package
//	cache/          the scripts' to use
//	home/           their home in the sandbox
//	trainer-N/      what one of them there has for its peer's folder, and lent-N/ the files that it may read
package launcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/volunteer"
	"github.com/commonweal/swarmweave/internal/volunteer/python"
	"github.com/commonweal/swarmweave/internal/volunteer/sandbox"
	"github.com/commonweal/swarmweave/trainer"
)

const (
	lookEvery = 250 * time.Millisecond
	// A trainer whose code is past exits by itself. One that has not after this long is interrupted.
	exitTakes = 5 * time.Second
	// If coming code has not begun after this long, the present is tried again.
	changeTakes = 2 * time.Minute
)

// A Source has the run's bundles. Nothing that it says is trusted.
type Source interface {
	Which(ctx context.Context) (*pb.WhichReply, error)
	Fetch(ctx context.Context, digest string) ([]byte, error)
}

// A Launcher serves one peer's folder, and any number of trainers at once.
type Launcher struct {
	// Dir is an absolute path.
	Dir string
	Run identity.Pin
	// CodeKey is the one that the invite names, and NewCodeKey the fingerprint of one that the owner accepts. Either may be empty.
	CodeKey    identity.Pin
	NewCodeKey string
	Source     Source
	// Ask returns nil if the machine's owner accepts the run's code, now and later. Without it, they have.
	Ask func(context.Context, Offer) error
	// Status asks the peer whose socket is in a folder.
	Status func(ctx context.Context, dir string) (trainer.Status, error)
	// OwnPython, unless it is empty, is the absolute path of an interpreter that has the packages already.
	OwnPython string
	// Sandbox confines the code and its installation, unless it is nil. Gap says what it cannot stop here.
	Sandbox *sandbox.Sandbox
	Gap     string
	Env     []string
	Output  io.Writer
	Log     *slog.Logger

	preparing sync.Mutex
	trusting  sync.Mutex
	warning   sync.Once // of a strange key
	waiting   sync.Once
	users     sync.Map // the digest that each trainer runs
}

var errNoCode = errors.New("this run has no published code: ask its organiser for the script, and give its command last, such as: python train.py")

// which gives nil while the ledger is in doubt. The peer must then start without code, as it may be the witness that ends that.
// One whose owner has never accepted any has never run, and waits.
func (l *Launcher) which(ctx context.Context) (*pb.WhichReply, error) {
	named, err := l.whichAndKey(ctx)
	for errors.Is(err, errInDoubt) {
		if isGiven, _ := l.consentGiven(); isGiven {
			return nil, nil
		}
		l.waiting.Do(func() { l.Log.Warn("waiting for the run's organiser", "why", err) })
		volunteer.Sleep(ctx, time.Second)
		named, err = l.whichAndKey(ctx)
	}
	switch {
	case err != nil:
		return nil, volunteer.Fatal(err)
	case named.Current+named.Coming != "":
		return named, nil
	case named.Stopped:
		return nil, volunteer.ErrStopped
	}
	return nil, l.lackOfCode()
}

// lackOfCode ends only a volunteer that has never had any. A run that had some may have it again, and cannot call anybody back.
func (l *Launcher) lackOfCode() error {
	if isGiven, _ := l.consentGiven(); isGiven {
		return errNoCode
	}
	return volunteer.Fatal(errNoCode)
}

// Offer gets the owner's consent, if that is still needed, and installs nothing.
func (l *Launcher) Offer(ctx context.Context) error {
	named, err := l.which(ctx)
	if named != nil && l.Ask != nil && !l.isAccepted() {
		_, err = l.offer(ctx, cmp.Or(named.Current, named.Coming))
	}
	return err
}

// Prepare sets up the run's coming code, or else its present, so that the peer need not hold a seat meanwhile. One is enough, as
// the run may need this peer to get from code that cannot be installed to the other.
func (l *Launcher) Prepare(ctx context.Context) error {
	named, err := l.which(ctx)
	if named == nil {
		return err
	}
	digests := strings.Fields(named.Current + " " + named.Coming)
	l.sweep(digests...)
	defer l.sweep(digests...) // it then knows their environments
	var failures []error
	for _, digest := range slices.Backward(digests) {
		_, err := l.prepare(ctx, digest)
		if err == nil || volunteer.IsFatal(err) || errors.Is(err, errReplaced) {
			return err
		}
		failures = append(failures, err)
	}
	if named.Stopped {
		return volunteer.ErrStopped
	}
	return errors.Join(failures...)
}

// Train runs the code that the peer in dir names, and each that follows it, until one ends by itself. Each also gets env.
func (l *Launcher) Train(ctx context.Context, dir string, env ...string) error {
	for {
		digest, err := l.awaitCode(ctx, dir)
		if err != nil {
			return err
		}
		err = l.trainWith(ctx, digest, dir, env)
		if status, _ := l.Status(ctx, dir); !isPast(digest, status) {
			return err
		}
		l.Log.Info("the run's code has changed")
	}
}

func isPast(digest string, status trainer.Status) bool {
	return status.Edition != nil && status.Edition.Code != digest
}

func (l *Launcher) awaitCode(ctx context.Context, dir string) (digest string, err error) {
	for ; ctx.Err() == nil; volunteer.Sleep(ctx, lookEvery) {
		switch status, _ := l.Status(ctx, dir); {
		case status.Edition == nil:
		case status.Edition.Code != "":
			return status.Edition.Code, nil
		case status.ComingCode == "":
			return "", l.lackOfCode()
		}
	}
	return "", ctx.Err()
}

func (l *Launcher) trainWith(ctx context.Context, digest, dir string, env []string) error {
	defer l.use(digest)()
	settingUp, giveUp := context.WithCancel(ctx)
	go func() {
		defer giveUp()
		l.follow(settingUp, digest, dir, func(string) {}) // coming code must not get ahead of this
	}()
	ready, err := l.prepare(settingUp, digest)
	giveUp()
	if status, unknown := l.Status(ctx, dir); unknown == nil && !isPast(digest, status) {
		l.sweep(status.ComingCode)
	}
	if err != nil {
		if !volunteer.IsFatal(err) {
			l.awaitChange(ctx, digest, dir)
		}
		return err
	}
	script, err := l.scriptOf(ready)
	if err != nil {
		return err
	}
	script.Env = append(script.Env, env...)
	running, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		defer stop()
		l.follow(running, digest, dir, func(coming string) { l.prepareAhead(ctx, coming) })
	}()
	go l.watchKey(running)
	l.Log.Info("running the run's code", "code", short(digest), "by", ready.By)
	return l.run(running, script, ready, dir)
}

// awaitChange keeps the peer in the run for a while if other code is coming, as that begins only once peers have called.
func (l *Launcher) awaitChange(ctx context.Context, digest, dir string) {
	ctx, cancel := context.WithTimeout(ctx, changeTakes)
	defer cancel()
	for ; ctx.Err() == nil; volunteer.Sleep(ctx, lookEvery) {
		if status, _ := l.Status(ctx, dir); isPast(digest, status) || status.ComingCode == "" {
			return
		}
	}
}

// follow returns a little after the peer has named other code. Meanwhile it tells of any that is coming.
func (l *Launcher) follow(ctx context.Context, digest, dir string, expect func(coming string)) {
	for expected := digest; ctx.Err() == nil; volunteer.Sleep(ctx, lookEvery) {
		status, _ := l.Status(ctx, dir) // without one, nothing has changed
		if isPast(digest, status) {
			volunteer.Sleep(ctx, exitTakes)
			return
		}
		if coming := cmp.Or(status.ComingCode, expected); coming != expected {
			expected = coming
			go expect(coming)
		}
	}
}

func (l *Launcher) prepareAhead(ctx context.Context, digest string) {
	if _, err := l.prepare(ctx, digest); err != nil && ctx.Err() == nil {
		l.Log.Warn("cannot yet set up the run's next code", "error", err)
	}
}

func (l *Launcher) scriptOf(ready prepared) (script volunteer.Script, err error) {
	programs := filepath.Dir(ready.Interpreter)
	script = volunteer.Script{Command: slices.Clone(ready.Command), Dir: ready.dir, Output: l.Output, Env: slices.Concat(l.Env, []string{
		python.PathWith(programs), "PYTHONPATH=" + ready.library,
		trainer.CodeVariable + "=" + ready.digest, "SWARMWEAVE_CACHE=" + filepath.Join(l.Dir, cacheFolder),
	})}
	switch program := script.Command[0]; {
	case program == "python" || program == "python3":
		script.Command[0] = ready.Interpreter
	case program == "swarmweave-train": // the library is not installed, so its program is not either
		script.Command = append([]string{ready.Interpreter, "-m", "swarmweave.train"}, script.Command[1:]...)
	case filepath.Base(program) == program:
		script.Command[0], err = python.LookPath(programs, program)
	}
	if err != nil {
		return script, fmt.Errorf("cannot start the run's code (%w): tell its organiser", err)
	}
	return script, nil
}
