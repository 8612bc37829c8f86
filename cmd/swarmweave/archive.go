package main

import (
	"context"
	"errors"
	"log/slog"

	"github.com/commonweal/swarmweave/internal/peer"
	"github.com/commonweal/swarmweave/internal/transport/identity"
)

type archiveFlags struct {
	Dir string `default:"swarmweave-archive" type:"path" help:"The archive's folder. Allow room for 8 states and 96 vectors of each stage, and three times that for states under 256 MiB."`
}

type archiveCommand struct {
	Token string `arg:"" env:"SWARMWEAVE_JOIN" help:"The run's secret token, from 'invite --coordinator'. It is not stored."`
	archiveFlags
	Port int `default:"7500" help:"The TCP port at which volunteers fetch from it, which must be open; 0 picks a free one."`
	announceFlag
	// The two limits are off by default, as an archive that lags protects less. Set them to keep a part of a shared line free.
	// Their gain was not measured, and the archive's entry does not discuss them (journal/43-the-archive.md).
	UpLimitMbit   float32 `help:"Never upload faster than this."`
	DownLimitMbit float32 `help:"Never download faster than this."`
}

func (c archiveCommand) Run(ctx context.Context, log *slog.Logger) error {
	const mbit = 1e6 / 8
	asDaemon(log)
	token, err := identity.ParseToken(c.Token)
	if err != nil {
		return err
	}
	if min(c.UpLimitMbit, c.DownLimitMbit) < 0 {
		return errors.New("speeds cannot be negative")
	}
	return peer.Run(ctx, peer.Config{
		Invite: identity.Invite{Coordinators: token.Coordinators, Pin: token.Authority.Pin()}, Authority: token.Authority,
		Dir: c.Dir, Port: c.Port, Announce: c.Announce, AskRouter: true, UpLimit: c.UpLimitMbit * mbit, DownLimit: c.DownLimitMbit * mbit, Log: log,
	})
}
