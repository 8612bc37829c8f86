package launcher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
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
}

type prepared struct {
	bundle.Manifest
	digest, dir, library, interpreter string
}

func short(digest string) string { return fmt.Sprintf("%.12s", digest) }

func envName(of bundle.Manifest) string {
	return envPrefix + short(bundle.Digest([]byte(of.Python+"\n"+of.Requirements)))
}

// prepare checks the signature every time. Consent comes before any package is installed, as that may run code too.
func (l *Launcher) prepare(ctx context.Context, digest string) (ready prepared, err error) {
	l.preparing.Lock()
	defer l.preparing.Unlock()
	if err := os.MkdirAll(filepath.Join(l.Dir, cacheFolder), 0o700); err != nil {
		return ready, err
	}
	code, err := l.open(ctx, digest)
	if err != nil {
		return ready, err
	}
	ready = prepared{Manifest: code.Manifest, digest: digest, dir: filepath.Join(l.Dir, short(digest)), interpreter: l.OwnPython}
	ready.library, err = python.UnpackLibrary(filepath.Join(l.Dir, "library"))
	if err := errors.Join(err, code.Unpack(ready.dir)); err != nil {
		return ready, fmt.Errorf("cannot unpack the run's code in %s: %w", l.Dir, err)
	}
	if err := l.consent(ctx, Offer{code, digest, ready.dir}); err != nil || l.OwnPython != "" {
		return ready, err
	}
	ready.interpreter, err = python.SetUp(ctx, filepath.Join(l.Dir, envName(code.Manifest)), ready.dir, code.Manifest, l.Env, l.Output)
	if errors.Is(err, python.ErrNoUV) {
		return ready, volunteer.Fatal(err)
	}
	return ready, err
}

// open fetches a bundle, unless a sound copy is on disk.
func (l *Launcher) open(ctx context.Context, digest string) (bundle.Code, error) {
	path := filepath.Join(l.Dir, short(digest)+".bundle")
	signed, _ := os.ReadFile(path)
	if code, err := bundle.Open(signed, digest, l.Run); err == nil {
		return code, nil
	}
	l.Log.Info("fetching the run's code", "code", short(digest))
	signed, err := l.Source.Fetch(ctx, digest)
	if err != nil {
		return bundle.Code{}, err
	}
	code, err := bundle.Open(signed, digest, l.Run)
	if err != nil {
		return code, volunteer.Fatal(fmt.Errorf("%w. None of it was run. Tell the run's organiser", err))
	}
	return code, atomicfile.Write(path, bytes.NewReader(signed))
}

func (l *Launcher) consent(ctx context.Context, offer Offer) error {
	path, fingerprint := filepath.Join(l.Dir, "accepted"), l.Run.Fingerprint()+"\n"
	if accepted, _ := os.ReadFile(path); string(accepted) == fingerprint {
		return nil
	}
	if err := l.Ask(ctx, offer); err != nil {
		return volunteer.Fatal(err)
	}
	return atomicfile.Write(path, strings.NewReader(fingerprint))
}

func (l *Launcher) removeEnvs(among []os.DirEntry) {
	for _, entry := range among {
		if strings.HasPrefix(entry.Name(), envPrefix) {
			python.Remove(filepath.Join(l.Dir, entry.Name()))
		}
	}
}
