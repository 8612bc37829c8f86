package main

import (
	"context"
	"errors"
	"net"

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

// count gives the volunteer its allowance, if it has one. The variables bring other programs' traffic into it.
func (c volunteerCommand) count(v *volunteer.Volunteer) (env []string, stop func(), err error) {
	bytes, err := c.monthlyBytes()
	if err != nil || bytes == 0 {
		return nil, func() {}, err
	}
	if c.BillingDay < 1 || c.BillingDay > 31 {
		return nil, nil, errors.New("--billing-day is a day of the month, from 1 to 31")
	}
	if v.Allowance, err = allowance.Open(c.Dir, allowance.Terms{Bytes: bytes, FirstDay: c.BillingDay}, traffic.Moved, traffic.Allow); err != nil {
		return nil, nil, err
	}
	proxy, err := allowance.NewProxy(func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := link.Dial(ctx, nil, address)
		if err != nil {
			return nil, err
		}
		return traffic.Counted(conn), nil
	})
	if err != nil {
		return nil, nil, err
	}
	return proxy.Env, func() { _ = errors.Join(proxy.Close(), v.Allowance.Close()) }, nil // the file then stays a little ahead
}
