package lnurlserver

import (
	"net/http"
	"net/netip"

	"harborlane.example/spliced/internal/sys/fair"
)

// All requests for invoices share the token's 1,000 calls a second, and the places of those that wait.
const (
	maxWaiting = 4096
	// The hub lets only four wait for a wallet, but refuses the others so quickly that they hardly count.
	walletRate, walletBurst = 20, 40
	// A client may be a provider that pays for all its users. It can hold under half of the places.
	clientRate, clientBurst = 50, 200
)

var (
	walletBusy = refuse(http.StatusTooManyRequests, "The wallet has had too many requests. Try again later.")
	clientBusy = refuse(http.StatusTooManyRequests, "You have made too many requests. Try again later.")
	serverBusy = refuse(http.StatusTooManyRequests, "Too many payers are waiting. Try again.")
)

// limits keeps the payers of one wallet, and one client, from using up what all of them share.
type limits struct {
	waiting chan struct{}
	wallets fair.Rates[string]
	clients fair.Rates[fair.Source]
}

func newLimits() *limits {
	return &limits{
		waiting: make(chan struct{}, maxWaiting),
		wallets: fair.Rates[string]{Limit: walletRate, Burst: walletBurst},
		clients: fair.Rates[fair.Source]{Limit: clientRate, Burst: clientBurst},
	}
}

// admit tells clients apart only if they come by TLS. Otherwise a web server speaks for all of them.
func (l *limits) admit(r *http.Request, u user) (leave func(), _ *refusal) {
	if from, err := netip.ParseAddrPort(r.RemoteAddr); err == nil && r.TLS != nil && !l.clients.Allow(fair.SourceAt(from.Addr())) {
		return nil, clientBusy
	}
	if !l.wallets.Allow(u.nodeID) {
		return nil, walletBusy
	}
	select {
	case l.waiting <- struct{}{}:
		return func() { <-l.waiting }, nil
	default:
		return nil, serverBusy
	}
}
