package node

import (
	"context"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt12"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/network/messenger"
)

const teaPrice = 50_000

// issuer answers each request with a new invoice of the phone's, whose one path begins and ends at the phone.
type issuer struct {
	stage *stage
	terms bolt12.OfferTerms
	key   curve.Scalar
	given []ln.Hash
	asked [][]byte
	// fails, spoil and refusal, if set, change the answer. meanwhile runs once before it.
	fails     error
	spoil     func(*bolt12.InvoiceTerms)
	refusal   string
	meanwhile func()
}

func newIssuer(s *stage) *issuer {
	i := &issuer{stage: s, key: curve.Scalar{7}}
	i.terms = bolt12.OfferTerms{Chains: []chainhash.Hash{*chaincfg.RegressionNetParams.GenesisHash}, Amount: teaPrice, Description: "tea", IssuerID: curve.Public(i.key)}
	// The phone reads no blinded onion, so it is handed a plain one.
	rig.Edit(s.phone.Far.Out, func(m *lnwire.UpdateAddHTLC) {
		last := onion.Payload{Amount: m.Amount, Expiry: m.Expiry, Payment: &onion.PaymentData{Secret: [32]byte{1}, Total: m.Amount}}
		m.Onion, _, _ = onion.Build(curve.NewBatch(), onion.PaymentSize, sha256.Sum256(m.Onion), []onion.Hop{{Node: s.phone.ID, Payload: last.Encode()}}, m.Hash[:])
	})
	return i
}

func (i *issuer) Request(_ context.Context, _ []ln.BlindedPath, content onion.Content) (*messenger.Reply, error) {
	if run := i.meanwhile; run != nil {
		i.meanwhile = nil
		run()
	}
	t, phone := i.stage.t, i.stage.phone
	request, err := bolt12.DecodeRequest(content.Body)
	require.NoError(t, err)
	if i.asked = append(i.asked, content.Body); i.fails != nil {
		return nil, i.fails
	} else if i.refusal != "" {
		return &messenger.Reply{Content: onion.Content{Type: onion.InvoiceError, Body: bolt12.Refusal{Message: i.refusal}.Encode()}}, nil
	}
	preimage := ln.Preimage{3, byte(len(i.given))}
	i.given = append(i.given, preimage.Hash())
	rig.Ask[op.Invoice](phone.Node, &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage, Secret: [32]byte{1}, Amount: teaPrice})
	path, err := messenger.PathTo(phone.ID)
	require.NoError(t, err)
	terms := bolt12.InvoiceTerms{
		Paths: []ln.PaymentPath{{Path: path, Policy: ln.Policy{ExpiryDelta: 200}, MaxHTLC: teaPrice}}, Created: time.Now(), Hash: preimage.Hash(), Amount: teaPrice,
	}
	if i.spoil != nil {
		i.spoil(&terms)
	}
	inv, err := request.Invoice(terms, i.key)
	require.NoError(t, err)
	return &messenger.Reply{Content: onion.Content{Type: onion.Invoice, Body: inv.Encode()}}, nil
}

func (i *issuer) pay(m *machine, r PayOffer) (*op.Payment, error) {
	offer, err := bolt12.NewOffer(i.terms)
	require.NoError(i.stage.t, err)
	m.issuers, r.Offer = i, offer.String()
	payment, _, err := m.PayOffer(i.stage.t.Context(), &r)
	return payment, err
}

func (i *issuer) invoicesPaid() (count int) {
	for _, hash := range i.given {
		if rig.Ask[op.Invoice](i.stage.phone.Node, &op.GetInvoice{Hash: hash}).Status == op.InvoicePaid {
			count++
		}
	}
	return count
}

func TestAKeyPaysAnOfferOnce(t *testing.T) {
	onStage(t, func(s *stage) {
		t, shop, m := s.t, newIssuer(s), s.machine()
		var hedged *op.Payment
		shop.meanwhile = func() { hedged, _ = shop.pay(s.machine(), PayOffer{Key: "k"}) }
		first, err := shop.pay(m, PayOffer{Key: "k"})
		require.NoError(t, paid(first, err))
		require.Equal(t, hedged.Hash, first.Hash)
		require.Equal(t, shop.asked[0], shop.asked[1], "a key makes the same request on any machine")

		time.Sleep(3 * time.Hour)
		late, err := shop.pay(s.machine(), PayOffer{Key: "k"})
		require.NoError(t, paid(late, err), "the invoice's expiry does not matter to a repeat")
		found, err := m.GetPaymentByKey(t.Context(), &op.FindKey{Key: "k"})
		require.NoError(t, err)
		require.Equal(t, first.Hash, found.Hash)
		require.True(t, hasCode(errOf(shop.pay(m, PayOffer{Key: "k", Amount: teaPrice + 1})), op.Conflict))
		require.True(t, hasCode(errOf(shop.pay(m, PayOffer{Key: "k", Note: "hot"})), op.Conflict))
		require.Len(t, shop.given, 2)
		require.Equal(t, 1, shop.invoicesPaid())

		require.NoError(t, paid(shop.pay(m, PayOffer{Key: "k2"})))
		require.NotEqual(t, shop.asked[0], shop.asked[2])
	})
}

// doomed is a machine that dies with the leaders, so that its call is never answered.
type doomed struct {
	*stage
	dead *bool
}

func (d doomed) Call(_ context.Context, id replica.GroupID, request any) (any, error) {
	call := d.hub.Groups[id.Index].Call(request)
	if d.Run(); *d.dead {
		return nil, context.Canceled
	}
	return call.Answer, nil
}

func TestAKeyPaysAnOfferOnceWithTheLeadersKilledAtEachRecord(t *testing.T) {
	rig.Sweep(t, 10, func(t *testing.T, n int) (struck bool) {
		onStage(t, func(s *stage) {
			shop, m, dead := newIssuer(s), s.machine(), new(bool)
			m.host = doomed{s, dead}
			s.AtTurn(n, func() {
				for _, g := range s.hub.Groups {
					s.hub.Failover(g)
				}
				*dead = true
			})
			_, _ = shop.pay(m, PayOffer{Key: "k"}) // Its caller hears nothing.
			s.BeforeTurn, struck = nil, *dead
			s.hub.Restart()
			s.phone.Wire.Connect()
			s.wait(2 * time.Second)

			err := paid(shop.pay(s.machine(), PayOffer{Key: "k"}))
			if hasCode(err, op.PeerOffline) { // The first call's payment has failed for lack of a link.
				s.wait(2 * time.Second)
				err = paid(shop.pay(s.machine(), PayOffer{Key: "k"}))
			}
			require.NoError(s.t, err)
			require.Equal(s.t, 1, shop.invoicesPaid())
		})
		return struck
	})
}

func TestABadAnswerToAnOfferLeavesTheKeyFree(t *testing.T) {
	onStage(t, func(s *stage) {
		shop := newIssuer(s)
		for why, spoil := range map[string]func(){
			"not reached":         func() { shop.fails = messenger.ErrNoReply },
			"\"sold out\"":        func() { shop.refusal = "sold\nout" },
			"not signed by":       func() { shop.key = curve.Scalar{8} },
			"50001 msat":          func() { shop.spoil = func(t *bolt12.InvoiceTerms) { t.Amount++ } },
			"invoice: expired at": func() { shop.spoil = func(t *bolt12.InvoiceTerms) { t.Created = t.Created.Add(-3 * time.Hour) } },
		} {
			spoil()
			err := paid(shop.pay(s.machine(), PayOffer{Key: "k"}))
			require.ErrorContains(s.t, err, why)
			require.Equal(s.t, shop.fails == nil, hasCode(err, op.Rejected))
			shop.fails, shop.refusal, shop.key, shop.spoil = nil, "", curve.Scalar{7}, nil
			s.wait(time.Second)
		}
		require.Zero(s.t, shop.invoicesPaid())
		require.NoError(s.t, paid(shop.pay(s.machine(), PayOffer{Key: "k"})))
	})
}

func TestAnOfferInAnotherCurrencyIsPaidOnlyWithinALimit(t *testing.T) {
	onStage(t, func(s *stage) {
		shop, m := newIssuer(s), s.machine()
		shop.terms.Currency, shop.terms.Amount = "USD", 5
		require.ErrorContains(s.t, paid(shop.pay(m, PayOffer{Key: "a"})), "max_amount_msat")
		require.ErrorContains(s.t, paid(shop.pay(m, PayOffer{Key: "b", MaxAmount: teaPrice - 1})), "the limit is 49999")
		require.Zero(s.t, shop.invoicesPaid())
		require.NoError(s.t, paid(shop.pay(m, PayOffer{Key: "c", MaxAmount: 2 * teaPrice})))
	})
}

func TestAnOfferThatCannotBePaidAsksNobody(t *testing.T) {
	for field, change := range map[string]func(*bolt12.OfferTerms, *PayOffer){
		"offer: is for another network": func(o *bolt12.OfferTerms, _ *PayOffer) { o.Chains = nil },
		"offer: expired":                func(o *bolt12.OfferTerms, _ *PayOffer) { o.Expires = time.Unix(1, 0) },
		"amount_msat: is required":      func(o *bolt12.OfferTerms, _ *PayOffer) { o.Amount = 0 },
		"amount_msat: is less":          func(_ *bolt12.OfferTerms, r *PayOffer) { r.Amount = 1 },
		"max_amount_msat: is less":      func(_ *bolt12.OfferTerms, r *PayOffer) { r.MaxAmount = 1 },
		"quantity: the offer is for":    func(_ *bolt12.OfferTerms, r *PayOffer) { r.Quantity = 2 },
		"beyond all":                    func(o *bolt12.OfferTerms, r *PayOffer) { o.MaxQuantity, r.Quantity = new(uint64), 1<<63 },
		"note: must be":                 func(_ *bolt12.OfferTerms, r *PayOffer) { r.Note = "\xff" },
	} {
		onStage(t, func(s *stage) {
			shop, r := newIssuer(s), PayOffer{Key: "k"}
			change(&shop.terms, &r)
			require.ErrorContains(s.t, paid(shop.pay(s.machine(), r)), field)
			require.Empty(s.t, shop.asked)
		})
	}
}

func TestAnOldHubIsGivenNoBlindedPath(t *testing.T) {
	hub := op.Channel{Alias: 1, Peer: ln.NodeID{2}, Status: op.ChannelOpen, Online: true, Trampoline: ln.Policy{BaseFee: 1}}
	n, _ := scripted(1, 1, func(group.Index, any) any { return &op.Channels{Channels: []op.Channel{hub}} })
	paths := []ln.PaymentPath{{Path: ln.BlindedPath{Introduction: ln.Waypoint{Node: ln.NodeID{3}}}}}
	require.True(t, hasCode(n.addPaths(t.Context(), new(op.Pay), paths, time.Now()), op.Unsupported))

	hub.BlindedRelays = true
	pay := new(op.Pay)
	require.NoError(t, n.addPaths(t.Context(), pay, paths, time.Now()))
	require.Equal(t, hub.Trampoline, pay.Outlets[0].Price)
}

func TestAnOfferThatItsIssuerCallsPaidDoesNotReadAsFailed(t *testing.T) {
	onStage(t, func(s *stage) {
		shop := newIssuer(s)
		shop.refusal = op.RequestPaid
		require.True(s.t, hasCode(errOf(shop.pay(s.machine(), PayOffer{Key: "k"})), op.OutcomeUnknown))
	})
}
