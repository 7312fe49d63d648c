package restore_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

const (
	amount      ln.Msat = 50_000_000
	invoiceLife         = time.Minute
)

// sale is a payment from one phone to another, through their hub.
type sale struct {
	*rig.World
	payer, payee *rig.End
	pay          *op.Pay
}

func newSale(t *testing.T, keysend bool) *sale {
	w, _, phones := rig.Star(t, 1, 2, rig.Options{})
	for _, e := range phones {
		e.SetAlone(true)
	}
	s, preimage := &sale{World: w, payer: phones[0], payee: phones[1]}, ln.Preimage(sha256.Sum256([]byte("sale")))
	s.pay = &op.Pay{Key: "k", Payee: s.payee.ID, Hash: preimage.Hash(), Amount: amount, FinalDelta: 144, Hints: [][]ln.Hop{{s.payee.Hint()}}}
	if keysend {
		s.pay.Keysend, s.pay.FinalDelta = &preimage, 40
		return s
	}
	s.pay.Secret = [32]byte{1}
	rig.Ask[op.Invoice](s.payee.Node, &op.AddInvoice{
		Hash: s.pay.Hash, Preimage: &preimage, Secret: s.pay.Secret, Amount: amount, FinalDelta: 144, Expires: w.Now().Add(invoiceLife),
	})
	return s
}

// ask returns a status, or else the code of a refusal.
func (s *sale) ask(e *rig.End, request op.Request) string {
	call := e.Shard().Call(request)
	s.Run()
	switch answer := call.Answer.(type) {
	case *op.Invoice:
		return string(answer.Status)
	case *op.Payment:
		return string(answer.Status)
	case *op.Error:
		return string(answer.Code)
	}
	s.T.Fatalf("%T is answered with %T", request, call.Answer)
	return ""
}

func (s *sale) invoice() string { return s.ask(s.payee, &op.GetInvoice{Hash: s.pay.Hash}) }
func (s *sale) payment() string { return s.ask(s.payer, &op.GetPayment{Hash: s.pay.Hash}) }

// lose pays, and loses a phone some turns after the last record that its vault has. It reports whether the payment took that long.
func (s *sale) lose(e *rig.End, recorded, ahead int) (struck bool) {
	var disk rig.Disk
	turn := 0
	s.BeforeTurn = func() {
		if turn == recorded {
			disk = e.Backup()
		}
		if turn++; turn > recorded+ahead {
			e.Wire.From(e.Node).Hold()
		}
	}
	s.payer.Call(s.pay)
	s.Run()
	if s.BeforeTurn = nil; disk == nil {
		return false
	}
	e.ResumeOpen(disk)
	e.Wire.From(e.Node).Release()
	s.Run()
	return true
}

// end has the user do as the node asks, and lets any close finish.
func (s *sale) end(e *rig.End) {
	s.Advance(time.Minute)
	e.Recover()
	s.Heal()
	for range 3 {
		s.Mine(4)
		s.Advance(time.Minute)
	}
}

// atEveryRecord plays a scene for each record of a payment, with the lost phone a little or all the way ahead of it.
func atEveryRecord(t *testing.T, keysend bool, lost func(*sale) *rig.End, scene func(*testing.T, *sale)) {
	for _, ahead := range []int{2, 6, 1000} {
		t.Run(fmt.Sprint("ahead ", ahead), func(t *testing.T) {
			t.Parallel()
			rig.Sweep(t, 20, func(t *testing.T, recorded int) bool {
				s := newSale(t, keysend)
				struck := s.lose(lost(s), recorded, ahead)
				if struck {
					scene(t, s)
				}
				return struck
			})
		})
	}
}

func TestAPayeeThatResumesAtAnyRecordDeniesNoPayment(t *testing.T) {
	for name, c := range map[string]struct {
		keysend, hubGone bool
		blocks           int
	}{
		"after its expiry":           {},
		"after 20 blocks":            {blocks: 20},
		"a keysend, after 25 blocks": {keysend: true, blocks: 25},
		"whose hub seems gone":       {hubGone: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			atEveryRecord(t, c.keysend, func(s *sale) *rig.End { return s.payee }, func(t *testing.T, s *sale) {
				heard := []string{s.invoice(), s.ask(s.payee, &op.CancelInvoice{Hash: s.pay.Hash})}
				s.Advance(2 * invoiceLife)
				s.Mine(c.blocks)
				s.payee.Crash()
				if heard = append(heard, s.invoice()); c.hubGone {
					s.payee.Recover()
					heard = append(heard, s.invoice())
				}
				s.Heal()
				s.end(s.payee)
				heard = append(heard, s.invoice())
				if s.payment() != "succeeded" {
					require.NotContains(t, heard, "paid")
					return
				}
				require.Subset(t, []string{"open", "paid", "unknown", "unavailable", "conflict", "outcome_unknown"}, heard)
				require.Contains(t, []string{"paid", "unknown", "outcome_unknown"}, s.invoice())
				if s.payee.View().Status == op.ChannelOpen {
					s.payee.Owns(rig.Half.Msat() + amount)
				}
			})
		})
	}
}

func TestAPayerThatResumesAtAnyRecordDeniesNoPayment(t *testing.T) {
	atEveryRecord(t, false, func(s *sale) *rig.End { return s.payer }, func(t *testing.T, s *sale) {
		heard := []string{s.payment()}
		s.Advance(invoiceLife / 2)
		heard = append(heard, s.payment())
		s.Heal()
		s.end(s.payer)
		heard = append(heard, s.payment())
		require.NotEqual(t, "pending", s.payment())
		if s.invoice() == "paid" {
			require.Subset(t, []string{"pending", "succeeded", "unknown", "outcome_unknown"}, heard)
		} else {
			require.NotContains(t, heard, "succeeded")
		}
	})
}

func TestAFailureThatTheLostPhoneMayHaveRetriedIsUnknownUntilTheHubAgrees(t *testing.T) {
	s := newSale(t, false)
	s.payer.Wire.Cut()
	require.Equal(t, "failed", s.ask(s.payer, s.pay))
	s.payer.ResumeOpen(s.payer.Backup())
	require.Equal(t, "unknown", s.payment())
	s.Heal()
	require.Equal(t, "failed", s.payment())
}

func TestAnUnpaidInvoiceExpiresOnceTheHubAgrees(t *testing.T) {
	s := newSale(t, false)
	s.payee.ResumeOpen(s.payee.Backup())
	s.Advance(2 * invoiceLife)
	require.Equal(t, "open", s.invoice())
	s.Heal()
	s.Advance(2 * time.Second)
	invoices := rig.Events[op.Invoice](s.payee.Node)
	require.Equal(t, op.InvoiceExpired, invoices[len(invoices)-1].Status)
	require.Equal(t, "not_found", s.ask(s.payee, &op.GetInvoice{Hash: ln.Hash{1}}))
}

func TestAnInvoiceThatWasCancelledOnACopyIsUnknownOnceThatProvesStale(t *testing.T) {
	s := newSale(t, false)
	disk := s.payee.Backup()
	require.Equal(t, "succeeded", s.ask(s.payer, s.pay))
	s.Advance(time.Second)
	s.payee.RestoreCopy(disk)
	require.Equal(t, "cancelled", s.ask(s.payee, &op.CancelInvoice{Hash: s.pay.Hash}))
	s.Heal()
	require.Equal(t, "unknown", s.invoice())
}

func TestAnInvoiceThatNoListHasIsUnknownAfterARestore(t *testing.T) {
	s, preimage := newSale(t, false), ln.Preimage{2}
	rig.Ask[op.Invoice](s.payee.Node, &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage, Requested: true, Expires: s.Now().Add(time.Hour)})
	s.Advance(time.Second)
	s.payee.RollBack(s.payee.Backup())
	s.Advance(time.Second)
	require.Equal(t, "unknown", s.ask(s.payee, &op.GetInvoice{Hash: preimage.Hash()}))
}
