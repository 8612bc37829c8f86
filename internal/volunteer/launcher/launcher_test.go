//go:build unix

package launcher

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/test/testkit"
	"github.com/commonweal/swarmweave/internal/transport/identity"
	"github.com/commonweal/swarmweave/internal/volunteer"
	"github.com/commonweal/swarmweave/trainer"
)

// A run plays the coordinators, the peer and the machine's owner.
type run struct {
	Launcher
	authority      *identity.Authority
	handovers      atomic.Pointer[identity.Handovers]
	bundles        map[string][]byte
	status         atomic.Pointer[trainer.Status]
	isInDoubt      atomic.Bool
	printed        strings.Builder
	asked, fetched int
	answer         error
}

func newRun(t *testing.T) *run {
	r := &run{authority: identity.NewAuthority(), bundles: map[string][]byte{}}
	r.handovers.Store(new(identity.Handovers))
	r.Launcher = Launcher{
		Dir: t.TempDir(), Run: r.authority.Pin(), Source: r, OwnPython: "/bin/sh", Output: &r.printed, Log: slog.New(slog.DiscardHandler),
		Status: func(context.Context, string) (trainer.Status, error) { return *r.status.Load(), nil },
		Ask: func(context.Context, Offer) error {
			r.asked++
			return r.answer
		},
	}
	return r
}

func (r *run) sign(by *identity.Authority, script string) (digest string) {
	return r.signWith(by.CodeKey(), script)
}

func (r *run) signWith(key *identity.CodeKey, script string) (digest string) {
	code := bundle.Code{Manifest: bundle.Manifest{Command: []string{"python", "train"}}, Files: map[string]bundle.File{"train": {Data: []byte(script)}}}
	signed := testkit.Must(code.Sign(key))
	r.bundles[bundle.Digest(signed)] = signed
	return bundle.Digest(signed)
}

func (r *run) name(current, coming string) {
	r.status.Store(&trainer.Status{Edition: &trainer.Edition{Code: current}, ComingCode: coming})
}

func (r *run) Which(context.Context) (*pb.WhichReply, error) {
	status := r.status.Load()
	return &pb.WhichReply{Current: status.Edition.Code, Coming: status.ComingCode, Stopped: status.Stopped, Handovers: *r.handovers.Load(), IsInDoubt: r.isInDoubt.Load()}, nil
}

func (r *run) Fetch(ctx context.Context, digest string) ([]byte, error) {
	r.fetched++
	if digest == endless {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if digest == unfit {
		return nil, errors.New("it cannot be set up")
	}
	return r.bundles[digest], nil
}

func TestNothingRunsWithoutTheSignatureAndConsent(t *testing.T) {
	for refusal, arrange := range map[string]func(*run) string{
		"not signed":        func(r *run) string { return r.sign(identity.NewAuthority(), "echo ran") },
		"no published code": func(*run) string { return "" },
		"has been changed": func(r *run) string {
			digest := r.sign(r.authority, "true")
			r.bundles[digest] = r.bundles[r.sign(r.authority, "echo ran")]
			return digest
		},
		"declined": func(r *run) string {
			r.answer = errors.New("declined")
			return r.sign(r.authority, "echo ran")
		},
	} {
		r := newRun(t)
		r.OwnPython = "" // so uv would be run
		r.name(arrange(r), "")
		for _, err := range []error{r.Prepare(t.Context()), r.Train(t.Context(), r.Dir)} {
			if err == nil || !strings.Contains(err.Error(), refusal) {
				t.Errorf("got %v, want %q", err, refusal)
			}
		}
		if envs, _ := filepath.Glob(filepath.Join(r.Dir, envPrefix+"*")); r.printed.Len()+len(envs) > 0 {
			t.Errorf("%s: it printed %q, and made %q", refusal, &r.printed, envs)
		}
	}
}

func TestOnlyADamagedCopyIsFetchedAgain(t *testing.T) {
	r := newRun(t)
	digest := r.sign(r.authority, "echo signed")
	r.name(digest, "")
	testkit.Check(t, r.Prepare(t.Context()))
	for fetches, file := range []string{short(digest) + "/train", short(digest) + ".bundle"} {
		testkit.Check(t, os.WriteFile(filepath.Join(r.Dir, file), []byte("echo edited"), 0o600))
		r.printed.Reset()
		if err := r.Train(t.Context(), r.Dir); err != nil || r.printed.String() != "signed\n" || r.fetched != 1+fetches {
			t.Errorf("%s: it printed %q after %d fetches (%v)", file, &r.printed, r.fetched, err)
		}
	}
}

func TestNewCodeIsSetUpBeforehandAndNeedsNoSecondConsent(t *testing.T) {
	r := newRun(t)
	old := r.sign(r.authority, `echo old; until [ -e "$SWARMWEAVE_CACHE/changed" ]; do sleep 0.01; done; exit 1`)
	next := r.sign(r.authority, `echo $SWARMWEAVE_CODE`)
	r.name(old, next)
	ended := make(chan error)
	go func() { ended <- r.Train(t.Context(), r.Dir) }()
	testkit.Eventually(t, "the next code unpacked", func() bool {
		_, err := os.Stat(filepath.Join(r.Dir, short(next), "train"))
		return err == nil
	})
	r.name(next, "")
	testkit.Check(t, os.WriteFile(filepath.Join(r.Dir, cacheFolder, "changed"), nil, 0o600))
	if err := <-ended; err != nil || r.printed.String() != "old\n"+next+"\n" || r.asked != 1 {
		t.Errorf("it asked %d times, and printed %q (%v)", r.asked, &r.printed, err)
	}
}

func TestOnlyThePresentCodeIsKept(t *testing.T) {
	r := newRun(t)
	for _, script := range []string{"echo 1", "echo 2", "echo 1"} {
		digest := r.sign(r.authority, script)
		r.name(digest, "")
		testkit.Check(t, r.Train(t.Context(), r.Dir))
		var names []string
		for _, entry := range testkit.Must(os.ReadDir(r.Dir)) {
			names = append(names, entry.Name())
		}
		if !slices.Equal(names, slices.Sorted(slices.Values([]string{short(digest), short(digest) + ".bundle", "accepted", "cache", "library"}))) {
			t.Errorf("after %q it has %q", script, names)
		}
	}
}

const unfit, endless = "0123456789ab", "ba9876543210"

func TestNewCodeEndsASetUpThatHangs(t *testing.T) {
	for _, hasPeer := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			r := newRun(t)
			next := r.sign(r.authority, "true")
			r.name(endless, "")
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
			defer cancel()
			ended := make(chan error)
			go func() {
				if hasPeer {
					ended <- r.Train(ctx, r.Dir)
				} else {
					ended <- r.Prepare(ctx)
				}
			}()
			time.Sleep(time.Hour)
			r.name(endless, next)
			if err := <-ended; err == nil || volunteer.IsFatal(err) {
				t.Fatalf("it ends with %v", err)
			}
			if err := r.Prepare(ctx); err != nil || ctx.Err() != nil {
				t.Errorf("with a peer (%v), it never gets to the new code (%v)", hasPeer, err)
			}
		})
	}
}

func TestASetUpThatHangsEndsOnceItsCodeIsPast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRun(t)
		r.name(endless, unfit)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
		defer cancel()
		time.AfterFunc(time.Hour, func() { r.name(unfit, "") })
		if err := r.Train(ctx, r.Dir); err == nil || !strings.Contains(err.Error(), "cannot be set up") || ctx.Err() != nil {
			t.Errorf("it never gets to the new code (%v)", err)
		}
	})
}

func TestCodeThatCannotBeSetUpIsReplacedOrStopped(t *testing.T) {
	r := newRun(t)
	r.status.Store(&trainer.Status{Edition: &trainer.Edition{Code: unfit}, Stopped: true})
	if err := r.Prepare(t.Context()); !errors.Is(err, volunteer.ErrStopped) {
		t.Errorf("in a stopped run it gives %v", err)
	}
	next := r.sign(r.authority, "echo corrected")
	r.name(unfit, next)
	testkit.Check(t, r.Prepare(t.Context()))
	var looks atomic.Int32
	r.Status = func(context.Context, string) (trainer.Status, error) {
		if looks.Add(1) == 5 { // the peer has stayed for a while
			r.name(next, "")
		}
		return *r.status.Load(), nil
	}
	if err := r.Train(t.Context(), r.Dir); err != nil || r.printed.String() != "corrected\n" {
		t.Errorf("it printed %q (%v)", &r.printed, err)
	}
}

func TestAVolunteerOutlastsAnEditionWithoutCode(t *testing.T) {
	r := newRun(t)
	r.name(r.sign(r.authority, "true"), "")
	testkit.Check(t, r.Prepare(t.Context()))
	r.name("", "")
	for _, err := range []error{r.Offer(t.Context()), r.Train(t.Context(), r.Dir)} {
		if !errors.Is(err, errNoCode) || volunteer.IsFatal(err) {
			t.Errorf("it ends with %v", err)
		}
	}
}

func TestWhatAScriptWroteOutlastsItsCode(t *testing.T) {
	for script, want := range map[string]string{
		"echo 1 > results":                                 "results",
		"echo >> train":                                    "train",
		"/bin/mkdir logs empty; echo 1 > logs/a":           "logs",
		"/bin/mkdir __pycache__; echo > __pycache__/a.pyc": "",
	} {
		r := newRun(t)
		old := r.sign(r.authority, script)
		r.name(old, "")
		testkit.Check(t, r.Train(t.Context(), r.Dir))
		r.name(r.sign(r.authority, "true"), "")
		testkit.Check(t, r.Prepare(t.Context()))
		var kept []string
		if want != "" {
			kept = []string{filepath.Join(r.Dir, short(old), want)}
		}
		if left := testkit.Must(filepath.Glob(filepath.Join(r.Dir, short(old), "*"))); !slices.Equal(left, kept) {
			t.Errorf("%s leaves %q", script, left)
		}
	}
}

func TestALedgerInDoubtHasNoCodeSetUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRun(t)
		r.name(r.sign(r.authority, "true"), "")
		r.isInDoubt.Store(true)
		time.AfterFunc(time.Minute, func() { r.isInDoubt.Store(false) })
		began := time.Now()
		if err := r.Offer(t.Context()); err != nil || r.asked != 1 || time.Since(began) < time.Minute {
			t.Fatalf("a newcomer was asked %d times, after %v: %v", r.asked, time.Since(began), err)
		}
		r.name(r.sign(r.authority, "echo replaced"), "")
		r.isInDoubt.Store(true)
		if err := errors.Join(r.Offer(t.Context()), r.Prepare(t.Context())); err != nil || r.fetched != 1 {
			t.Errorf("a witness has fetched %d bundles before its peer could start: %v", r.fetched, err)
		}
	})
}
