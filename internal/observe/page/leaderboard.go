package page

import (
	"fmt"
	"html/template"
	"io"
	"sync"

	"github.com/commonweal/swarmweave/internal/observe"
)

var leaderboard = sync.OnceValue(func() *template.Template {
	return template.Must(template.New("leaderboard.html").Funcs(template.FuncMap{
		"place":   func(index int) int { return index + 1 },
		"figure":  observe.Figure[float64],
		"percent": func(share float64) string { return fmt.Sprintf("%.1f%%", 100*share) },
	}).ParseFS(assets, "assets/leaderboard.html"))
})

// Leaderboard writes a page that is fit to publish. It has no script, loads nothing, and shows nothing of the run but these lines.
func Leaderboard(to io.Writer, contributions []observe.Contribution) error {
	return leaderboard().Execute(to, contributions)
}
