package gpus

import (
	"fmt"
	"testing"
	"time"
)

// The layout and the desktop's row are as real machines have printed them. No game was recorded: its figures are made up.
const usesTable = `# gpu         pid   type     sm    mem    enc    dec    jpg    ofa    command
# Idx           #    C/G      %%      %%      %%      %%      %%      %%    name
    0       1001     G     42     20      -      -      -      -    Xwayland
    0       1002     C     55     30      -      -      -      -    python
    0       1003   C+G    %3s      9      -      -      -      -    A Game.exe
    0       1004     G      -      -      -      -      -      -    firefox
    1       1005     C     99     60      -      -      -      -    miner
    2          -     -      -      -      -      -      -      -    -
`

func TestTheGPUIsLeftToAnotherProgramThatUsesItHeavilyUntilThatHasLongBeenQuiet(t *testing.T) {
	names := map[int]string{1001: "Xwayland", 1003: "game", 1004: "firefox", 1005: "miner"} // 1002 is the trainer
	r := rivalry{gpus: parse("0, GPU-a, 12000"), nameOf: func(pid int) string { return names[pid] }}
	now := time.Now()
	for i, sample := range []struct {
		after         time.Duration
		percent, want string
	}{
		{0, "-", ""}, {time.Second, "80", ""}, {time.Second, "3", ""}, {time.Second, "40", ""}, {time.Second, "38", "game"},
		{100 * time.Second, "0", "game"}, {21 * time.Second, "0", ""},
	} {
		now = now.Add(sample.after)
		if got := r.note(now, parseUses(fmt.Sprintf(usesTable, sample.percent))); got != sample.want {
			t.Errorf("at sample %d it yields to %q", i, got)
		}
	}
}
