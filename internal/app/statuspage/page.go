// Package statuspage is a hub's read-only status page: a shell that anyone may load, and four parts that the
// shell fetches with a token: the cluster's state, the funds, a report, and the result of a search.
package statuspage

import (
	"bytes"
	"context"
	"embed"
	"html/template"
	"net/http"
	"strconv"
	"time"

	"harborlane.example/spliced/internal/app/node"
)

// patience is how long the groups have to answer before the page shows what it has.
const patience = 2 * time.Second

var (
	//go:embed index.html page.css page.js
	shell embed.FS
	//go:embed body.html funds.html report.html search.html
	partFiles embed.FS
	parts     = template.Must(template.New("").Funcs(formats).ParseFS(partFiles, "*"))
)

// Shell serves the files that hold no data.
func Shell() http.Handler {
	files := http.FileServerFS(shell)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; form-action 'none'; frame-ancestors 'none'")
		files.ServeHTTP(w, r)
	})
}

// Body serves the node's state as HTML, with the settlement that the query names, or else the newest.
func Body(n *node.Node) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var chosen uint64
		if text := r.URL.Query().Get("settlement"); text != "" {
			var err error
			if chosen, err = strconv.ParseUint(text, 10, 64); err != nil {
				http.Error(w, "settlement: must be a number", http.StatusBadRequest)
				return
			}
		}
		ctx, cancel := context.WithTimeout(r.Context(), patience)
		defer cancel()
		render(w, "body.html", look(ctx, n, chosen))
	})
}

func render(w http.ResponseWriter, part string, data any) {
	var html bytes.Buffer
	if err := parts.ExecuteTemplate(&html, part, data); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Cache-Control", "no-store")
	_, _ = html.WriteTo(w) // The reader has gone.
}
