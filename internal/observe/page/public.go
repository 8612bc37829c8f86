package page

import (
	"fmt"
	"html/template"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/commonweal/swarmweave/internal/observe"
)

// A poster is all that the public page is given of a run. What is not here cannot get onto it.
type poster struct {
	Name, State, Unit    string
	At, Finish           time.Time
	Step                 uint64
	Samples, PerS, Whole float64
	Loss, HeldOut        *curve
	Stages               int
	Contributions        []observe.Contribution
}

// A curve is drawn in a square of side 1.
type curve struct {
	Path                string
	Top, Bottom, Last   float64
	FirstStep, LastStep uint64
}

var publicPage = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("public.html").Funcs(template.FuncMap{
		"compact": observe.Compact,
		"loss":    func(loss float64) string { return strconv.FormatFloat(loss, 'g', 4, 64) },
		"percent": func(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) },
		"partOf":  func(part, whole float64) float64 { return part / whole },
		"public":  withoutMailDomain,
	}).ParseFS(assets, "assets/public.html"))
})

// Public writes a page that is fit to publish: the loss, the progress and the leaderboard. It has no script, and loads nothing.
func Public(to io.Writer, run observe.Overview, contributions []observe.Contribution) error {
	learning := run.Learning
	p := poster{
		Name: run.Name, State: stateOf(run.Health.Verdict), Unit: learning.Unit, At: time.UnixMilli(run.AtMs).UTC(), Step: max(1, run.Step) - 1,
		Samples: learning.Samples, PerS: learning.SamplesPerS, Loss: curveOf(learning.Curve), HeldOut: curveOf(learning.HeldOut),
		Contributions: contributions,
	}
	if learning.SamplesLeft != nil {
		p.Whole = learning.Samples + *learning.SamplesLeft
	}
	if p.Loss != nil && len(learning.Losses) > 0 {
		p.Loss.Last = learning.Losses[len(learning.Losses)-1].Loss
	}
	if learning.FinishAtMs > 0 {
		p.Finish = time.UnixMilli(learning.FinishAtMs).UTC()
	}
	if run.Pipelined {
		p.Stages = len(run.Stages)
	}
	return publicPage().Execute(to, p)
}

func stateOf(verdict string) string {
	switch verdict {
	case observe.Healthy, observe.Strained:
		return "Training"
	case observe.Finished, observe.Stopped:
		return "Finished"
	}
	return "Waiting"
}

// curveOf is nil without a loss. The first 4% do not set the top of the scale, as they would flatten the rest.
func curveOf(losses []observe.Loss) *curve {
	if len(losses) == 0 {
		return nil
	}
	last := losses[len(losses)-1]
	c := &curve{Top: math.Inf(-1), Bottom: math.Inf(1), Last: last.Loss, FirstStep: losses[0].Step, LastStep: last.Step}
	for i, point := range losses {
		if c.Bottom = min(c.Bottom, point.Loss); i >= len(losses)/25 {
			c.Top = max(c.Top, point.Loss)
		}
	}
	if c.FirstStep == c.LastStep {
		return c
	}
	var points []string
	for _, point := range slices.DeleteFunc(slices.Clone(losses), func(l observe.Loss) bool { return l.Loss > c.Top }) {
		x, y := float64(point.Step-c.FirstStep)/float64(c.LastStep-c.FirstStep), 0.5
		if c.Top > c.Bottom {
			y = (c.Top - point.Loss) / (c.Top - c.Bottom)
		}
		points = append(points, fmt.Sprintf("%.4f %.4f", x, y))
	}
	c.Path = "M" + strings.Join(points, "L")
	return c
}

// A form's column may have an address beside a name, or several, which is no header that net/mail could read.
var mailDomain = regexp.MustCompile(`(\S)@[\pL\pM\pN_-]+(\.[\pL\pM\pN_-]+)+`)

// withoutMailDomain is for an organiser who has made invites from a form's column of addresses.
func withoutMailDomain(name string) string { return mailDomain.ReplaceAllString(name, "$1@…") }
