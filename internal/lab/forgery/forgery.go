// Package forgery makes an owner negate the means of its slices. It alters what the owner's store gives back, so the liar's
// own result and all that it sends agree, and no digest shows it up.
package forgery

import (
	"errors"
	"os"
	"path/filepath"
	"sync"

	"github.com/commonweal/swarmweave/internal/allreduce"
	"github.com/commonweal/swarmweave/internal/allreduce/member"
)

// IsMean reports whether a key is that of a chunk of a group's mean.
func IsMean(key member.Key) bool {
	const mostGroups = 1 << 16 // corrections have sources far below
	return -mostGroups <= key.Source && key.Source < 0 && key.Chunk >= 0
}

// Negate returns a mean's chunk with every value negated. It takes the first of the schedules whose coding fits: another
// round's rotation is undone as it is applied.
func Negate(key member.Key, data []byte, schedules ...*allreduce.Schedule) []byte {
	for _, s := range schedules {
		coder, values := s.MeanCoder(-1-key.Source), make([]float32, s.Layout.Length(key.Chunk))
		if coder.Decode(values, data, s.Layout.Start(key.Chunk)) {
			for i := range values {
				values[i] = -values[i]
			}
			return coder.Encode(nil, values, s.Layout.Start(key.Chunk))
		}
	}
	return data
}

func cue(dir string) string { return filepath.Clean(dir) + ".lies" }

// Tell has the peer of a folder lie, or cease to, from the next round in which it has yet to give out a mean.
func Tell(dir string, lies bool) error {
	if lies {
		return os.WriteFile(cue(dir), nil, 0o600)
	}
	return os.RemoveAll(cue(dir))
}

// Parts is the WrapParts of the peer of a folder.
func Parts(dir string) func(member.PartStore, *member.Member) member.PartStore {
	return func(honest member.PartStore, m *member.Member) member.PartStore {
		return parts{honest, m, sync.OnceValue(func() bool {
			_, err := os.Stat(cue(dir))
			return !errors.Is(err, os.ErrNotExist)
		})}
	}
}

type parts struct {
	member.PartStore
	member *member.Member
	lies   func() bool
}

func (p parts) Get(key member.Key) ([]byte, bool) {
	data, ok := p.PartStore.Get(key)
	if ok && IsMean(key) && p.lies() {
		return Negate(key, data, p.member.Schedules()...), true
	}
	return data, ok
}
