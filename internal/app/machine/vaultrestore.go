package machine

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/migrate"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/shipping"
	"harborlane.example/spliced/internal/keeper/shipping/client"
	"harborlane.example/spliced/internal/protocol/channel"
)

// IfOpen is the user's choice for a state that the old device has not sealed.
type IfOpen string

// The choices.
const (
	// RefuseOpen restores only a sealed state.
	RefuseOpen IfOpen = ""
	// ResumeOpen keeps the channels if the hub agrees with them. It is refused after a rollback of the vault.
	ResumeOpen IfOpen = "resume"
	// CloseOpen takes the state for a stale backup, whose channels close.
	CloseOpen IfOpen = "close"
)

const (
	// sealWait is how long a restore waits for an old device that is running, and has been asked to seal.
	sealWait, sealPoll = 3 * time.Second, 200 * time.Millisecond
	// claimTries allows for an old device that writes while its state is read.
	claimTries = 5
)

// VaultState describes what a vault has of a wallet.
type VaultState struct {
	// Written is by the old device's clock.
	Written time.Time `json:"written"`
	// Sealed says that a restore is exact. It is false if the vault has RolledBack.
	Sealed     bool `json:"sealed"`
	RolledBack bool `json:"rolled_back"`
	// Channels counts those that are not closed, and BalanceSat is our share of them.
	Channels   int   `json:"channels"`
	BalanceSat int64 `json:"balance_sat"`
	// Bytes is what has been downloaded.
	Bytes int64 `json:"bytes"`
}

func (s VaultState) String() string {
	return fmt.Sprintf("of %s, with %d sat in %d channels", s.Written.UTC().Format(time.RFC3339), s.BalanceSat, s.Channels)
}

// VaultCopy is a wallet's state, read from the vault that some settings name.
type VaultCopy struct {
	State  VaultState
	config *config.Config
	client *client.Client
	stored *shipping.Copy
}

// OpenVault does not call the vault yet. The VaultCopy must be closed.
func OpenVault(c *config.Config, seed keys.Root) (*VaultCopy, error) {
	if !c.ShipsToVault() {
		return nil, op.BadField("vault", "must name the vault of a wallet, which has one machine and one shard")
	}
	address, _ := c.Vault.Named()
	ring := seed.Ring(c.Consensus())
	vault := client.New(client.Dialer(address, c.Consensus(), ring))
	return &VaultCopy{config: c, client: vault, stored: &shipping.Copy{Vault: vault, Ring: ring}}, nil
}

// Close ends the connection.
func (v *VaultCopy) Close() { v.client.Close() }

// Read fetches what is new, and sets State. It has the vault ask an old device that has left its state open to seal it.
func (v *VaultCopy) Read(ctx context.Context) error {
	err := shipping.ErrMoved
	for try := 0; try < claimTries && errors.Is(err, shipping.ErrMoved); try++ {
		err = v.read(ctx, false)
	}
	return explain(err)
}

// read with hold also has the vault stop the old device's writes.
func (v *VaultCopy) read(ctx context.Context, hold bool) error {
	if err := v.awaitSeal(ctx, hold); err != nil {
		return err
	}
	if err := v.stored.Read(ctx); err != nil {
		return err
	}
	if v.stored.MayHaveHole() && showsHole(v.stored.Rows(group.Control), v.stored.Rows(group.Shard(0)), v.stored.Ring) {
		return shipping.ErrHole
	}
	channels, balance := channel.StoredBalance(v.stored.Rows(group.Shard(0)), v.stored.Ring)
	v.State = VaultState{
		Written: v.stored.Written(), Sealed: v.stored.Sealed(), RolledBack: v.stored.RolledBack(),
		Channels: channels, BalanceSat: int64(balance.Sat()), Bytes: v.stored.Bytes,
	}
	return nil
}

// showsHole reports whether rows are missing without which a node would panic. Nothing shows that others are.
func showsHole(control, shard group.Store, ring *keys.Ring) (hole bool) {
	defer func() { hole = recover() != nil || hole }()
	channel.StoredBalance(shard, ring)
	return !migrate.HasVersion(control) || !migrate.HasVersion(shard)
}

func (v *VaultCopy) awaitSeal(ctx context.Context, hold bool) (err error) {
	if hold {
		err = v.stored.Hold(ctx)
	} else {
		err = v.stored.Look(ctx, true)
	}
	for until := time.Now().Add(sealWait); err == nil && !v.stored.Sealed() && time.Now().Before(until); {
		time.Sleep(sealPoll)
		err = v.stored.Look(ctx, false)
	}
	return err
}

// explain gives an error the code by which an app can tell what to offer its user.
func explain(err error) error {
	_, explained := errors.AsType[*op.Error](err)
	switch {
	case err == nil, explained:
		return err
	case shipping.NoState(err):
		return &op.Error{Code: op.NotFound, Field: "vault", Message: err.Error()}
	case errors.Is(err, shipping.ErrMoved):
		return op.Errorf(op.Busy, "%v; stop it, or try again", err)
	}
	return op.Errorf(op.Unavailable, "%v", err)
}

// Restore claims the wallet, which supersedes the old device, and makes an app's directory. After a failure it can be repeated.
func (v *VaultCopy) Restore(ctx context.Context, dir config.Dir, secrets config.Secrets, ifOpen IfOpen) error {
	if err := dir.CheckUnused(); err != nil {
		return err
	}
	if err := v.Claim(ctx, &secrets, ifOpen); err != nil {
		return err
	}
	return dir.CreateBrief(v.config, secrets)
}

// Claim is the first half of Restore. It adds the state to the secrets and the settings of the new directory.
func (v *VaultCopy) Claim(ctx context.Context, secrets *config.Secrets, ifOpen IfOpen) error {
	if ifOpen != RefuseOpen && ifOpen != ResumeOpen && ifOpen != CloseOpen {
		return op.BadField("if_open", "must be %q, %q or empty", ResumeOpen, CloseOpen)
	}
	for try := 0; ; try++ {
		if err := v.tryClaim(ctx, secrets, ifOpen, try > 0); !errors.Is(err, shipping.ErrMoved) || try == claimTries {
			return explain(err)
		}
		time.Sleep(time.Duration(try) * sealPoll) // for a burst of payments to end, if the vault is of 0.6.0 and holds nothing
	}
}

// tryClaim stops the old device only once that has been in the way.
func (v *VaultCopy) tryClaim(ctx context.Context, secrets *config.Secrets, ifOpen IfOpen, again bool) error {
	if again || !v.State.Sealed {
		if err := v.read(ctx, again); err != nil {
			return err
		}
	}
	if !v.State.Sealed && ifOpen == RefuseOpen || v.State.RolledBack && ifOpen != CloseOpen {
		return v.refuseOpen()
	}
	claim, lineage, err := v.stored.Claim(ctx, !v.State.Sealed && ifOpen == CloseOpen, time.Now(), rand.Reader)
	if err != nil {
		return err
	}
	v.config.Wallet.RestoreHeight = int64(lineage.Birth)
	secrets.Tenancy, secrets.Backup = &config.Tenancy{Vault: v.config.Vault.Address, Claim: claim}, v.groups
	secrets.Formers = v.stored.Formers()
	secrets.Inherited = &replica.Inheritance{Imprint: lineage.Imprint, Rollbacks: lineage.Rollbacks}
	// The shard does the same when it starts with this claim, but the wallet may leave the vault before that.
	return v.stored.Amend(group.Shard(0), func(rows group.Store) { channel.UnconfirmStored(rows, v.stored.Ring) })
}

func (v *VaultCopy) refuseOpen() error {
	why, choice := "was not sealed, so it may lack the last payments", fmt.Sprintf("%q, which keeps the channels if the hub agrees with them, or ", ResumeOpen)
	if v.State.RolledBack {
		why, choice = "may lack later changes, because the vault has been restored from a backup", ""
	}
	return &op.Error{Code: op.Conflict, Field: "if_open", Message: fmt.Sprintf("the wallet's state %v, %s. If you have the old device, start it there "+
		"and try again. Otherwise choose %s%q, which closes the channels", v.State, why, choice, CloseOpen)}
}

func (v *VaultCopy) groups(visit func(replica.Origin, replica.Rows) error) (err error) {
	for _, index := range []group.Index{group.Control, group.Shard(0)} {
		err = cmp.Or(err, visit(replica.Origin{Group: index}, func(write func([]byte) error) error { return v.stored.Records(index, write) }))
	}
	return err
}

// FenceVault is for a restore from the seed or a backup, whose settings may name a vault. It supersedes the old device
// there. It refuses if the vault has a whole state, since that is at least as good.
func FenceVault(ctx context.Context, c *config.Config, secrets *config.Secrets) error {
	if !c.ShipsToVault() {
		return nil
	}
	v, err := OpenVault(c, secrets.Seed)
	if err != nil {
		return err
	}
	defer v.Close()
	err = v.stored.Look(ctx, false)
	if err == nil && v.stored.MayHaveHole() {
		err = v.read(ctx, false)
	}
	if errors.Is(err, shipping.ErrIncomplete) { // The old device may be in the midst of its upload.
		err = v.stored.Hold(ctx)
	}
	switch {
	case err == nil:
		return &op.Error{Code: op.Conflict, Field: "vault", Message: "has this wallet's state, with its channels; restore it from there (--from-vault, or RestoreFromVault in an app)"}
	case errors.Is(err, shipping.ErrNoWallet): // The first start enrols.
		return nil
	case !shipping.NoState(err):
		return explain(err)
	}
	claim, err := v.stored.Fence(ctx, nil, time.Now(), rand.Reader)
	secrets.Tenancy = &config.Tenancy{Vault: c.Vault.Address, Claim: claim}
	return explain(err)
}
