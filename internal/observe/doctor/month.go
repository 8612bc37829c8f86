package doctor

import (
	"fmt"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/transport/traffic"
)

// judgeMonth takes the bytes a second that the run's busiest volunteer moves, and the month's cap, which is 0 for none.
func judgeMonth(rate float64, capBytes int64) Finding {
	const days, dayS = 30, 24 * 60 * 60
	if rate == 0 {
		return Finding{"month", Skipped, "the run has moved nothing to go by", "Try again once it has two volunteers and some steps."}
	}
	dayBytes := float64(traffic.OnTheWire(int64(rate * dayS)))
	finding := Finding{Check: "month", Grade: Good, Found: fmt.Sprintf(
		"the run's busiest volunteer moves about %s in %d days and nights, up and down together; a slower line moves less", megabytes(days*dayBytes), days)}
	switch lasts := float64(capBytes) / dayBytes; {
	case capBytes == 0:
		finding.Remedy = "If your line has a cap, give --monthly-gb."
	case lasts < days:
		finding.Grade, finding.Remedy = Warning, "--monthly-gb lasts about "+observe.Figure(lasts)+" days of that. The volunteer then rests until next month."
	}
	return finding
}
