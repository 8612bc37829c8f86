package observe_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/pb"
)

func TestInvitesThatKeepNewcomersOut(t *testing.T) {
	now := time.Unix(2e9, 0)
	in := func(hours int) int64 { return now.Add(time.Duration(hours) * time.Hour).UnixMilli() }
	type invites = []*pb.InviteUse
	for name, c := range map[string]struct {
		invites        invites
		verdict, words string
	}{
		"the default":       {invites{{MadeMs: in(-900), MaxUses: 50_000, Uses: 2000, AtMs: in(-1)}}, observe.Healthy, ""},
		"over a day left":   {invites{{ExpiresMs: in(25), Uses: 8, AtMs: in(-1)}}, observe.Healthy, ""},
		"under a day left":  {invites{{ExpiresMs: in(23), Uses: 8, AtMs: in(-99)}}, observe.Strained, "8 peers expires in"},
		"expired unmissed":  {invites{{ExpiresMs: in(-1), Uses: 8, AtMs: in(-2)}}, observe.Healthy, ""},
		"uses for days":     {invites{{MadeMs: in(-48), MaxUses: 100, Uses: 60, AtMs: in(-1)}}, observe.Healthy, ""},
		"uses for hours":    {invites{{MadeMs: in(-48), MaxUses: 100, Uses: 70, AtMs: in(-1)}}, observe.Strained, "30 of its 100"},
		"a late burst":      {invites{{MadeMs: in(-900), MaxUses: 100, Uses: 91, AtMs: in(-1)}}, observe.Strained, "9 of its 100"},
		"spent as meant":    {invites{{MadeMs: in(-1), ExpiresMs: in(1), MaxUses: 1, Uses: 1, AtMs: in(-1)}}, observe.Healthy, ""},
		"turned away":       {invites{{Refusal: "it expired", AtMs: in(-2)}, {AtMs: in(-1)}}, observe.Strained, "it expired. Hand out a new one"},
		"and nobody since":  {invites{{Refusal: "it expired", AtMs: in(-99)}, {AtMs: in(-100)}}, observe.Strained, "turned away"},
		"and mended":        {invites{{Refusal: "it expired", AtMs: in(-99)}, {AtMs: in(-98)}}, observe.Healthy, ""},
		"one person's":      {invites{{Refusal: "it is spent", Person: "Ada", AtMs: in(-1)}}, observe.Healthy, `made out to "Ada"`},
		"many persons' end": {slices.Repeat(invites{{ExpiresMs: in(1), Person: "Ada", Uses: 1}}, 600), observe.Healthy, "597 invites more"},
	} {
		health := observe.Health{Verdict: observe.Healthy}.WithInvites(now, c.invites)
		if said := strings.Join(health.Concerns, "\n"); health.Verdict != c.verdict || !strings.Contains(said, c.words) || (said == "") != (c.words == "") {
			t.Errorf("%s: the run is %s, with %q", name, health.Verdict, said)
		}
	}
}
