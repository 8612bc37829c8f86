package coordinator

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/commonweal/swarmweave/internal/transport/control"
	"github.com/commonweal/swarmweave/internal/transport/wire"
)

func TestNoTimeMakesACommandSucceedBesideASilentWitness(t *testing.T) {
	for name, want := range map[string]error{"stays frozen": errUnwitnessed, "copies": nil, "hangs up": nil} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const frozenFor = witnessPatience - 2*time.Second
				line := &session{level: wire.Level11, orders: control.NewMailbox(control.MergeOrders)}
				c, began := &Coordinator{sessions: map[*session]bool{line: true}}, time.Now()
				time.AfterFunc(frozenFor, func() {
					c.mu.Lock()
					defer c.mu.Unlock()
					c.inventory.mu.Lock()
					defer c.inventory.mu.Unlock()
					switch name {
					case "copies":
						c.inventory.witnessedAt = time.Now()
					case "hangs up":
						delete(c.sessions, line)
					}
				})
				ctx, cancel := context.WithTimeout(t.Context(), witnessPatience)
				defer cancel()
				if err := c.awaitCopy(ctx); !errors.Is(err, want) || time.Since(began) < frozenFor {
					t.Errorf("after %v the command gave %v", time.Since(began), err)
				}
			})
		})
	}
}
