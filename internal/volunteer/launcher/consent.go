package launcher

import (
	"context"
	"os"
	"path/filepath"
	"strings"

	"github.com/commonweal/swarmweave/internal/storage/atomicfile"
	"github.com/commonweal/swarmweave/internal/volunteer"
)

const (
	acceptedFile = "accepted"
	// A consent with this line was given to code in a whole sandbox, and holds only for that.
	onlyConfined = "confined\n"
)

// consentGiven says whether the owner has accepted this run's code, and whether on that condition.
func (l *Launcher) consentGiven() (isGiven, isConditional bool) {
	accepted, _ := os.ReadFile(filepath.Join(l.Dir, acceptedFile))
	condition, isGiven := strings.CutPrefix(string(accepted), l.Run.Fingerprint()+"\n")
	return isGiven, condition != ""
}

func (l *Launcher) isAccepted() bool {
	isGiven, isConditional := l.consentGiven()
	return isGiven && (!isConditional || l.Gap == "")
}

func (l *Launcher) consent(ctx context.Context, offer Offer) error {
	if l.isAccepted() {
		return nil
	}
	if l.Ask != nil {
		if err := l.Ask(ctx, offer); err != nil {
			return volunteer.Fatal(err)
		}
	}
	consent := l.Run.Fingerprint() + "\n"
	if l.Sandbox != nil && l.Gap == "" {
		consent += onlyConfined
	}
	return atomicfile.Write(filepath.Join(l.Dir, acceptedFile), strings.NewReader(consent))
}
