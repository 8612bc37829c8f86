package lab

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/commonweal/swarmweave/internal/lab/cast"
	"github.com/commonweal/swarmweave/internal/observe/page"
)

// PageName is the file in a run's folder that has the coordinators' page, as it was after the last round.
const PageName = "report.html"

// OpenWindow finds a free port for the live page, and says where it is. The coordinators' own ports are out of a
// browser's reach, inside their network namespaces.
func OpenWindow(progress io.Writer) (*page.Window, error) {
	window, err := page.Open("127.0.0.1:0", true) // of a made-up run
	if err != nil {
		return nil, fmt.Errorf("open a port for the page (is loopback up?): %w", err)
	}
	fmt.Fprintf(progress, "Watch it live at %s\n", window.URL)
	return window, nil
}

// savePage keeps the fullest of the coordinators' pages: one that was restarted has not watched the whole run.
func (d *director) savePage() {
	var fullest []byte
	for _, host := range d.coordinatorsUnless(cast.Strikes.Away) {
		if saved, err := d.own.SavedPage(d.ctx, host, d.round.step); err == nil && len(saved) > len(fullest) {
			fullest = saved
		}
	}
	path := filepath.Join(d.Out, PageName)
	if fullest == nil {
		d.say("no coordinator gave its page, so there is no %s", path)
	} else if err := os.WriteFile(path, fullest, 0o644); err != nil {
		d.say("%v", err)
	} else {
		d.say("saved the page as %s", path)
	}
}
