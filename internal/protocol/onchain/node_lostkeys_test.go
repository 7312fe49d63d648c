package onchain_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// afterLostPayment restores a payer, which is halted for some time, and returns the request that its lost state paid.
func afterLostPayment(t *testing.T, halted time.Duration) (*town, op.Pay) {
	w := newPhoneTown(t)
	old := w.payer.Backup()
	p := w.payer.Pay(w.payee, stake.Msat())
	p.Succeeds()
	w.Run()
	w.payer.RollBack(old)
	w.Run()
	w.Sim.Skip(halted)
	w.payer.Recover()
	w.Heal()
	pay := *p.Request.(*op.Pay)
	pay.Channel = 0
	return w, pay
}

func (w *town) tryPayment(pay op.Pay) *op.Payment {
	call := w.payer.Call(&pay)
	w.Advance(time.Minute)
	return rig.Answer[op.Payment](w.World, call)
}

// asKeysend gives a payment a new preimage with a key's tag, as the repeat of a forgotten key gets.
func asKeysend(pay op.Pay, n byte) op.Pay {
	tag := ln.NewKeysendTag([32]byte{1}, pay.Payee)
	pay.Keysend = &ln.Preimage{31: n}
	copy(pay.Keysend[:], tag[:])
	pay.Hash = pay.Keysend.Hash()
	return pay
}

func TestAKeyThatComesSoonAfterARecoveryDoesNotReadAsFailed(t *testing.T) {
	t.Parallel()
	w, pay := afterLostPayment(t, 48*time.Hour)
	invoice := func(n byte) op.Pay {
		pay := pay
		pay.Hash, pay.Keysend, pay.Issued = ln.Hash{n}, nil, w.Now().Unix()
		return pay
	}
	fetch := func() op.Code {
		b := &op.BindKey{Key: w.Key()}
		return w.payer.ShardOf([]byte(b.Key)).Ask(&op.Keyed{Request: b, Refusal: op.Errorf(op.Rejected, "used up")}).(*op.Refused).Error.Code
	}
	require.Equal(t, op.PaymentUnknown, w.tryPayment(asKeysend(pay, 1)).Status)
	require.Equal(t, op.PaymentUnknown, w.tryPayment(invoice(1)).Status)
	require.Equal(t, op.OutcomeUnknown, fetch())

	w.Sim.Skip(time.Hour)
	require.Equal(t, op.PaymentFailed, w.tryPayment(invoice(3)).Status)
	require.Equal(t, op.Rejected, fetch())
}

func TestAKeysendThatIsRepeatedWithinHalfAnHourOfARecoveryIsUnknown(t *testing.T) {
	t.Parallel()
	w, pay := afterLostPayment(t, 0)
	w.Sim.Skip(25 * time.Minute)
	require.Equal(t, op.PaymentUnknown, w.tryPayment(asKeysend(pay, 1)).Status)
}

func TestARetryableFailureOfAnInvoiceThatMayBePaidReadsAsUnknownAndCanBeRetried(t *testing.T) {
	t.Parallel()
	w, _ := afterLostPayment(t, time.Minute)
	w.Open(w.hub, rig.Capacity, rig.Half.Msat(), w.payer.Node)[0].Wire.Cut()
	preimage := ln.Preimage{1}
	pay := op.Pay{Key: "k", Payee: w.payee.ID, Hash: preimage.Hash(), Amount: 1000, FinalDelta: 200, Hints: [][]ln.Hop{{w.payee.Hint()}}, Issued: w.Now().Unix()}
	rig.Ask[op.Invoice](w.payee.Node, &op.AddInvoice{Hash: pay.Hash, Preimage: &preimage, Amount: pay.Amount})
	for range 2 {
		require.Equal(t, op.PeerOffline, w.tryPayment(pay).Failure.Code)
		require.Equal(t, op.PaymentUnknown, w.payer.Shard().Ask(&op.GetPayment{Hash: pay.Hash}).(*op.Payment).Status)
	}
	w.Heal()
	require.Equal(t, op.PaymentSucceeded, w.tryPayment(pay).Status)
}

func TestAnInvoiceFromAFastClockJustAfterARestoreGetsNoRetryableCode(t *testing.T) {
	t.Parallel()
	w, pay := afterLostPayment(t, time.Minute)
	w.Open(w.hub, rig.Capacity, rig.Half.Msat(), w.payer.Node)[0].Wire.Cut()
	pay.Key, pay.Issued = "first", w.Now().Add(10*time.Minute).Unix()
	require.Equal(t, op.OutcomeUnknown, w.tryPayment(pay).Failure.Code)
}

func TestTheWalletsRefusalOfASpliceInDoesNotHideThatALostStateMayHaveMadeIt(t *testing.T) {
	t.Parallel()
	w, _ := afterLostPayment(t, 0)
	splice := &op.RequestSplice{Key: "k", Channel: w.payer.Alias, Amount: stake}
	answer := w.payer.Shard().Ask(&op.Keyed{Request: splice, Refusal: op.Errorf(op.InsufficientFunds, "no coins")})
	require.IsType(t, &op.Error{}, answer)
	require.Equal(t, op.OutcomeUnknown, answer.(*op.Error).Code)
}
