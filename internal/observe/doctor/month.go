package doctor

import (
	"errors"
	"fmt"
	"time"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/doctor/speed"
	"github.com/commonweal/swarmweave/internal/transport/traffic"
	"github.com/commonweal/swarmweave/internal/volunteer/allowance"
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

// affordTiming returns the month's count, if that has room for timing the link.
func affordTiming(dir string, capBytes int64) (*allowance.Allowance, error) {
	month, err := allowance.Open(dir, allowance.Terms{Bytes: capBytes}, traffic.Moved, traffic.Allow)
	if err == nil {
		_, _, err = month.Look(time.Now())
	}
	if err == nil && month.MeasuringBytes() < speed.MostBytes {
		err = errors.Join(fmt.Errorf("timing it can take %s, which is too much of what --monthly-gb leaves", megabytes(float64(speed.MostBytes))), month.Close())
	}
	return month, err
}
