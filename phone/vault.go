package phone

import (
	"context"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/app/machine"
)

// VaultState describes what a vault has of a wallet, for its user to check before a restore.
type VaultState = machine.VaultState

// IfOpen is the user's choice for a state that the old device did not seal, and that may so lack its last payments.
type IfOpen = machine.IfOpen

// The choices.
const (
	// RefuseOpen restores only a sealed state, and otherwise fails as a conflict.
	RefuseOpen = machine.RefuseOpen
	// ResumeOpen keeps the channels if the hub agrees with them. If it does not, they close once the app calls Recover.
	// It is refused for a state that is RolledBack.
	ResumeOpen = machine.ResumeOpen
	// CloseOpen takes the state for a stale backup, whose channels close once the app calls Recover.
	CloseOpen = machine.CloseOpen
)

// RestoreFromVault is CreateWith for a wallet whose device is lost or replaced. It brings back the channels, history and open
// invoices from chain.Vault, and the old device can then change nothing. It fails as not_found if the vault has no whole state.
func RestoreFromVault[S Secret](ctx context.Context, dir string, chain Chain, secret S, ifOpen IfOpen) (VaultState, error) {
	v, err := openVault(chain, secret)
	if err != nil {
		return VaultState{}, err
	}
	defer v.Close()
	err = v.Restore(ctx, dir, ifOpen)
	return v.State(), err
}

// VaultCopy is a wallet's state that has been downloaded and not claimed. It must be closed.
type VaultCopy struct {
	copy    *machine.VaultCopy
	secrets config.Secrets
}

// ReadVault is the first half of [RestoreFromVault], for an app that shows the state before it goes on. The old device keeps
// the wallet. If that has left its state open, the vault asks it to seal.
func ReadVault[S Secret](ctx context.Context, chain Chain, secret S) (*VaultCopy, error) {
	v, err := openVault(chain, secret)
	if err != nil {
		return nil, err
	}
	if err := v.copy.Read(ctx); err != nil {
		v.Close()
		return nil, err
	}
	return v, nil
}

func openVault[S Secret](chain Chain, secret S) (*VaultCopy, error) {
	c, secrets, err := prepareWith(chain, secret, (*config.Config).CheckRestored)
	if err != nil {
		return nil, err
	}
	opened, err := machine.OpenVault(c, secrets.Seed)
	return &VaultCopy{opened, secrets}, err
}

// State is as of the last reading.
func (v *VaultCopy) State() VaultState { return v.copy.State }

// Restore is the second half of [RestoreFromVault]. It downloads only what the old device has written since.
func (v *VaultCopy) Restore(ctx context.Context, dir string, ifOpen IfOpen) error {
	return v.copy.Restore(ctx, config.Dir(dir), v.secrets, ifOpen)
}

// Close ends the connection to the vault.
func (v *VaultCopy) Close() { v.copy.Close() }

// VaultChange is what [Options.SetVault] does.
type VaultChange struct {
	// Vault and VaultToken are as in a [Chain]. [None] leaves the present vault for no other.
	Vault, VaultToken string
	// AcceptRisk leaves a vault that is out of reach, or that says that another device has the wallet. If one has, and this
	// device closes a channel, the hub can take all of it. It also replaces any state that the new vault has from another device.
	AcceptRisk bool
}

// SetVault has the stopped node in dir enrol with a vault at its next start, after leaving any other.
func (o Options) SetVault(ctx context.Context, dir string, change VaultChange) error {
	setup, err := o.load(dir)
	if err != nil {
		return err
	}
	return setup.SetVault(ctx, config.Keeper{Address: change.Vault, Token: change.VaultToken}, change.AcceptRisk)
}
