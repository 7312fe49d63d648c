package phone_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// customer is a phone with a channel to its hub.
type customer struct {
	*clitest.World
	*phone.Phone
	hub     *clitest.Machine
	net     *network
	channel *pb.Channel
	ctx     context.Context
}

func newCustomer(t *testing.T) *customer {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 4*clitest.Patience)
	t.Cleanup(cancel)
	w, door := clitest.NewWorld(t), clitest.FreeAddrs(1)
	c := &customer{World: w, ctx: ctx, net: newNetwork(t, w.Server.URL)}
	c.hub = w.InitNode("hub", 1, "--hub", "--shards", "2", "--listen", door, "--settle-every", "never")[0]
	clitest.Start(c.hub)
	dir := filepath.Join(w.Root, "phone")
	require.NoError(t, phone.Create(dir, phone.Chain{URL: c.net.url, User: w.Server.User, Password: w.Server.Password}))
	var err error
	c.Phone, err = phone.Start(ctx, dir, nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, c.Close()) })
	c.hub.Fund(10_000_000)
	w.Mine(3, c.hub)
	info, err := c.GetInfo(ctx, &pb.GetInfoRequest{})
	require.NoError(t, err)
	_, err = c.ConnectPeer(ctx, &pb.ConnectPeerRequest{NodeId: c.hub.ID, Addresses: []string{door}, Wait: true})
	require.NoError(t, err)
	opened := clitest.Answer[pb.OpenChannelsResponse](c.hub, "open", info.NodeId, "0.01btc", "--push", "400000sat")
	w.Broadcast(opened.Txid)
	w.Mine(3, c.hub)
	c.channel, err = c.WaitOpen(ctx, c.hub.Channel(opened.Channels[0]).ChannelId)
	require.NoError(t, err)
	return c
}

// keepsWaiting gives a wait twice the time that it would need if nothing held it.
func (c *customer) keepsWaiting(wait func(context.Context) error) {
	brief, cancel := context.WithTimeout(c.ctx, 4*time.Second)
	defer cancel()
	require.ErrorIs(c, wait(brief), context.DeadlineExceeded)
}

func (c *customer) waitUnneeded(ctx context.Context) error {
	return c.WaitUnneeded(ctx, c.channel.Alias)
}

func TestWaitsHoldForAChannelThatIsClosing(t *testing.T) {
	c := newCustomer(t)
	const preimage, hash = "0000000000000000000000000000000000000000000000000000000000000000", "66687aadf862bd776c8fc18b8e9f8e20089714856ee233b3902a591d0d5f2925"
	held := clitest.Answer[pb.CreateInvoiceResponse](c.hub, "invoice", "hold", hash, "50000sat").Invoice
	go c.PayInvoice(c.ctx, &pb.PayInvoiceRequest{Invoice: held.Text}) //nolint:errcheck // The channel shows what becomes of it.
	c.Until("the payment is held", func() bool { return strings.Contains(c.hub.Text("invoice", "show", hash), "held") })
	_, err := c.CloseChannel(c.ctx, &pb.CloseChannelRequest{Channel: c.channel.Alias})
	require.NoError(t, err)
	c.keepsWaiting(c.Leave)

	c.hub.Text("invoice", "settle", preimage)
	require.NoError(t, c.Leave(c.ctx))
	require.NoError(t, c.waitUnneeded(c.ctx))
	left, err := c.GetChannel(c.ctx, &pb.GetChannelRequest{Channel: c.channel.Alias})
	require.NoError(t, err)
	require.NotEmpty(t, left.Channel.ClosingTxid)
}

func TestAPhoneIsNotUnneededUntilItHasHeardItsHub(t *testing.T) {
	c := newCustomer(t)
	c.hub.Freeze()
	c.keepsWaiting(c.waitUnneeded)
	c.keepsWaiting(c.HandleWake)
	require.NoError(t, syscall.Kill(c.hub.PID(), syscall.SIGCONT))
	require.NoError(t, c.HandleWake(c.ctx))
	require.NoError(t, c.waitUnneeded(c.ctx))
}

func TestAWaitSaysWhichChannelKeepsItOpen(t *testing.T) {
	c := newCustomer(t)
	c.hub.Kill()
	c.Until("the wait names the channel", func() bool {
		brief, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		err := c.HandleWake(brief)
		return errors.Is(err, context.DeadlineExceeded) && strings.Contains(err.Error(), c.channel.Alias+" is not online")
	})
}

func TestASpliceWarnsOfAFeerateThatASettlementIgnores(t *testing.T) {
	c := newCustomer(t)
	request := &pb.SpliceOutRequest{IdempotencyKey: "later", Channel: c.channel.Alias, AmountSat: 50_000, FeeRateSatPerVbyte: 3, Mode: pb.SpliceMode_SPLICE_MODE_SETTLEMENT}
	answer, err := c.SpliceOut(c.ctx, request)
	require.NoError(t, err)
	require.Contains(t, answer.Warning, "does not apply")
	_, err = c.CancelSplice(c.ctx, &pb.CancelSpliceRequest{Channel: c.channel.Alias})
	require.NoError(t, err)

	request.IdempotencyKey, request.Mode = "now", pb.SpliceMode_SPLICE_MODE_NOW
	answer, err = c.SpliceOut(c.ctx, request)
	require.NoError(t, err)
	require.Empty(t, answer.Warning)
}

func TestAChannelIsNotOpenForPaymentsWhileThePhoneIsBlind(t *testing.T) {
	c := newCustomer(t)
	c.net.delay.Store(-1)
	c.Until("it is blind", func() bool {
		info, err := c.GetInfo(c.ctx, &pb.GetInfoRequest{})
		return err == nil && info.Blind != ""
	})
	c.keepsWaiting(func(ctx context.Context) error {
		_, err := c.WaitOpen(ctx, c.channel.Alias)
		return err
	})
}

func TestAPhoneHearsTheHubOfAChannelThatIsOpening(t *testing.T) {
	c := newCustomer(t)
	info, err := c.GetInfo(c.ctx, &pb.GetInfoRequest{})
	require.NoError(t, err)
	opened := clitest.Answer[pb.OpenChannelsResponse](c.hub, "open", info.NodeId, "0.01btc")
	id := c.hub.Channel(opened.Channels[0]).ChannelId
	wait := func(ctx context.Context) error { return c.WaitUnneeded(ctx, id) }
	c.hub.Freeze()
	c.keepsWaiting(wait)
	require.NoError(t, syscall.Kill(c.hub.PID(), syscall.SIGCONT))
	require.NoError(t, wait(c.ctx))
}
