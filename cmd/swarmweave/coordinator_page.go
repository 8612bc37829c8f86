package main

import (
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"strconv"

	"github.com/commonweal/swarmweave/internal/coordinator"
	"github.com/commonweal/swarmweave/internal/ledger"
	"github.com/commonweal/swarmweave/internal/observe/page"
)

// openPage returns what closes it. Only a port that the organiser asked for is worth not starting over.
func (c coordinatorCommand) openPage(log *slog.Logger) (func(), error) {
	none := func() {}
	if c.Page == "off" {
		return none, nil
	}
	address := c.Page
	if address == "" {
		address = usualPageAddress(c.Dir, c.Address)
	}
	window, err := page.Open(address, c.Page != "")
	switch {
	case err != nil && c.Page != "":
		return nil, fmt.Errorf("cannot serve the page (stop what uses its port, or give --page another HOST:PORT): %w", err)
	case err != nil:
		log.Warn("carrying on without the page: give --page a free HOST:PORT", "error", err)
		return none, nil
	}
	window.Show(filepath.Join(c.Dir, coordinator.SocketName))
	log.Info("the page is up", "url", window.URL)
	return func() { window.Close() }, nil
}

// usualPageAddress is the last of a coordinator's three ports, so that several on one machine never collide.
func usualPageAddress(dir, address string) string {
	if address == "" {
		address, _ = ledger.ReadAddress(dir) // the ledger says what is wrong with a folder
	}
	_, port, _ := net.SplitHostPort(address)
	number, err := strconv.Atoi(port)
	if err != nil {
		return "127.0.0.1:0"
	}
	return fmt.Sprint("127.0.0.1:", number+2)
}
