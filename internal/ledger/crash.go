package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"strings"
)

// etcd maps its database into memory, so any of its goroutines may meet a damaged page before a scrub does. That ends
// the process. So a coordinator's ledger runs in a child process, whose parent asks here whether to start it again.

// ExplainCrash says whether the ledger's files in dir explain the crash that Go has reported, and if so logs how.
// The next start then replaces them. Any other crash is a bug.
func ExplainCrash(dir, report string, log *slog.Logger) bool {
	f, err := readFolder(dir)
	if err != nil {
		return false
	}
	reason, stacks, _ := strings.Cut(report, "\ngoroutine ")
	stack, _, _ := strings.Cut(stacks, "\n\n")
	reason, _, _ = strings.Cut(strings.TrimPrefix(reason, "panic: "), "\n")
	// The files may look sound by now: a read can fail only once, and the page may since have been freed.
	if usesStorage(stack) || failedFile.MatchString(reason) || strings.HasPrefix(reason, ErrDamaged.Error()) {
		err = fmt.Errorf("the ledger's files could not be read or written (%s), perhaps for lack of space", reason)
	}
	if _, _, damage := verifyStopped(f.dataDir()); errors.Is(damage, ErrDamaged) && f.hasLedger() {
		err = damage
	}
	if err != nil {
		logDamage(log, err)
	}
	return err != nil
}

// failedFile fits etcd's panics over a read or write that has returned an error. Its storage is then no longer on the stack.
var failedFile = regexp.MustCompile(`^failed to (save|sync|open|read|repair|release|purge|create) (Raft )?(WAL|wal|snap|hard state)`)

func usesStorage(stack string) bool {
	return strings.Contains(stack, "\ngo.etcd.io/bbolt") || strings.Contains(stack, "\ngo.etcd.io/etcd/server/v3/storage/")
}
