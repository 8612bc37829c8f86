package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/ledger/records"
)

// errWordUnused lets the word hold in the next era, which another forced coordinator may begin while this one listens.
var errWordUnused = errors.New(ledger.ForceWord + " has not acted")

// withoutOutdatedForce takes the word back if the witnesses know of a pardon that this ledger lacks.
func (c *Coordinator) withoutOutdatedForce(ctx context.Context, config ledger.Config) (ledger.Config, error) {
	if !config.Force {
		return config, nil
	}
	pardon, err := c.hearOfPardons(ctx, config.MemoryDir)
	record, unread := c.ledger.CredenceAtHand(ctx)
	if err = cmp.Or(err, unread); err != nil {
		return config, fmt.Errorf("%w: %w", errWordUnused, err)
	} else if pardon <= record.GetPardonedBelow() {
		return config, nil
	}
	return config.WithoutWordUsedIn(pardon)
}

// useWord comes before the word has any effect on the records.
func (c *Coordinator) useWord(ctx context.Context, config ledger.Config) error {
	word := config.Word()
	if word == "" {
		return nil
	}
	if config.Force {
		if err := c.nameWhatIsGivenUp(ctx, config.MemoryDir); err != nil {
			return err
		}
	}
	return ledger.SpendWord(config.Dir, word)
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
