package main

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/commonweal/swarmweave/internal/test/testkit"
)

func TestTheDoctorKeepsToTheVolunteersLimits(t *testing.T) {
	t.Parallel()
	dir, _ := inviteArchive(t)
	invite := strings.TrimSpace(testkit.Must(swarmweave(t, dir, "invite", "--dir=run")))
	eventuallyPrints(t, dir, "No peer is here", "status", "--dir=run")
	examined, _ := swarmweave(t, dir, "doctor", invite, "--dir=ada", "--port=0", "--bind=127.0.0.5", "--up-limit-mbit=2", "--down-limit-mbit=4")
	var up, down float64
	_, err := fmt.Sscanf(regexp.MustCompile(`[\d.]+ Mbit/s up and [\d.]+`).FindString(examined), "%g Mbit/s up and %g", &up, &down)
	if err != nil || up > 2*2 || down > 2*4 { // a reader that was starved finds a backlog
		t.Errorf("the link was not timed within the limits:\n%s", examined)
	}
	if !strings.Contains(examined, " at 127.0.0.5:") {
		t.Errorf("the coordinator saw another address:\n%s", examined)
	}
}
