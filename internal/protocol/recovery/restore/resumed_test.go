package restore_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/format"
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
	listed := func(status op.PaymentStatus) int {
		return len(s.payer.Shard().Ask(&op.ListRows{Table: op.PaymentTable, Limit: 10, Filter: op.Filter{Status: string(status)}}).(*op.Rows).Rows)
	}
	inHistory := func() op.PaymentStatus {
		history := &op.Timeline{Indexing: true}
		for history.Indexing {
			history = s.payer.Shard().Ask(&op.ReadTimeline{Limit: 10}).(*op.Timeline)
		}
		return codec.Stored[op.Payment](history.Payments.Rows[0].Value).Status
	}
	require.Equal(t, "unknown", s.payment())
	require.Equal(t, []any{0, 1, op.PaymentUnknown}, []any{listed(op.PaymentFailed), listed(op.PaymentUnknown), inHistory()})
	s.Heal()
	require.Equal(t, "failed", s.payment())
	require.Equal(t, []any{1, 0, op.PaymentFailed}, []any{listed(op.PaymentFailed), listed(op.PaymentUnknown), inHistory()})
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

func TestAKeysendsKeyIsNotBoundBeforeTheHubHasAnswered(t *testing.T) {
	for _, lost := range []bool{false, true} {
		s := newSale(t, false)
		disk := s.payer.Backup()
		if lost {
			require.Equal(t, "succeeded", s.ask(s.payer, s.pay))
			s.Advance(time.Second)
		}
		s.payer.ResumeOpen(disk)
		bind := &op.BindKey{Key: "tip", Salt: make([]byte, op.TaggedSaltSize), NoHistory: true}
		early := s.payer.Shard().Call(bind)
		s.Advance(20 * time.Second)
		require.Equal(t, op.Unavailable, rig.Answer[op.Error](s.World, early).Code)
		waiting := s.payer.Shard().Call(bind)
		s.Heal()
		if !lost {
			rig.Answer[op.Bound](s.World, waiting)
			continue
		}
		require.Equal(t, op.OutcomeUnknown, rig.Answer[op.Error](s.World, waiting).Code)
		s.payer.Recover()
		require.Equal(t, "outcome_unknown", s.ask(s.payer, bind))
	}
}

// resumeWithOneHubAway gives the payee a second channel, whose peer does not return after the restore.
func (s *sale) resumeWithOneHubAway(before func()) {
	other := s.Node("other", rig.Options{})
	s.Fund([]*rig.Node{other}, 2*rig.Capacity)
	s.Open(other, rig.Capacity, 0, s.payee.Node)
	before()
	s.Advance(time.Second)
	s.payee.ResumeOpen(s.payee.Backup())
	s.payee.Wire.Connect()
	s.Advance(time.Second)
}

func TestAnAbsentHubHoldsUpNoPaymentOfAnother(t *testing.T) {
	for name, end := range map[string]func(*sale, *rig.Payment){
		"settled":   func(_ *sale, p *rig.Payment) { p.Settle(); p.Succeeds() },
		"cancelled": func(_ *sale, p *rig.Payment) { p.Cancel(); p.Fails(op.Rejected) },
		"due":       func(s *sale, p *rig.Payment) { s.Mine(195); p.Fails(op.Rejected) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSale(t, false)
			var p *rig.Payment
			s.resumeWithOneHubAway(func() { p = s.payer.Hold(s.payee, amount) })
			end(s, p)
			require.Equal(t, op.ChannelOpen, s.payee.Far.View().Status)
			require.Equal(t, "unavailable", s.ask(s.payee, &op.CancelInvoice{Hash: s.pay.Hash}), "either hub may have paid an open invoice")
		})
	}
}

func TestAnInvoiceFromAfterTheRestoreExpiresWhileAHubIsAway(t *testing.T) {
	s, preimage := newSale(t, false), ln.Preimage{2}
	s.resumeWithOneHubAway(func() {})
	rig.Ask[op.Invoice](s.payee.Node, &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage, Expires: s.Now().Add(2 * invoiceLife)})
	s.Advance(3 * invoiceLife)
	last := func() []any {
		invoices := rig.Events[op.Invoice](s.payee.Node)
		return []any{invoices[len(invoices)-1].Hash, invoices[len(invoices)-1].Status}
	}
	require.Equal(t, []any{preimage.Hash(), op.InvoiceExpired}, last())
	s.Heal()
	require.Equal(t, []any{s.pay.Hash, op.InvoiceExpired}, last())
}

func TestAWalletWithAVaultThatIsOnlyMovedDoubtsNothing(t *testing.T) {
	s := newSale(t, false)
	s.payee.ResumeOpen(s.payee.Backup())
	s.Heal()
	s.payee.Stop()
	s.payee.Far.Call(&op.Close{Channel: s.payee.Far.Alias, Force: true})
	s.Mine(3)
	s.payee.RestoreCopy(s.payee.Backup())
	s.Mine(1)
	require.NotEqual(t, op.ChannelOpen, s.payee.View().Status)
	require.Equal(t, "open", s.invoice())
	require.Equal(t, "not_found", s.ask(s.payee, &op.GetPayment{Hash: ln.Hash{1}}))
}

func TestARecoveryFromBeforeTheUpgradeAwaitsNoRetries(t *testing.T) {
	rig.InOwnProcess(t, func() {
		format.Activate(format.Oldest)
		s := newSale(t, false)
		s.payer.RollBack(s.payer.Backup())
		s.payer.Recover()
		format.Activate(format.Newest)
		s.payer.Crash()
		call := s.payer.Shard().Call(&op.BindKey{Key: "new", NoHistory: true})
		s.Run()
		rig.Answer[op.Bound](s.World, call)
	})
}

func TestAPayeeThatResumesOnASlowClockDeniesNoPayment(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		s := newSale(t, false)
		disk := s.payee.Backup()
		require.Equal(t, "succeeded", s.ask(s.payer, s.pay))
		s.Advance(time.Second)
		s.Sim.SetClock(t, -time.Minute)
		s.payee.ResumeOpen(disk)
		if restarts {
			s.Run()
			s.payee.Crash()
		}
		cancel := s.payee.Shard().Call(&op.CancelInvoice{Hash: s.pay.Hash})
		s.Advance(3 * time.Minute)
		require.Equal(t, op.Unavailable, rig.Answer[op.Error](s.World, cancel).Code)
		require.Equal(t, "open", s.invoice(), "although it is past its expiry")
		s.Heal()
		s.end(s.payee)
		require.Equal(t, "unknown", s.invoice())
	}
}

// No listing has the invoice of a Lightning address.
func TestAPayeeThatResumesOnASlowClockDeniesNoPaymentToItsAddress(t *testing.T) {
	s := newSale(t, true)
	preimage := *s.pay.Keysend
	s.pay.Keysend, s.pay.Secret, s.pay.FinalDelta = nil, [32]byte{1}, 144
	rig.Ask[op.Invoice](s.payee.Node, &op.AddInvoice{
		Hash: s.pay.Hash, Preimage: &preimage, Secret: s.pay.Secret, Amount: amount, FinalDelta: 144, Expires: s.Now().Add(invoiceLife), Requested: true,
	})
	disk := s.payee.Backup()
	require.Equal(t, "succeeded", s.ask(s.payer, s.pay))
	s.Advance(time.Second)
	s.Sim.SetClock(t, -time.Minute)
	s.payee.ResumeOpen(disk)
	s.Advance(3 * time.Minute)
	require.Equal(t, "open", s.invoice(), "although it is past its expiry")
	s.Heal()
	s.end(s.payee)
	require.Equal(t, "unknown", s.invoice())
}

func TestAFinalFailureBetweenAnUnnoticedRestoreAndItsProofBecomesUnknown(t *testing.T) {
	s := newSale(t, false)
	disk := s.payer.Backup()
	require.Equal(t, "succeeded", s.ask(s.payer, s.pay))
	s.Advance(time.Second)
	s.payer.Restore(disk)
	s.Advance(time.Second)
	retry := *s.pay
	retry.NoFee = true
	call := s.payer.Call(&retry)
	s.Advance(time.Minute)
	failed := rig.Answer[op.Payment](s.World, call)
	require.False(t, failed.Failure.Code.Retryable(), failed.Failure)
	s.Heal()
	s.end(s.payer)
	require.Equal(t, "unknown", s.payment())
}
