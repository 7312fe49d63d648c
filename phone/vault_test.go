package phone_test

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/keeper/keepertest"
	"harborlane.example/spliced/internal/lab/simchain"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// wallet is one user's, with a hub and a vault.
type wallet struct {
	*clitest.World
	ctx     context.Context
	hub     *clitest.Machine
	door    string
	vault   *keepertest.Service
	chain   phone.Chain
	phrase  phone.Phrase
	channel string
	devices int
}

func newWallet(t *testing.T) *wallet {
	ctx, cancel := context.WithTimeout(t.Context(), 15*clitest.Patience)
	t.Cleanup(cancel)
	w := &wallet{World: clitest.NewWorld(t), ctx: ctx, door: clitest.FreeAddrs(1), phrase: phone.Phrase{Words: phone.NewDatedPhrase()}}
	w.hub = w.InitNode("hub", 1, "--hub", "--shards", "1", "--listen", w.door, "--settle-every", "never")[0]
	clitest.Start(w.hub)
	w.hub.Fund(10_000_000)
	w.Mine(3, w.hub)
	w.vault = keepertest.New(t, "vault").Start()
	w.chain = phone.Chain{URL: w.Server.URL, User: w.Server.User, Password: w.Server.Password, Vault: w.vault.Address, VaultToken: w.vault.Token}
	return w
}

func (w *wallet) newDevice() (dir string) {
	w.devices++
	return filepath.Join(w.Root, fmt.Sprint("phone", w.devices))
}

func (w *wallet) start(dir string) *phone.Phone {
	p, err := phone.Options{Phrase: &w.phrase, StateDir: dir + "-state"}.Start(w.ctx, dir)
	require.NoError(w, err)
	return p
}

// create returns the first device, with an open channel.
func (w *wallet) create(hubAddress string) *phone.Phone {
	dir := w.newDevice()
	require.NoError(w, phone.CreateWith(dir, w.chain, w.phrase))
	p := w.start(dir)
	_, err := p.ConnectPeer(w.ctx, &pb.ConnectPeerRequest{NodeId: w.hub.ID, Addresses: []string{hubAddress}, Wait: true})
	require.NoError(w, err)
	info, err := p.GetInfo(w.ctx, &pb.GetInfoRequest{})
	require.NoError(w, err)
	opened := clitest.Answer[pb.OpenChannelsResponse](w.hub, "open", info.NodeId, "0.05btc", "--push", "0.03btc")
	w.Broadcast(opened.Txid)
	w.Mine(3, w.hub)
	w.channel = w.hub.Channel(opened.Channels[0]).ChannelId
	_, err = p.WaitOpen(w.ctx, w.channel)
	require.NoError(w, err)
	return p
}

// pay repeats a payment for as long as an app would.
func (w *wallet) pay(p *phone.Phone, invoice string) {
	for {
		_, err := p.PayInvoice(w.ctx, &pb.PayInvoiceRequest{Invoice: invoice})
		if !phone.Failure(err).GetRetryable() {
			require.NoError(w, err)
			return
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// onceSealed repeats a restore while the old device, which still runs, has yet to seal. Each try waits only 3 s for that.
func (w *wallet) onceSealed(restore func() error) {
	var err error
	w.Until("the old device has sealed", func() bool {
		err = restore()
		return err == nil || !clitest.AwaitsSeal(err.Error())
	})
	require.NoError(w, err)
}

func (w *wallet) bill() string {
	return clitest.Answer[pb.CreateInvoiceResponse](w.hub, "invoice", "create", "1000sat").Invoice.Text
}

func TestALightPhoneIsRestoredFromItsVault(t *testing.T) {
	w := newWallet(t)
	w.chain = phone.Chain{Electrum: []string{serveElectrum(w.World, simchain.Honest)}, Vault: w.vault.Address, VaultToken: w.vault.Token}
	_, err := phone.ReadVault(w.ctx, w.chain, w.phrase)
	require.Equal(t, "not_found", phone.Failure(err).Code)

	old := w.create(w.door)
	defer old.Close()
	_, err = old.SetForeground(w.ctx, &pb.SetForegroundRequest{Foreground: true})
	require.NoError(t, err)
	w.pay(old, w.bill())
	require.NoError(t, old.Leave(w.ctx))
	recovery, err := old.GetRecovery(w.ctx, &pb.GetRecoveryRequest{})
	require.NoError(t, err)
	require.True(t, recovery.Recovery.Vault.Protected)

	w.chain.VaultToken = ""
	require.Equal(t, "conflict", phone.Failure(phone.Restore(w.newDevice(), w.chain, w.phrase, 1)).Code)
	stored, err := phone.ReadVault(w.ctx, w.chain, w.phrase)
	require.NoError(t, err)
	defer stored.Close()
	state := stored.State()
	require.True(t, state.Sealed)
	require.Equal(t, 1, state.Channels)
	require.EqualValues(t, 2_999_000, state.BalanceSat)

	// The old device keeps the wallet until the claim, which takes in what it has done since the reading.
	w.pay(old, w.bill())
	dir := w.newDevice()
	w.onceSealed(func() error { return stored.Restore(w.ctx, dir, phone.RefuseOpen) })
	require.EqualValues(t, 2_998_000, stored.State().BalanceSat)
	w.Mine(5, w.hub)
	next := w.start(dir)
	defer next.Close()
	w.pay(next, w.bill())
	require.Empty(t, w.Mempool())

	w.vault.Stop()
	_, _ = next.SetForeground(w.ctx, &pb.SetForegroundRequest{Foreground: true})
	short, cancel := context.WithTimeout(w.ctx, time.Second)
	defer cancel()
	_, err = next.NewAddress(short, &pb.NewAddressRequest{})
	require.Error(t, err, "its answer waits for the vault")
	w.Until("the phone is detached", func() bool {
		recovery, _ := next.GetRecovery(w.ctx, &pb.GetRecoveryRequest{})
		return recovery.GetRecovery().GetVault().GetStatus() == pb.VaultStatus_VAULT_STATUS_DETACHED
	})
	short, cancel = context.WithTimeout(w.ctx, 3*time.Second)
	defer cancel()
	require.ErrorContains(t, next.Leave(short), "its vault")
}

func TestARestoreFromTheSeedTakesAWalletThatHasNoWholeStateInItsVault(t *testing.T) {
	w := newWallet(t)
	require.NoError(t, w.create(w.door).Close())
	first := filepath.Join(w.Root, "phone1")
	require.NoError(t, phone.Options{Phrase: &w.phrase, StateDir: first + "-state"}.SetVault(w.ctx, first, phone.VaultChange{Vault: phone.None}))
	_, err := phone.RestoreFromVault(w.ctx, w.newDevice(), w.chain, w.phrase, phone.ResumeOpen)
	require.ErrorContains(t, err, "has left")

	dir := w.newDevice()
	require.NoError(t, phone.Restore(dir, w.chain, w.phrase, 1))
	p := w.start(dir)
	_, err = p.ConnectPeer(w.ctx, &pb.ConnectPeerRequest{NodeId: w.hub.ID, Addresses: []string{w.door}})
	require.NoError(t, err)
	w.Until("the hub closes", func() bool { return len(w.Mempool()) > 0 })
	require.NoError(t, p.Close())

	// The search for the seed's money goes on in a successor.
	dir = w.newDevice()
	_, err = phone.RestoreFromVault(w.ctx, dir, w.chain, w.phrase, phone.RefuseOpen)
	require.NoError(t, err)
	p = w.start(dir)
	defer p.Close()
	w.Until("the balance is in the wallet", func() bool {
		found, _ := p.GetWallet(w.ctx, &pb.GetWalletRequest{})
		if found.GetBlockHeight() == w.Height() {
			w.Mine(1)
		}
		return found.GetBalance().GetSpendableSat() > 2_900_000
	})
}

func TestTheWaitsOfASupersededPhoneFailAsAConflict(t *testing.T) {
	w := newWallet(t)
	old := w.create(w.door)
	defer old.Close()
	created, err := old.CreateInvoice(w.ctx, &pb.CreateInvoiceRequest{AmountMsat: 1_000_000})
	require.NoError(t, err)
	require.NoError(t, old.Leave(w.ctx))
	w.onceSealed(func() error {
		_, err := phone.RestoreFromVault(w.ctx, w.newDevice(), w.chain, w.phrase, phone.RefuseOpen)
		return err
	})
	_, err = old.NewAddress(w.ctx, &pb.NewAddressRequest{})
	require.Error(t, err, "its write finds the other device's claim")

	for name, wait := range map[string]func(context.Context) error{
		"Leave":        old.Leave,
		"WaitUnneeded": func(ctx context.Context) error { return old.WaitUnneeded(ctx, w.channel) },
		"WaitCurrent":  func(ctx context.Context) error { _, err := old.WaitCurrent(ctx); return err },
		"WaitOpen":     func(ctx context.Context) error { _, err := old.WaitOpen(ctx, w.channel); return err },
		"WaitPaid":     func(ctx context.Context) error { _, err := old.WaitPaid(ctx, created.Invoice.PaymentHash); return err },
	} {
		ctx, cancel := context.WithTimeout(w.ctx, clitest.Patience)
		err := wait(ctx)
		require.NoError(t, ctx.Err(), "%s waited out its deadline", name)
		cancel()
		require.Equal(t, "conflict", phone.Failure(err).GetCode(), "%s: %v", name, err)
	}
}
