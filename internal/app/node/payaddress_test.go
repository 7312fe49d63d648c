package node

import (
	"context"
	"fmt"
	"net/url"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/refusal"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/network/lnurl"
)

// addressServer gives a new invoice of the phone's whenever it is asked.
type addressServer struct {
	lnurlClient
	stage *stage
	down  bool
	given byte
	// meanwhile runs once, before an answer, and spoil changes each invoice. Both may be nil.
	meanwhile func()
	spoil     func(*invoice.Invoice)
}

func (a *addressServer) Invoice(_ context.Context, _ *url.URL, amount ln.Msat, _ string) (*lnurl.Bill, error) {
	text, err := a.invoice(amount)
	return &lnurl.Bill{Invoice: text, Action: &lnurl.Action{Message: fmt.Sprint("order ", a.given)}}, err
}

func (a *addressServer) invoice(amount ln.Msat) (string, error) {
	if run := a.meanwhile; run != nil {
		a.meanwhile = nil
		run()
	}
	if a.down {
		return "", op.Errorf(op.Unavailable, "the server is down")
	}
	a.given++
	phone, preimage := a.stage.phone, ln.Preimage{2, a.given}
	rig.Ask[op.Invoice](phone.Node, &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage, Secret: [32]byte{1}, Amount: amount})
	inv := &invoice.Invoice{
		Network: invoice.Network(&chaincfg.RegressionNetParams), Payee: phone.ID, Amount: amount, Hash: preimage.Hash(), Secret: [32]byte{1},
		Created: time.Now(), Expiry: time.Hour, FinalDelta: 200,
	}
	if a.spoil != nil {
		a.spoil(inv)
	}
	return inv.Encode(phone.Ring.NodeKey())
}

func toShop() *PayAddress {
	return &PayAddress{Key: "k", Address: &url.URL{Scheme: "https", Host: "shop.example"}, Amount: 50_000}
}

func (a *addressServer) pay(ctx context.Context, m *machine) (*op.Payment, error) {
	m.lnurl = a
	return paymentOf(m.PayAddress(ctx, toShop()))
}

func paymentOf(answer *AddressPayment, err error) (*op.Payment, error) {
	if err != nil {
		return nil, err
	}
	return answer.Payment, nil
}

func TestARepeatShowsTheFirstSuccessAction(t *testing.T) {
	onStage(t, func(s *stage) {
		server, request := &addressServer{stage: s}, toShop()
		request.Comment = "no sugar"
		var m *machine
		for range 2 {
			m = s.machine()
			m.lnurl = server
			answer, err := m.PayAddress(s.t.Context(), request)
			require.NoError(s.t, paid(paymentOf(answer, err)))
			require.Equal(s.t, "order 1", answer.Action.Message)
		}
		request.Comment = "two sugars"
		require.True(s.t, hasCode(errOf(m.PayAddress(s.t.Context(), request)), op.Conflict))
	})
}

func TestAKeyPaysAnAddressOnce(t *testing.T) {
	onStage(t, func(s *stage) {
		t, ctx, server, m := s.t, s.t.Context(), &addressServer{stage: s}, s.machine()
		var hedged *op.Payment
		server.meanwhile = func() { hedged, _ = server.pay(ctx, s.machine()) }
		first, err := server.pay(ctx, m)
		require.NoError(t, paid(first, err))
		require.EqualValues(t, 2, server.given)
		require.Equal(t, hedged.Hash, first.Hash)

		server.down = true
		time.Sleep(2 * time.Hour)
		late, err := server.pay(ctx, s.machine())
		require.NoError(t, paid(late, err), "neither the server nor the invoice's expiry matters to a repeat")
		require.Equal(t, first.Hash, late.Hash)
		found, err := m.GetPaymentByKey(ctx, &op.FindKey{Key: "k"})
		require.NoError(t, err)
		require.Equal(t, first.Hash, found.Hash)

		more, elsewhere, again := toShop(), toShop(), toShop()
		more.Amount, elsewhere.Address.Path, again.Key = 50_001, "/other", "k2"
		require.True(t, hasCode(errOf(m.PayAddress(ctx, more)), op.Conflict))
		require.True(t, hasCode(errOf(m.PayAddress(ctx, elsewhere)), op.Conflict))

		server.down, server.given = false, 0
		require.True(t, hasCode(errOf(m.PayAddress(ctx, again)), op.Conflict), "the server has repeated an invoice")
		require.True(t, hasCode(errOf(m.GetPaymentByKey(ctx, &op.FindKey{Key: again.Key})), op.Conflict))
	})
}

func TestASlowServerCannotHaveARefusedKeyPaid(t *testing.T) {
	onStage(t, func(s *stage) {
		ctx, server := refusal.WithAttempt(s.t.Context(), 0), &addressServer{stage: s}
		server.meanwhile = func() {
			require.True(s.t, hasCode(paid((&addressServer{down: true}).pay(ctx, s.machine())), op.Unavailable))
		}
		require.True(s.t, hasCode(paid(server.pay(ctx, s.machine())), op.StaleAttempt))
	})
}

func TestTheTokenOfAFailedFetchIsStaleAfterAFailedPayment(t *testing.T) {
	onStage(t, func(s *stage) {
		server := &addressServer{stage: s, down: true}
		try := func(token uint64) error {
			return paid(server.pay(refusal.WithAttempt(s.t.Context(), token), s.machine()))
		}
		refused := func(token uint64, code op.Code) uint64 {
			var failure *op.Error
			require.ErrorAs(s.t, try(token), &failure)
			require.Equal(s.t, code, failure.Code)
			return failure.Refusals
		}
		s.phone.Wire.Cut()
		s.wait(10 * time.Second)
		afterFetch := refused(0, op.Unavailable)
		server.down = false
		refused(afterFetch, op.PeerOffline)
		s.phone.Wire.Connect()
		s.Run()
		require.NoError(s.t, try(refused(afterFetch, op.StaleAttempt)))
		require.EqualValues(s.t, 1, server.given)
	})
}

func TestAnUnpayableInvoiceLeavesTheKeyFree(t *testing.T) {
	onStage(t, func(s *stage) {
		server := &addressServer{stage: s}
		for why, spoil := range map[string]func(*invoice.Invoice){
			"another network": func(i *invoice.Invoice) { i.Network = invoice.Network(&chaincfg.MainNetParams) },
			"expired":         func(i *invoice.Invoice) { i.Created = i.Created.Add(-2 * time.Hour) },
		} {
			server.spoil = spoil
			err := paid(server.pay(s.t.Context(), s.machine()))
			require.ErrorContains(s.t, err, why)
			require.True(s.t, hasCode(err, op.Rejected))
			s.wait(time.Second)
		}
		server.spoil = nil
		require.NoError(s.t, paid(server.pay(s.t.Context(), s.machine())))
	})
}

func TestAURIsAmountBindsAnInvoiceThatHasNone(t *testing.T) {
	onStage(t, func(s *stage) {
		ctx, m := s.t.Context(), s.machine()
		text, err := (&addressServer{stage: s}).invoice(0)
		require.NoError(s.t, err)
		uri := "bitcoin:?amount=0.0000005&lightning=" + text
		require.ErrorContains(s.t, paid(m.PayInvoice(ctx, &PayInvoice{Invoice: uri, Amount: 500_000})), "must be the 50000 msat")
		require.NoError(s.t, paid(m.PayInvoice(ctx, &PayInvoice{Invoice: uri, Amount: 50_000})))
	})
}

func TestAKeyWhoseFetchHasFailedPaysNoOtherAddress(t *testing.T) {
	onStage(t, func(s *stage) {
		ctx, server, m := s.t.Context(), &addressServer{stage: s, down: true}, s.machine()
		require.True(s.t, hasCode(paid(server.pay(ctx, m)), op.Unavailable))
		server.down = false
		elsewhere := toShop()
		elsewhere.Address.Path = "/other"
		require.True(s.t, hasCode(errOf(m.PayAddress(ctx, elsewhere)), op.Conflict))
		require.NoError(s.t, paid(server.pay(ctx, m)))
	})
}

func TestThePaymentOfAnInvoiceIsFoundByItsKey(t *testing.T) {
	onStage(t, func(s *stage) {
		ctx, m := s.t.Context(), s.machine()
		text, err := (&addressServer{stage: s}).invoice(50_000)
		require.NoError(s.t, err)
		require.NoError(s.t, paid(m.PayInvoice(ctx, &PayInvoice{Key: "payout-17", Invoice: text})))
		require.NoError(s.t, paid(m.GetPaymentByKey(ctx, &op.FindKey{Key: "payout-17"})))
	})
}

func TestAnAddressIsNotPaidAgainUnderAnotherToken(t *testing.T) {
	for _, keys := range [][2]string{{"k", op.OwnedKey("a", "k")}, {op.OwnedKey("a", "k"), "k"}, {op.OwnedKey("a", "k"), op.OwnedKey("b", "k")}} {
		onStage(t, func(s *stage) {
			m := s.machine()
			m.lnurl = &addressServer{stage: s}
			pay := func(key string) error {
				r := toShop()
				r.Key = key
				return paid(paymentOf(m.PayAddress(s.t.Context(), r)))
			}
			require.NoError(s.t, pay(keys[0]))
			require.True(s.t, hasCode(pay(keys[1]), op.Conflict))
			require.NoError(s.t, pay(keys[0]))
		})
	}
}

func TestAKeyWithNoHistoryNeitherPaysNorFailsLongAfterARecovery(t *testing.T) {
	for name, pay := range map[string]func(ctx context.Context, m *machine, restored bool) error{
		"a keysend": func(ctx context.Context, m *machine, _ bool) error {
			return paid(m.Keysend(ctx, &Keysend{Key: "k", Payee: m.stage.phone.ID, Amount: 1000}))
		},
		"an address": func(ctx context.Context, m *machine, _ bool) error {
			return paid((&addressServer{stage: m.stage}).pay(ctx, m))
		},
		"an address whose server now refuses": func(ctx context.Context, m *machine, restored bool) error {
			return paid((&addressServer{stage: m.stage, down: restored}).pay(ctx, m))
		},
	} {
		t.Run(name, func(t *testing.T) {
			onStage(t, func(s *stage) {
				ctx, old := WithoutHistory(s.t.Context()), s.hub.Backup()
				require.NoError(s.t, pay(ctx, s.machine(), false))
				s.hub.RollBack(old)
				s.hub.Recover()
				s.wait(2 * time.Hour)
				s.hub.Crash()
				err := pay(ctx, s.machine(), true)
				require.True(s.t, hasCode(err, op.OutcomeUnknown), "%v", err)
			})
		})
	}
}
