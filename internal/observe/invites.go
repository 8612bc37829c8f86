package observe

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/commonweal/swarmweave/internal/pb"
)

const day = 24 * time.Hour

// WithInvites adds what keeps newcomers out, or will within a day. One person's invite leaves the verdict as it is.
func (h Health) WithInvites(now time.Time, invites []*pb.InviteUse) Health {
	const mostShown = 3
	if h.Verdict == Stopped {
		return h
	}
	var enrolledAtMs int64
	for _, use := range invites {
		if use.Refusal == "" {
			enrolledAtMs = max(enrolledAtMs, use.AtMs)
		}
	}
	invites = slices.SortedFunc(slices.Values(invites), func(a, b *pb.InviteUse) int {
		return cmp.Or(cmp.Compare(min(1, len(a.Person)), min(1, len(b.Person))), cmp.Compare(b.AtMs, a.AtMs))
	})
	var concerns []string
	for _, use := range invites {
		trouble := troubleOf(now, use, enrolledAtMs)
		switch {
		case trouble == "":
		case use.Person != "":
			concerns = append(concerns, fmt.Sprintf("%s It is made out to %q: `swarmweave invite --person` prints another.", trouble, Printable(use.Person)))
		default:
			concerns = append(concerns, trouble+" Hand out a new one: `swarmweave invite` prints one that does not expire.")
			if h.Verdict == Healthy {
				h.Verdict = Strained
			}
		}
	}
	if more := len(concerns) - mostShown; more > 0 {
		concerns = append(concerns[:mostShown], fmt.Sprintf("The like holds for %s more.", counted(more, "invite")))
	}
	h.Concerns = append(slices.Clip(h.Concerns), concerns...)
	return h
}

// troubleOf tells of a refusal for a day, and then until somebody has enrolled.
func troubleOf(now time.Time, use *pb.InviteUse, enrolledAtMs int64) string {
	ago, lasts := now.Sub(time.UnixMilli(use.AtMs)), time.UnixMilli(use.ExpiresMs).Sub(now)
	left := int64(use.MaxUses) - int64(use.Uses)
	switch {
	case use.Refusal != "" && (ago < day || enrolledAtMs < use.AtMs):
		return fmt.Sprintf("Newcomers have been turned away, the last %s ago: %s.", Duration(max(0, ago.Seconds())), use.Refusal)
	case use.Refusal != "", use.MaxUses > 0 && left <= 0, use.ExpiresMs > 0 && lasts <= 0:
	case use.ExpiresMs > 0 && lasts <= day:
		return fmt.Sprintf("An invite that has enrolled %s expires in %s.", counted(int(use.Uses), "peer"), Duration(lasts.Seconds()))
	case use.MaxUses > 0 && use.Person == "" && float64(left) <= dailyUses(now, use):
		return fmt.Sprintf("An invite has %d of its %d uses left, and may run out within a day.", left, use.MaxUses)
	}
	return ""
}

// dailyUses is the mean so far. Crowds come in bursts, so it is at least a tenth of the limit while the invite is in use.
func dailyUses(now time.Time, use *pb.InviteUse) float64 {
	mean := float64(use.Uses) / max(1, now.Sub(time.UnixMilli(use.MadeMs)).Hours()/day.Hours())
	if now.Sub(time.UnixMilli(use.AtMs)) > day {
		return mean
	}
	return max(mean, float64(use.MaxUses)/10)
}
