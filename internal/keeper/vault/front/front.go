// Package front serves a vault on a socket, and asks for wallets to be woken. It stores nothing, so any number of fronts
// can share one store.
package front

import (
	"context"
	"net"
	"sync"
	"time"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/vault"
)

// WakeAfter is how long a head may stay open with no connection, and the least time between two wakes of a kind.
const WakeAfter = 30 * time.Second

// Wake asks the provider to start a wallet's app, so that it seals its state.
type Wake struct {
	// Wallet is its key at the vault, in hex, and Token the name of the token with which it enrolled.
	Wallet string `json:"wallet"`
	Token  string `json:"token"`
	Reason Reason `json:"reason"`
}

// Reason is why a wallet should be woken.
type Reason string

// The reasons.
const (
	// LeftOpen says that its connection ended before it had sealed.
	LeftOpen Reason = "left_open"
	// Restoring says that a new device is waiting for it to seal.
	Restoring Reason = "restoring"
)

// Others passes the requests to seal between the fronts of one store.
type Others interface {
	AskToSeal(ctx context.Context, wallet curve.Point) error
	// HearAsks returns when ctx ends.
	HearAsks(ctx context.Context, asked func(wallet curve.Point))
}

type front struct {
	server  *link.Server
	service *vault.Service
	wake    func(Wake)
	// pending holds a pendingWake for WakeAfter, so that no caller can multiply wakes or timers.
	pending sync.Map
}

type pendingWake struct {
	wallet curve.Point
	reason Reason
}

// Serve runs until ctx ends. The server's Service must pass its calls on to service. others is nil for a store that has one front.
func Serve(ctx context.Context, listener net.Listener, server *link.Server, service *vault.Service, others Others, wake func(Wake)) {
	f := &front{server: server, service: service, wake: wake}
	server.OnHangUp = func(wallet curve.Point) {
		f.later(pendingWake{wallet, LeftOpen}, func() { f.wakeIfOpen(ctx, wallet) })
	}
	ask := func(wallet curve.Point) { server.Notify(wallet, &vault.AskToSeal{}) }
	if others != nil {
		go others.HearAsks(ctx, ask)
	}
	service.OnAskToSeal = func(ctx context.Context, wallet curve.Point, a vault.Account) {
		if others == nil || others.AskToSeal(ctx, wallet) != nil {
			ask(wallet)
		}
		if f.later(pendingWake{wallet, Restoring}, func() {}) {
			wake(Wake{wallet.String(), a.Token, Restoring})
		}
	}
	server.Serve(ctx, listener)
}

// later calls then after WakeAfter, unless the same wake is pending already. It reports whether it will.
func (f *front) later(p pendingWake, then func()) bool {
	_, repeated := f.pending.LoadOrStore(p, nil)
	if !repeated {
		time.AfterFunc(WakeAfter, func() {
			f.pending.Delete(p)
			then()
		})
	}
	return !repeated
}

func (f *front) wakeIfOpen(ctx context.Context, wallet curve.Point) {
	if ctx.Err() != nil || f.server.Connected(wallet) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, WakeAfter)
	defer cancel()
	if a, _, err := f.service.Store.Account(ctx, wallet); err == nil && a.Head.Open {
		f.wake(Wake{wallet.String(), a.Token, LeftOpen})
	}
}
