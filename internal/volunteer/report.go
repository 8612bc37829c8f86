package volunteer

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
	"github.com/commonweal/swarmweave/internal/release"
)

// WhatIsReported is for the machine's owner. A Reporter sends no more than it says.
const WhatIsReported = "The organiser is told your GPUs' model, your system, this release, and the last error with a count of them, without its folders."

const (
	// A coordinator keeps reports only in memory.
	reportEvery    = 5 * time.Minute
	reportPatience = 3 * time.Second
	mostErrorRunes = 300
)

// A Reporter tells the organiser why this machine fails. It may be nil.
type Reporter struct {
	// Send gives up when ctx ends.
	Send func(ctx context.Context, report *pb.MachineReport)
	GPUs string
	// Home is the owner's folder, which is no business of the run's.
	Home string

	isAllowed atomic.Bool // not before the owner has accepted the run's code

	mu           sync.Mutex // held while sending, so that no report overtakes another
	lastError    string
	failedAt     time.Time
	failures     uint32
	hasRecovered bool
}

func (r *Reporter) allow() {
	if r != nil {
		r.isAllowed.Store(true)
	}
}

// keepUp reports until ctx ends.
func (r *Reporter) keepUp(ctx context.Context) {
	for ; r != nil && ctx.Err() == nil; Sleep(ctx, reportEvery) {
		r.send(ctx, func() bool { return true })
	}
}

func (r *Reporter) failed(ctx context.Context, err error) {
	r.send(ctx, func() bool {
		r.lastError, r.failedAt, r.failures, r.hasRecovered = impersonal(gistOf(err), r.Home), time.Now(), r.failures+1, false
		return true
	})
}

func (r *Reporter) counted(ctx context.Context) {
	r.send(ctx, func() (isNews bool) {
		isNews, r.hasRecovered = r.failures > 0 && !r.hasRecovered, r.failures > 0
		return isNews
	})
}

func (r *Reporter) send(ctx context.Context, update func() (isNews bool)) {
	if r == nil || !r.isAllowed.Load() {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if ctx.Err() != nil || !update() {
		return
	}
	report := &pb.MachineReport{
		Gpus: shortened(r.GPUs, 60), Release: release.Version + " " + runtime.GOOS + "/" + runtime.GOARCH,
		Error: r.lastError, Failures: r.failures, HasRecovered: r.hasRecovered,
	}
	if r.failures > 0 {
		report.ErrorAgeS = uint32(time.Since(r.failedAt).Seconds())
	}
	ctx, cancel := context.WithTimeout(ctx, reportPatience)
	defer cancel()
	r.Send(ctx, report)
}

// gistOf adds to a script's exit status what it has said of that.
func gistOf(err error) string {
	if failed, ok := errors.AsType[failure](err); ok {
		err = failed.error
	}
	if exit, ok := errors.AsType[exit](err); ok { // whose wrapping may quote more of its output
		return cmp.Or(exit.complaint, "a program ended with no error message") + " (" + exit.Error() + ")"
	}
	return err.Error()
}

var (
	// A URL may have a password before its host, and a signature after it.
	webAddress = regexp.MustCompile(`\b([a-zA-Z]+):/{2}(?:[^\s/]*@)?([^\s/?#'"]*)[^\s'"]*`)
	// Another home than the owner's may have their name too, as Windows's does under WSL. That name may have one space.
	anyHome = regexp.MustCompile(`(?i)[/\\](?:home|users)[/\\]+(?:[^\s/\\'"]+ [^\s/\\'"]+[/\\]|[^\s/\\'"]+)`)
	folders = regexp.MustCompile(`(^|[\s'"=(\[<:,` + "`" + `])(?:[A-Za-z]:|~|\.+)?(?:[/\\]+[^\s/\\'"]+)*[/\\]+`)
)

// impersonal leaves of a path only its last name, and of a URL only its host.
func impersonal(text, home string) string {
	text = webAddress.ReplaceAllString(text, "$2")
	if len(home) > 1 {
		text = strings.NewReplacer(home, "/~", strings.ReplaceAll(home, `\`, `\\`), "/~").Replace(text) // Python doubles them
	}
	text = folders.ReplaceAllString(anyHome.ReplaceAllString(text, "/~/"), "$1…/")
	return shortened(text, mostErrorRunes)
}

func shortened(text string, mostRunes int) string {
	runes := []rune(strings.Join(strings.Fields(text), " ")) // which makes it valid UTF-8
	return string(runes[:min(len(runes), mostRunes)])
}
