package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/pb"
)

// ResizePath takes a Resize by POST, on the socket of any coordinator. It answers with the coordinators that are to stay.
const ResizePath = "/resize"

// A Resize says how many coordinators a run is to have, and which are to go.
type Resize struct {
	Count   uint32   `json:"count"`
	Without []string `json:"without,omitempty"`
}

func (c *Coordinator) serveResize(w http.ResponseWriter, r *http.Request) {
	c.onceTrusted(asJSON(func(ctx context.Context) ([]string, error) {
		var resize Resize
		if err := json.NewDecoder(r.Body).Decode(&resize); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, 3*ledgerTimeout)
		defer cancel()
		council, err := c.ledger.Resize(ctx, resize.Count, resize.Without)
		if err != nil {
			return nil, err
		}
		c.log.Info("the organiser resized the run", "coordinators", resize.Count, "without", council.Dismissed)
		return slices.DeleteFunc(c.ledger.Coordinators(), func(address string) bool { return slices.Contains(council.Dismissed, address) }), nil
	}))(w, r)
}

// tendCouncil returns ledger.ErrRegroups, or nil when ctx ends. It begins after the roll call, which a regrouping then needs no more.
func (c *Coordinator) tendCouncil(ctx context.Context) error {
	for warnedAt := time.Now(); ctx.Err() == nil; time.Sleep(surveyEvery) {
		if c.ledgerIsOld() {
			continue
		}
		tending, cancel := context.WithTimeout(ctx, ledgerTimeout)
		err := c.ledger.TendCouncil(tending)
		cancel()
		if errors.Is(err, ledger.ErrRegroups) {
			c.log.Info("opening the ledger again", "why", err)
			return err
		} else if err == nil {
			warnedAt = time.Now()
		} else if time.Since(warnedAt) > time.Minute {
			warnedAt = time.Now()
			c.log.Warn("cannot bring the coordinators into line with the last `resize`", "error", err)
		}
	}
	return nil
}

// council is nil if the ledger cannot be read just now.
func (c *Coordinator) council(ctx context.Context) *pb.Council {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	council, _ := c.ledger.CouncilAtHand(ctx)
	return council
}

// resizedSettings have the number of coordinators that the run has now.
func (c *Coordinator) resizedSettings(ctx context.Context) *pb.Settings {
	settings := pb.ShallowCopy(c.ledger.Settings())
	if council := c.council(ctx); council != nil {
		settings.Coordinators = council.Formed
	}
	return settings
}
