package launcher

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/volunteer"
	"github.com/commonweal/swarmweave/internal/volunteer/python"
)

const (
	cacheFolder = "cache"
	envPrefix   = "env-"
)

// An Offer is signed code that awaits the consent of the machine's owner, who can read it in Dir.
type Offer struct {
	bundle.Code
	Digest, Dir string
	Trust       identity.Trust
}

type prepared struct {
	bundle.Manifest
	python.Environment
	digest, dir, library string
}

func short(digest string) string { return fmt.Sprintf("%.12s", digest) }

func envName(of bundle.Manifest) string {
	return envPrefix + short(bundle.Digest([]byte(of.Python+"\n"+of.Requirements)))
}

// prepare checks the signature every time. Consent comes before any package is installed, as that may run code too.
func (l *Launcher) prepare(ctx context.Context, digest string) (ready prepared, err error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer func() {
		if err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
		stop(nil)
	}()
	go l.stopIfReplaced(ctx, digest, stop)
	l.preparing.Lock()
	defer l.preparing.Unlock()
	if ready, err = l.offer(ctx, digest); err != nil {
		return ready, err
	}
	switch ready.Interpreter = l.OwnPython; {
	case l.OwnPython == "":
		installer := python.Installer{Env: l.Env, Progress: l.Output, Sandbox: l.Sandbox}
		ready.Environment, err = installer.SetUp(ctx, filepath.Join(l.Dir, envName(ready.Manifest)), ready.dir, ready.Manifest)
	case l.Sandbox != nil:
		ready.Environment, err = python.Own(ctx, l.OwnPython)
	}
	if errors.Is(err, python.ErrNoUV) {
		return ready, volunteer.Fatal(err)
	}
	return ready, err
}

var errReplaced = errors.New("the organiser has named other code while this was being set up")

// stopIfReplaced lets the organiser end an installation that hangs. No time could, as a slow line may take any.
func (l *Launcher) stopIfReplaced(ctx context.Context, digest string, stop context.CancelCauseFunc) {
	const every = 20 * time.Second
	var first *pb.WhichReply
	for ; ctx.Err() == nil; volunteer.Sleep(ctx, every) {
		named, err := l.Source.Which(ctx)
		if err != nil || named.IsInDoubt {
			continue
		}
		first = cmp.Or(first, named)
		if newest := cmp.Or(named.Coming, named.Current); newest != digest && newest != cmp.Or(first.Coming, first.Current) {
			stop(errReplaced)
		}
	}
}

// offer unpacks some code, so that the owner can read it before they accept it.
func (l *Launcher) offer(ctx context.Context, digest string) (ready prepared, err error) {
	if err := os.MkdirAll(filepath.Join(l.Dir, cacheFolder), 0o700); err != nil {
		return ready, err
	}
	code, err := l.open(ctx, digest)
	if err != nil {
		return ready, err
	}
	ready = prepared{Manifest: code.Manifest, digest: digest, dir: filepath.Join(l.Dir, short(digest))}
	ready.library, err = python.UnpackLibrary(filepath.Join(l.Dir, "library"))
	if err := errors.Join(err, code.Unpack(ready.dir)); err != nil {
		return ready, fmt.Errorf("cannot unpack the run's code in %s: %w", l.Dir, err)
	}
	trust, err := l.trust(nil)
	if err != nil {
		return ready, err
	}
	return ready, l.consent(ctx, Offer{code, digest, ready.dir, trust})
}

func (l *Launcher) bundlePath(digest string) string {
	return filepath.Join(l.Dir, short(digest)+".bundle")
}

func (l *Launcher) stored(digest string) (bundle.Code, error) {
	signed, _ := os.ReadFile(l.bundlePath(digest)) // none does not open either
	return l.check(signed, digest)
}

func (l *Launcher) check(signed []byte, digest string) (bundle.Code, error) {
	trust, err := l.trust(nil)
	if err != nil {
		return bundle.Code{}, err
	}
	return bundle.Open(signed, digest, trust)
}

// open fetches a bundle, unless a sound copy is on disk.
func (l *Launcher) open(ctx context.Context, digest string) (bundle.Code, error) {
	if code, err := l.stored(digest); err == nil {
		return code, nil
	}
	l.Log.Info("fetching the run's code", "code", short(digest))
	signed, err := l.Source.Fetch(ctx, digest)
	if err != nil {
		return bundle.Code{}, err
	}
	if _, err := l.whichAndKey(ctx); err != nil {
		return bundle.Code{}, err
	}
	code, err := l.check(signed, digest)
	if err != nil {
		return code, volunteer.Fatal(fmt.Errorf("%w. None of it was run. Tell the run's organiser. %s", err, newKeyAdvice))
	}
	return code, atomicfile.Write(l.bundlePath(digest), bytes.NewReader(signed))
}
