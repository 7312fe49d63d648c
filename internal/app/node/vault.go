package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/shipping"
	"harborlane.example/spliced/internal/keeper/shipping/client"
	"harborlane.example/spliced/internal/money/recovery"
)

// Vault says where a phone keeps its state, and by what right.
type Vault struct {
	Dialer link.Dialer
	Token  string
	Claim  shipping.Claim
	// Formers are as in a shipping.Config.
	Formers []shipping.Tenancy
}

// vaulted joins a node to its vault. A nil one is that of a node which has none.
type vaulted struct {
	*Vault
	shipper *shipping.Shipper
	client  *client.Client
}

func newVaulted(cfg *Config) *vaulted {
	if cfg.Vault == nil {
		return nil
	}
	v := &vaulted{Vault: cfg.Vault}
	dialer := v.Dialer
	dialer.OnNotice = func(any) { v.shipper.AskedToSeal() } // The vault has no other.
	v.client = client.New(dialer)
	v.shipper = shipping.New(shipping.Config{
		Ring: cfg.Ring, Claim: v.Claim, Formers: v.Formers, Token: v.Token, Imprint: cfg.Host.Disk().Imprint, Birth: cfg.Birth, Call: v.client.Send, Log: cfg.Log,
	})
	return v
}

func (v *vaulted) news() func() recovery.VaultNews {
	if v == nil {
		return nil
	}
	return v.shipper.News
}

func (v *vaulted) descent() recovery.Descent {
	if v == nil {
		return nil
	}
	return v.Claim.Descent()
}

// await returns the first Status that is done, or with the context's error the last.
func (v *vaulted) await(ctx context.Context, done func(shipping.Status) bool) (shipping.Status, error) {
	for {
		status, changed := v.shipper.Watch()
		if done(status) {
			return status, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return status, ctx.Err()
		}
	}
}

func (v *vaulted) awaitDial(ctx context.Context) error {
	if v == nil {
		return nil
	}
	status, err := v.await(ctx, func(s shipping.Status) bool { return s.MayDial })
	if err != nil {
		return errors.New(cmp.Or(status.Trouble, err.Error()))
	}
	return nil
}

// close seals, unless the vault is out of reach or the Host has stopped.
func (v *vaulted) close(stopped <-chan struct{}) {
	if v == nil {
		return
	}
	defer v.client.Close()
	select {
	case <-stopped:
		return
	default:
	}
	ctx, cancel := context.WithTimeout(context.Background(), shipping.Patience)
	defer cancel()
	v.shipper.Seal(true)
	_, _ = v.await(ctx, func(s shipping.Status) bool { return s.MayStop || s.Failing || s.State >= shipping.Detached }) // An open head is safe too.
}

// VaultStatus is how a node stands with its vault. It is zero if the node has none.
type VaultStatus struct {
	shipping.Status
	Address string
	// Key is the wallet's name at the vault.
	Key curve.Point
}

// VaultStatus asks no group.
func (n *Node) VaultStatus() VaultStatus {
	if n.vault == nil {
		return VaultStatus{}
	}
	status, _ := n.vault.shipper.Watch()
	return VaultStatus{status, n.vault.Dialer.Address.String(), curve.Public(n.vault.Dialer.Secret)}
}

// sealAgain is how soon a seal is asked for again, in case a payment has opened the head meanwhile.
const sealAgain = time.Second

// Seal waits until the vault has all that the node has done, and outside the foreground until that is sealed. If ctx
// ends first, or the node is superseded, unsealed says why.
func (n *Node) Seal(ctx context.Context) (unsealed string) {
	for n.vault != nil {
		n.vault.shipper.Seal(false)
		round, cancel := context.WithTimeout(ctx, sealAgain)
		status, _ := n.vault.await(round, func(s shipping.Status) bool { return s.MayStop || s.State == shipping.Superseded })
		cancel()
		switch {
		case status.MayStop:
			return ""
		case ctx.Err() != nil || status.State == shipping.Superseded:
			return cmp.Or(status.Trouble, "the vault has yet to get all of the node's state, and its seal")
		}
	}
	return ""
}
