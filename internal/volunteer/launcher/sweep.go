package launcher

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/commonweal/swarmweave/internal/bundle"
	"github.com/commonweal/swarmweave/internal/volunteer/python"
)

var ofSomeCode = regexp.MustCompile(`^(` + envPrefix + `)?[0-9a-f]{12}(\.bundle)?$`)

// use keeps some code from being swept until done is called.
func (l *Launcher) use(digest string) (done func()) {
	user := new(int)
	l.users.Store(user, digest)
	return func() { l.users.Delete(user) }
}

// sweep deletes all code but this and what a trainer runs. The ledger has any other, should it be needed again.
func (l *Launcher) sweep(digests ...string) {
	l.preparing.Lock()
	defer l.preparing.Unlock()
	for _, digest := range l.users.Range {
		digests = append(digests, digest.(string))
	}
	kept, knowsEnvs := map[string]bool{}, true
	for _, digest := range digests {
		if digest != "" {
			code, err := l.stored(digest)
			kept[short(digest)], kept[envName(code.Manifest)], knowsEnvs = true, true, knowsEnvs && err == nil
		}
	}
	entries, _ := os.ReadDir(l.Dir) // they only take room
	for _, entry := range entries {
		switch name := entry.Name(); {
		case kept[strings.TrimSuffix(name, ".bundle")] || !ofSomeCode.MatchString(name):
		case strings.HasSuffix(name, ".bundle"):
			l.remove(filepath.Join(l.Dir, name))
		case strings.HasPrefix(name, envPrefix) && knowsEnvs:
			python.Remove(filepath.Join(l.Dir, name))
		}
	}
}

// remove deletes a bundle and its files. If it does not open, they cannot be told from a script's own, and stay.
func (l *Launcher) remove(path string) {
	signed, _ := os.ReadFile(path)
	if code, err := l.check(signed, bundle.Digest(signed)); err == nil {
		code.Remove(strings.TrimSuffix(path, ".bundle"))
	}
	_ = os.Remove(path)
}
