package monitor

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harborlane.example/spliced/internal/app/node"
)

// Health answers while the process serves. One whose store has failed exits.
func Health() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
}

// Readiness answers 200 if this machine has its disk, can see the chain and knows a leader for every group.
func Readiness(n *node.Node) http.Handler {
	// It needs no token, so its callers must not be able to keep the node's workers busy.
	refresh := &rate.Sometimes{Interval: 100 * time.Millisecond}
	var ready atomic.Bool
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if n.DiskHung() {
			http.Error(w, "the disk does not answer", http.StatusServiceUnavailable)
			return
		}
		refresh.Do(func() {
			groups, led := n.Cluster().Groups, 0
			for _, g := range groups {
				led += count(g.Leader >= 0)
			}
			ready.Store(led > 0 && led == len(groups))
		})
		// The reason itself can name hosts, so it is kept for callers with a token.
		if blind := n.Sight().ChainUnsynced; blind != "" {
			http.Error(w, fmt.Sprintf("the chain cannot be seen (%s); see `spliced info`", blind), http.StatusServiceUnavailable)
			return
		}
		if !ready.Load() {
			http.Error(w, "a group has no leader; see `spliced cluster status`", http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
}
