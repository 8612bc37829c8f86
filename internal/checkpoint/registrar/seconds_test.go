package registrar_test

import (
	"testing"
	"time"
)

func TestAnArchivesFileNeedsOneOfTwoMembersToSecondIt(t *testing.T) {
	for name, c := range map[string]struct {
		spoil func(archive, ada, ben *peer)
		want  string
	}{
		"all are sound":        {func(_, _, _ *peer) {}, "16 ARCHIVE"},
		"one member is wrong":  {func(_, ada, _ *peer) { ada.wrong = true }, "16 ARCHIVE"},
		"both are mute":        {func(_, ada, ben *peer) { ada.mute, ben.mute = true, true }, "16 ARCHIVE"},
		"the archive is wrong": {func(archive, _, _ *peer) { archive.wrong = true }, "16 TWO_KEYS"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSwarm(t, 2)
			c.spoil(s.archive(true), s.peers[0], s.peers[1])
			s.train(16)
			s.pass(10 * time.Minute)
			s.expect(c.want)
		})
	}
}
