package interop

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/phone"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// sleeper is an app that runs only when its hub raises a wake for it.
type sleeper struct {
	*line
	dir, id string
	phrase  phone.Phrase
}

func (s *sleeper) chain() phone.Chain {
	return phone.Chain{URL: s.Server.URL, User: s.Server.User, Password: s.Server.Password}
}

func (s *sleeper) run(use func(context.Context, *phone.Phone)) {
	ctx, cancel := context.WithTimeout(s.Context(), 4*clitest.Patience)
	defer cancel()
	p, err := phone.Options{Phrase: &s.phrase, StateDir: filepath.Join(s.StateDir(), "spliced")}.Start(ctx, s.dir)
	require.NoError(s, err)
	defer func() { require.NoError(s, p.Close()) }()
	use(ctx, p)
}

// setUp is what an app does once it is installed, for the first time or again.
func (s *sleeper) setUp(ctx context.Context, p *phone.Phone) {
	_, err := p.ConnectPeer(ctx, &pb.ConnectPeerRequest{NodeId: s.hub.ID, Addresses: s.info.Addresses, Wait: true})
	require.NoError(s, err)
	s.Until("the hub has the standing order", func() bool {
		set, err := p.SetReceiving(ctx, &pb.SetReceivingRequest{Policy: &pb.ReceivingPolicy{FeeLimitMsat: 10_000_000, TrustUnconfirmed: true}})
		return err == nil && set.Warning == ""
	})
	info, err := p.GetInfo(ctx, &pb.GetInfoRequest{})
	require.NoError(s, err)
	s.id = info.NodeId
}

// asleep has the app stopped when work begins, and run for each wake until that has ended.
func (s *sleeper) asleep(work func() error) {
	settings, err := config.Dir(s.hub.Dir).Config()
	require.NoError(s, err)
	client := api.NewClient("http://"+settings.API.Listen, s.hub.Read("token"), nil)
	working, done := context.WithCancel(s.Context())
	defer done()
	events, err := client.SubscribeEvents(working, &pb.SubscribeEventsRequest{})
	require.NoError(s, err)
	defer events.Close()
	require.True(s, events.Receive(), events.Err()) // The first message has only a cursor.
	ended, wakes := make(chan error, 1), 0
	go func() {
		ended <- work()
		done()
	}()
	for events.Receive() {
		if slices.ContainsFunc(events.Msg().Events, func(e *pb.Event) bool { return e.GetWake().GetNodeId() == s.id }) {
			wakes++
			s.run(func(ctx context.Context, p *phone.Phone) { require.NoError(s, p.HandleWake(ctx)) })
		}
	}
	require.NoError(s, <-ended)
	require.Positive(s, wakes)
}

// clnMessageGap keeps to the four onion messages a second that Core Lightning takes from a peer. It drops any more, even replies.
const clnMessageGap = 300 * time.Millisecond

// payOffer fetches one invoice and pays it.
func (c *cln) payOffer(offer string, msat int64, note string) error {
	time.Sleep(clnMessageGap)
	var fetched struct{ Invoice string }
	if err := c.try(&fetched, "fetchinvoice", object{"offer": offer, "amount_msat": msat, "payer_note": note}); err != nil {
		return fmt.Errorf("fetching %s: %w", note, err)
	}
	if err := c.try(new(object), "xpay", object{"invstring": fetched.Invoice, "retry_for": 60}); err != nil {
		return fmt.Errorf("paying %s: %w", note, err)
	}
	return nil
}

// receive has the offer paid 20 times, beginning with that amount, and waits for the receipts.
func (s *sleeper) receive(offer, stage string, first int64) {
	const times, rest = 20, 1_000_000
	amounts := map[string]int64{}
	s.asleep(func() error {
		for i, amount := 0, first; i < times; i, amount = i+1, rest {
			note := fmt.Sprintf("%s %d", stage, i)
			amounts[note] = amount
			if err := s.cln.payOffer(offer, amount, note); err != nil {
				return err
			}
		}
		return nil
	})
	s.run(func(ctx context.Context, p *phone.Phone) {
		s.Until("the history has each receipt with its note", func() bool {
			s.mine(1)
			history, err := p.ListHistory(ctx, &pb.ListHistoryRequest{PageSize: 200})
			found := slices.DeleteFunc(history.GetEntries(), func(e *pb.HistoryEntry) bool {
				return e.Kind != pb.HistoryKind_HISTORY_KIND_RECEIPT || e.Status != pb.HistoryStatus_HISTORY_STATUS_SUCCEEDED || e.AmountMsat != amounts[e.Description]
			})
			return err == nil && len(found) == times
		})
		require.NoError(s, p.HandleWake(ctx))
	})
}

func TestCoreLightningPaysOneOfferAHundredTimesWhileThePhoneIsAsleepRestoredOrWithoutAChannel(t *testing.T) {
	s := &sleeper{line: newLine(t), phrase: phone.Phrase{Words: phone.NewDatedPhrase()}}
	s.dir = filepath.Join(s.Root, "app")
	born := s.Height()
	require.NoError(t, phone.CreateWith(s.dir, s.chain(), s.phrase))
	var offer string
	s.run(func(ctx context.Context, p *phone.Phone) {
		s.setUp(ctx, p)
		made, err := p.CreateOffer(ctx, &pb.CreateOfferRequest{Description: "tips"})
		require.NoError(t, err)
		offer = made.Offer.Text
	})
	s.receive(offer, "no channel", 50_000_000)
	s.receive(offer, "asleep", 1_000_000)
	s.receive(offer, "no room", 400_000_000)

	s.dir = filepath.Join(s.Root, "reinstalled")
	require.NoError(t, phone.Restore(s.dir, s.chain(), s.phrase, born))
	s.run(func(ctx context.Context, p *phone.Phone) {
		s.setUp(ctx, p)
		s.Until("the lost channel has closed", func() bool {
			s.mine(1)
			return !slices.ContainsFunc(channelsOf(s.hub), func(c *pb.Channel) bool { return c.NodeId == s.id && c.Status == pb.ChannelStatus_CHANNEL_STATUS_OPEN })
		})
	})
	s.receive(offer, "restored", 50_000_000)
	s.receive(offer, "restored and asleep", 1_000_000)

	s.run(func(ctx context.Context, p *phone.Phone) {
		_, err := p.WithdrawOffer(ctx, &pb.WithdrawOfferRequest{Offer: offer})
		require.NoError(t, err)
	})
	s.asleep(func() error {
		if err := s.cln.payOffer(offer, 1000, "too late"); !strings.Contains(fmt.Sprint(err), "withdrawn") {
			return fmt.Errorf("a withdrawn offer gives: %w", err)
		}
		return nil
	})
	s.reconcile()
}

func TestPhonesAndTheHubPayAnOfferMadeOnTheCommandLine(t *testing.T) {
	l := newLine(t)
	require.Equal(t, "conflict", l.phone.Refusal("offer", "create").Code)
	l.phone.Text("receiving", "set", "0sat")
	offer := clitest.Answer[pb.CreateOfferResponse](l.phone, "offer", "create", "1000sat", "--description", "tea", "--expires-at", "2999-01-01").Offer
	other := l.InitNode("other", 1)[0]
	clitest.Start(other)
	l.connect(other)
	l.Until("the hub sees it", func() bool {
		return slices.ContainsFunc(clitest.Answer[pb.ListPeersResponse](l.hub, "peers").Peers, func(p *pb.Peer) bool { return p.NodeId == other.ID && p.Connected })
	})
	l.open(other.ID)
	l.mine(7)
	for _, payer := range append([]*clitest.Machine{other}, l.machines...) {
		l.payOffer(payer, offer.Text, "--note", "with milk")
	}
	require.Equal(t, 4, strings.Count(l.phone.Text("history"), "with milk"))
	l.phone.Text("offer", "withdraw", offer.Id)
	require.True(t, clitest.Answer[pb.ListOffersResponse](l.phone, "offer", "list").Offers[0].Withdrawn)
	require.Contains(t, l.phone.Text("offer", "list"), offer.Text)
	require.Equal(t, "rejected", other.Refusal("pay", offer.Text).Code)
	l.reconcileBoth()
}

func TestACoreLightningCustomersOfferIsPaidThroughTheHub(t *testing.T) {
	l := newLine(t)
	customer := coreLightning(t, "--dev-fast-gossip")(l.World).(*cln)
	l.Until("the customer is connected", func() bool {
		customer.connect(l.hub.ID, l.info.Addresses[0])
		return customer.height() == l.Height() && slices.ContainsFunc(clitest.Answer[pb.ListPeersResponse](l.hub, "peers").Peers, func(p *pb.Peer) bool {
			return p.NodeId == idOf(customer) && p.Connected
		})
	})
	l.open(idOf(customer))
	l.mine(7)
	var offer string
	l.Until("a routing peer has paid through the hub's blinded hop", func() bool {
		offer = customer.offer(object{"amount": "any"})
		return l.cln.payOffer(offer, 1_000_000, "first") == nil
	})

	// The customer refuses one payment and the hub another, and the payer cannot tell them apart.
	const concealed = "an error from inside the blinded path" // xpay's words for invalid_onion_blinding
	fetch := func(msat int64) string {
		return l.cln.text("invoice", "fetchinvoice", object{"offer": offer, "amount_msat": msat})
	}
	deleted, stranded := fetch(2_000_000), fetch(3_000_000)
	var listed struct{ Invoices []struct{ Label string } }
	customer.call(&listed, "listinvoices", object{"invstring": deleted})
	customer.call(new(object), "delinvoice", object{"label": listed.Invoices[0].Label, "status": "unpaid"})
	require.ErrorContains(t, l.cln.try(new(object), "xpay", object{"invstring": deleted, "retry_for": 5}), concealed)
	l.killLeaderOf(idOf(customer))()
	_ = customer.try(nil, "stop", object{})
	l.awaitPeers()
	l.Until("the hub has refused", func() bool {
		return strings.Contains(fmt.Sprint(l.cln.try(new(object), "xpay", object{"invstring": stranded, "retry_for": 5})), concealed)
	})
	l.reconcile()
}
