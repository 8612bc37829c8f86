// Package page is the organiser's web page. It is one HTML document that loads nothing from elsewhere. Live, it asks
// its coordinator for JSON every second; saved, it has all the answers inside it.
package page

import (
	"bytes"
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/commonweal/swarmweave/internal/observe"
	"github.com/commonweal/swarmweave/internal/observe/metrics"
)

// Paths on a coordinator's socket. A Window shows all that is under the prefix, and nothing else.
const (
	prefix       = "/page"
	OverviewPath = prefix + "/api/overview"
	PeersPath    = prefix + "/api/peers"
	SavedPath    = prefix + "/saved.html"
)

// A Source is a record that is being kept up.
type Source interface {
	Overview() observe.Overview
	WithRecord(use func(*observe.Record))
}

// Mount adds the page, its data, the metrics and the readiness check to a coordinator's routes.
func Mount(routes *http.ServeMux, source Source) {
	get := func(path string, serve http.HandlerFunc) { routes.Handle("GET "+prefix+path, serve) }
	get("/{$}", func(w http.ResponseWriter, _ *http.Request) { serveDocument(w, []byte("null")) })
	get("/saved.html", func(w http.ResponseWriter, _ *http.Request) { serveDocument(w, allAnswers(source)) })
	get("/metrics", metrics.OfRun(source.Overview).ServeHTTP)
	get("/readyz", metrics.Readiness(func() error {
		if overview := source.Overview(); !overview.InTouch {
			return errors.New(strings.Join(overview.Health.Concerns, " "))
		}
		return nil
	}))

	get("/api/overview", func(w http.ResponseWriter, _ *http.Request) { serveJSON(w, encode(source.Overview())) })
	answer := func(path string, read func(*observe.Record, *http.Request) any) {
		get("/api/"+path, func(w http.ResponseWriter, request *http.Request) {
			var body []byte // written after the record is given back, as the reader may be slow
			source.WithRecord(func(r *observe.Record) { body = encode(read(r, request)) })
			serveJSON(w, body)
		})
	}
	answer("peers", func(r *observe.Record, _ *http.Request) any { return r.Standings() })
	answer("contributions", func(r *observe.Record, _ *http.Request) any { return r.Contributions() })
	answer("plans", func(r *observe.Record, _ *http.Request) any { return r.Plans() })
	answer("peer/{id}", func(r *observe.Record, request *http.Request) any { return r.Peer(numberIn(request, "id", 16)) })
	answer("round/{stage}/{step}", func(r *observe.Record, request *http.Request) any {
		return r.Timeline(int(numberIn(request, "stage", 10)), numberIn(request, "step", 10))
	})
}

// numberIn takes a malformed number for 0, which names no peer and no step.
func numberIn(request *http.Request, name string, base int) uint64 {
	number, _ := strconv.ParseUint(request.PathValue(name), base, 64)
	return number
}

// allAnswers is what the page could ask for, by its path after "api/".
func allAnswers(source Source) (body []byte) {
	answers := map[string]any{"overview": source.Overview()}
	source.WithRecord(func(r *observe.Record) {
		answers["peers"], answers["plans"], answers["contributions"] = r.Standings(), r.Plans(), r.Contributions()
		for _, peer := range r.Peers() {
			answers["peer/"+peer.ID] = peer
		}
		for timeline := range r.Timelines() {
			answers[fmt.Sprintf("round/%d/%d", timeline.Stage, timeline.Step)] = timeline
		}
		body = encode(answers)
	})
	return body
}

// encode escapes "<", so that no peer's name can end the script element that holds it.
func encode(answer any) []byte {
	body, err := json.Marshal(answer)
	if err != nil {
		return []byte("null") // which the page shows as "not kept"
	}
	return body
}

func serveJSON(w http.ResponseWriter, body []byte) {
	w.Header().Set("Content-Type", "application/json")
	_, _ = w.Write(body) // a reader that has gone cannot be told so
}

func serveDocument(w http.ResponseWriter, answers []byte) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = w.Write(bytes.Replace(document(), []byte("{{answers}}"), answers, 1))
}

//go:embed assets
var assets embed.FS

// document puts the assets together, under a policy that lets nothing else run.
var document = sync.OnceValue(func() []byte {
	join := func(names ...string) (joined []byte) {
		for _, name := range names {
			content, _ := assets.ReadFile("assets/" + name) // the tests open the page
			joined = append(joined, content...)
		}
		return bytes.ReplaceAll(joined, []byte("\r\n"), []byte("\n")) // as a browser does before it hashes
	}
	hash := func(content []byte) string {
		sum := sha256.Sum256(content)
		return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
	}
	style, script := join("page.css"), join("elements.js", "overview.js", "learning.js", "round.js", "peers.js", "plans.js", "main.js")
	policy := fmt.Appendf(nil, "default-src 'none'; connect-src 'self'; img-src data:; style-src %s; script-src %s", hash(style), hash(script))
	html := join("page.html")
	for mark, content := range map[string][]byte{"{{policy}}": policy, "{{style}}": style, "{{script}}": script} {
		html = bytes.Replace(html, []byte(mark), content, 1)
	}
	return html
})
