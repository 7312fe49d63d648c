package phone_test

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// lastWaits are those after which the manual lets an app stop.
var lastWaits = map[string]func(*customer, context.Context) error{
	"WaitUnneeded": (*customer).waitUnneeded,
	"Leave":        (*customer).Leave,
	"WaitCurrent": func(c *customer, ctx context.Context) error {
		_, err := c.WaitCurrent(ctx)
		return err
	},
}

// closeUnseen has the hub's commitment mined while the phone is stopped, and returns the output that pick chooses.
func (c *customer) closeUnseen(pick func(*wire.TxOut) bool) wire.OutPoint {
	c.hub.Text("close", c.channel.ChannelId, "--force", "--accept-risk")
	c.Until("the hub has published", func() bool { return c.hub.Channel(c.channel.ChannelId).ClosingTxid != "" })
	txid := c.hub.Channel(c.channel.ChannelId).ClosingTxid
	c.Broadcast(txid)
	commitment := c.Tx(txid)
	c.hub.Kill()
	c.Mine(20)
	return wire.OutPoint{Hash: commitment.TxHash(), Index: uint32(slices.IndexFunc(commitment.TxOut, pick))}
}

func (c *customer) startFarAway() {
	c.net.delay.Store(int64(200 * time.Millisecond))
	var err error
	c.Phone, err = phone.Start(c.ctx, filepath.Join(c.Root, "phone"), nil)
	require.NoError(c, err)
}

func TestNoWaitEndsBeforeAPenaltyIsSent(t *testing.T) {
	t.Parallel()
	for name, wait := range lastWaits {
		t.Run(name, func(t *testing.T) {
			c := newCustomer(t)
			c.hub.Kill()
			old := c.hub.Dir + ".old"
			require.NoError(t, exec.Command("cp", "-a", c.hub.Dir, old).Run())
			clitest.Start(c.hub)
			c.Until("a payment arrives", func() bool {
				made, err := c.CreateInvoice(c.ctx, &pb.CreateInvoiceRequest{AmountMsat: 100_000_000})
				return err == nil && c.hub.Try("pay", made.Invoice.Text).Status == 0
			})
			c.Until("it is settled", func() bool { return clitest.AtRest(c.hub.Channel(c.channel.ChannelId)) })
			require.NoError(t, c.Close())
			c.hub.Kill()
			c.hub.LoseMark()
			require.NoError(t, os.RemoveAll(c.hub.Dir))
			require.NoError(t, os.Rename(old, c.hub.Dir))
			clitest.Start(c.hub)
			revoked := c.closeUnseen(func(out *wire.TxOut) bool { return out.Value > 500_000 })

			c.startFarAway()
			require.NoError(t, wait(c, c.ctx))
			require.NotEmpty(t, c.Sim.Spenders(revoked))
		})
	}
}

func TestAPhoneIsNeededUntilItsClaimIsSent(t *testing.T) {
	c := newCustomer(t)
	const preimage, hash = "0000000000000000000000000000000000000000000000000000000000000000", "66687aadf862bd776c8fc18b8e9f8e20089714856ee233b3902a591d0d5f2925"
	made, err := c.CreateInvoice(c.ctx, &pb.CreateInvoiceRequest{AmountMsat: 200_000_000, PaymentHash: hash})
	require.NoError(t, err)
	c.hub.Background("pay", made.Invoice.Text)
	c.Until("the payment is held", func() bool {
		now, _ := c.GetInvoice(c.ctx, &pb.GetInvoiceRequest{PaymentHash: hash})
		return now.GetInvoice().GetStatus() == pb.InvoiceStatus_INVOICE_STATUS_HELD
	})
	c.hub.Kill()
	_, err = c.SettleInvoice(c.ctx, &pb.SettleInvoiceRequest{Preimage: preimage})
	require.NoError(t, err)
	require.NoError(t, c.Close())
	clitest.Start(c.hub)
	payment := c.closeUnseen(func(out *wire.TxOut) bool { return out.Value == 200_000 })

	c.startFarAway()
	require.NoError(t, c.waitUnneeded(c.ctx))
	require.NotEmpty(t, c.Sim.Spenders(payment))
}
