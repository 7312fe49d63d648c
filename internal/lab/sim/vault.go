package sim

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/shipping"
	"harborlane.example/spliced/internal/keeper/vault"
	"harborlane.example/spliced/internal/keeper/vault/vaulttest"
	"harborlane.example/spliced/internal/money/recovery"
)

// This file gives each phone the real vault, behind a simulated network.

// keeper is the vault of a run that has one.
type keeper struct {
	*vaulttest.Vault
	// Until stalled it takes no call, and until lossy some calls and answers are lost.
	stalled, lossy time.Duration
	// ghosts are the devices that a restore has superseded.
	ghosts    []*machine
	rollbacks int
}

// tenant is a phone's account at the vault.
type tenant struct {
	// distance is the time one way.
	distance time.Duration
	// kept is what the vault has, by the simulator's own reading. It is nil while that is not whole.
	kept *shipping.Copy
	// behind says that the vault has lost entries, and that the phone has yet to write again.
	behind bool
	// restoring says that a new device is on its way, and claims counts those that have come.
	restoring bool
	claims    int
	// confirmed has the keys of some rows that the vault has acknowledged since its last rollback.
	confirmed [][]byte
	// misled says that the vault has passed off an old state as sealed.
	misled bool
	// losesBackup says that the phone's uplink fails at its next peer_storage.
	losesBackup bool
}

func (w *world) openVault() {
	if !w.corner.vaults {
		return
	}
	w.keeper = &keeper{Vault: vaulttest.New(func() time.Time { return epoch.Add(w.now) })}
	for _, n := range w.peers() {
		n.tenant = &tenant{distance: pick(w, ms, 10*ms, 50*ms, 100*ms)}
		n.verdict.Vaulted, n.machines[0].claim = true, shipping.NewClaim(w.random())
	}
}

func (w *world) random() *rand.ChaCha8 { return rand.NewChaCha8(w.secret()) }

// caller is a node's connection to the vault, with no delay.
type caller struct{ *node }

func (c caller) Call(ctx context.Context, request any) (any, error) {
	return c.keeper.Call(ctx, c.ring.NodeID(), request)
}

// vaulted puts a phone's group behind its process's Shipper.
func (l *life) vaulted(start group.Start) group.Start {
	if l.tenant == nil {
		return start
	}
	if l.shipper == nil {
		l.shipper = shipping.New(shipping.Config{
			Ring: l.ring, Claim: l.claim, Token: l.keeper.Token, Imprint: l.verdict.Imprint + l.copyMark, Call: l.callVault, Log: slog.New(logger{l}),
		})
	}
	return l.shipper.Wrap(start)
}

func (l *life) vaultNews() func() recovery.VaultNews {
	if l.tenant == nil {
		return nil
	}
	return func() recovery.VaultNews { return l.shipper.News() }
}

func (l *life) descent() recovery.Descent {
	if l.tenant == nil {
		return nil
	}
	return l.claim.Descent()
}

var errConnectionLost = errors.New("connection lost")

// callVault lets a call arrive after its process has died.
func (l *life) callVault(request any, done func(*vault.Head, error)) {
	if !l.alive() {
		return
	}
	travel := func() time.Duration {
		return max(0, l.keeper.stalled-l.now, l.cutOff-l.now) + l.between(l.tenant.distance, l.tenant.distance*9/8)
	}
	lost := func() bool { return l.now < l.keeper.lossy && l.oneIn(3) }
	l.after(travel(), func() {
		var head *vault.Head
		err := errConnectionLost
		if !lost() && !l.retired && !l.vaultless {
			head, err = l.serveVault(request)
		}
		if lost() {
			head, err = nil, errConnectionLost
		}
		l.later(travel(), func() { done(head, err) })
	})
}

func (l *life) serveVault(request any) (*vault.Head, error) {
	answer, err := caller{l.node}.Call(context.Background(), request)
	head, _ := answer.(*vault.Head)
	if write, ok := request.(*vault.Write); ok && head != nil && head.Position == write.Position() {
		l.note(write.Header)
		l.say(l, "has entry %d in the vault, open: %t", head.Number, head.Open)
		l.count("entries in the vault")
		if l.superseded {
			l.takeBack()
		}
		l.tenant.behind = false
		l.readVault()
	}
	return head, err
}

// mayDial is the check that package node makes before each dial.
func (l *life) mayDial() bool {
	if l.shipper == nil {
		return true
	}
	status, _ := l.shipper.Watch()
	return status.MayDial
}

// lacksVault reports whether a phone is kept from paying, or from publishing its commitment.
func (n *node) lacksVault() bool {
	if n.tenant == nil {
		return false
	}
	if l := n.machines[0].life; l != nil {
		status, _ := l.shipper.Watch()
		return status.State != shipping.Attached || n.now < max(n.keeper.stalled, n.keeper.lossy)
	}
	return true
}

// wantsVault reports whether an answer only says that this device cannot act for now, or ever. The client then asks again.
func (n *node) wantsVault(answer any) bool {
	refusal, _ := answer.(*op.Error)
	if keyed, ok := answer.(*op.Refused); ok && keyed.Error.Code == op.Conflict {
		refusal = keyed.Error
	}
	says := func(words string) bool { return strings.Contains(refusal.Message, words) }
	return n.tenant != nil && refusal != nil &&
		(says("its vault") || says("another device has taken over") || says("until its hub has confirmed") || says("may be revoked") && n.sound() && !n.moved())
}
