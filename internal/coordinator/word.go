package coordinator

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/ledger/records"
	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
)

// --force, --recover and --up-to-date are the organiser's word for one outage. A service's variable is there at every start,
// so a file notes that the word has been used, until a start without it.
const usedWordFile = "used-word"

func wordOf(config ledger.Config) string {
	switch {
	case config.Force:
		return "--force"
	case config.Recover:
		return "--recover"
	case config.UpToDate:
		return "--up-to-date"
	}
	return ""
}

func withoutWord(config ledger.Config) ledger.Config {
	config.Force, config.Recover, config.UpToDate, config.Continues = false, false, false, false
	return config
}

func withoutUsedWord(config ledger.Config) ledger.Config {
	path, word := filepath.Join(config.Dir, usedWordFile), wordOf(config)
	if used, _ := os.ReadFile(path); word == "" {
		_ = os.Remove(path) // if it stays, the next word is refused, and the log names the file
	} else if string(used) == word {
		config.Log.Error(word+" holds for one start, and was used at the last, so it is ignored: take it out of the command or its variables. "+
			"If you mean it anew, delete this file, and start again", "file", path)
		config = withoutWord(config)
	}
	return config
}

// useWord comes before the word has any effect on the records.
func (c *Coordinator) useWord(ctx context.Context, config ledger.Config) error {
	word := wordOf(config)
	if word == "" {
		return nil
	}
	if config.Force {
		if err := c.nameWhatIsGivenUp(ctx, config.MemoryDir); err != nil {
			return err
		}
	}
	return atomicfile.Write(filepath.Join(config.Dir, usedWordFile), strings.NewReader(word))
}

func (c *Coordinator) nameWhatIsGivenUp(ctx context.Context, memoryDir string) error {
	record, err := c.ledger.CredenceAtHand(ctx)
	if err != nil {
		return err
	}
	shown := append(c.recall(memoryDir), record.GetLacks())
	for stage := range c.ledger.Settings().Stages {
		last, err := c.ledger.LastReceipt(ctx, stage)
		if err != nil && !errors.Is(err, records.ErrUndecided) {
			return err
		}
		reached := last.GetStep()
		for _, t := range shown {
			if t.GetMark().GetStage() == stage {
				reached = max(reached, t.GetMark().GetStep())
			}
		}
		c.log.Warn("--force gives up every step after this ledger's last, and any revocation since", "stage", stage, "last_step", last.GetStep(), "known_to_have_reached", reached)
	}
	return nil
}
