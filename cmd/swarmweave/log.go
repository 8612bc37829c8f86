package main

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"google.golang.org/grpc/grpclog"

	"github.com/commonweal/swarmweave/internal/observe/logs"
	"github.com/commonweal/swarmweave/internal/observe/terminal"
)

type logFlags struct {
	LogLevel  slog.Level `default:"info" help:"What to log: debug, info, warn or error. Only debug shows every repeat of a line."`
	LogFormat string     `default:"text" enum:"text,json" help:"How to log: text or json."`
}

// open returns the log, the queue through which it reaches standard error, and if that is a terminal, the line below it.
func (f logFlags) open() (log *slog.Logger, stderr *logs.Queue, line *terminal.Line) {
	var to io.Writer = os.Stderr
	if f.LogFormat == "text" {
		if line = terminal.LineOf(os.Stderr); line != nil {
			to = line
		}
	}
	stderr = logs.NewQueue(to, func(lines int) {
		slog.New(f.handler(to)).Warn("lines of this log were dropped, because it was not read or had no room", "lines", lines)
	})
	handler := f.handler(stderr)
	if f.LogLevel > slog.LevelDebug {
		handler = logs.LimitRepeats(handler)
	}
	return slog.New(handler), stderr, line
}

func (f logFlags) handler(to io.Writer) slog.Handler {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.NewJSONHandler(to, options)
	}
	return slog.NewTextHandler(to, options)
}

// asDaemon has the libraries use the log instead of standard error, and has the process outlive the log's reader.
func asDaemon(log *slog.Logger) {
	slog.SetDefault(log)
	grpclog.SetLoggerV2(grpclog.NewLoggerV2(io.Discard, io.Discard, slog.NewLogLogger(log.Handler(), slog.LevelError).Writer()))
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
}
