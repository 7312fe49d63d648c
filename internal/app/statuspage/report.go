package statuspage

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"harborlane.example/spliced/internal/app/node"
)

const reportPatience = 2 * time.Minute

// Report serves, as HTML, the node's income and fees over as many days as the query gives. It reads the books once awaitTurn has returned.
func Report(n *node.Node, awaitTurn func(context.Context) error) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		days, err := strconv.ParseUint(r.URL.Query().Get("days"), 10, 14)
		if err != nil {
			http.Error(w, "A report needs a number of days.", http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithTimeout(r.Context(), reportPatience)
		defer cancel()
		now := time.Now()
		// Forwarding fees are booked by the hour.
		period := &node.ReportPeriod{From: now.UTC().AddDate(0, 0, -int(days)).Truncate(time.Hour), IdleSince: now.Add(-node.DormantAfter)}
		var report *node.Report
		if err = awaitTurn(ctx); err == nil {
			report, err = n.Report(ctx, period)
		}
		if err != nil {
			http.Error(w, "The books cannot be read: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		render(w, "report.html", struct {
			*node.Report
			*node.ReportPeriod
		}{report, period})
	})
}
