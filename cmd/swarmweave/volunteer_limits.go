package main

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/transport/link"
	"github.com/commonweal/swarmweave/internal/transport/traffic"
	"github.com/commonweal/swarmweave/internal/volunteer"
	"github.com/commonweal/swarmweave/internal/volunteer/allowance"
)

type monthlyFlag struct {
	// Off by default, as the run loses the machine for the rest of the month. Set it on a line with a cap
	// (journal/213-a-monthly-cap.md).
	MonthlyGB *float64 `safeguard:"" name:"monthly-gb" placeholder:"GB" help:"The most traffic in a month, up and down together. The default is: no limit."`
}

// monthlyBytes is 0 for no limit.
func (f monthlyFlag) monthlyBytes() (int64, error) {
	if f.MonthlyGB == nil {
		return 0, nil
	}
	if gb := *f.MonthlyGB; !(0.001 <= gb && gb < 1e9) {
		return 0, errors.New("--monthly-gb is a number of gigabytes from 0.001 on, such as 500: for no limit, leave it out")
	}
	return int64(*f.MonthlyGB * 1e9), nil
}

// setClock makes the hours and the month go by the time that other programs show. Call it before any goroutine reads that.
func (c volunteerCommand) setClock() error {
	if len(c.Hours) == 0 && c.MonthlyGB == nil {
		return nil
	}
	zone, err := volunteer.Zone()
	if err == nil {
		time.Local = zone
	} else if len(c.Hours) == 0 { // other programs take an unknown zone for UTC too
		return nil
	}
	return err
}

// limit gives the volunteer its allowance, if it has one. The variables bring other programs' traffic within all its limits.
func (c volunteerCommand) limit(v *volunteer.Volunteer, config peer.Config) (env []string, stop func(), err error) {
	link.LimitProcess(config.UpLimit, config.DownLimit)
	bytes, err := c.monthlyBytes()
	if err != nil || bytes == 0 && config.Bind == nil && config.UpLimit+config.DownLimit == 0 {
		return nil, func() {}, err
	}
	if c.BillingDay < 1 || c.BillingDay > 31 {
		return nil, nil, errors.New("--billing-day is a day of the month, from 1 to 31")
	}
	if bytes > 0 {
		if v.Allowance, err = allowance.Open(c.Dir, allowance.Terms{Bytes: bytes, FirstDay: c.BillingDay}, traffic.Moved, traffic.Allow); err != nil {
			return nil, nil, err
		}
		run, measure := v.Peer, sync.OnceFunc(func() { traffic.AllowMeasuring(v.Allowance.MeasuringBytes()) })
		v.Peer = func(ctx context.Context) error {
			measure() // after the packages have come, and not anew for each failure of the script
			return run(ctx)
		}
	}
	proxy, err := allowance.NewProxy(link.Outlet{Source: config.Bind})
	if err != nil {
		return nil, nil, err
	}
	return proxy.Env, func() {
		if proxy.Close(); v.Allowance != nil {
			v.Allowance.Close() // after a failure, the file stays a little ahead
		}
	}, nil
}
