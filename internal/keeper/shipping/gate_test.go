package shipping

import (
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/vault"
)

func messages(m ...lnwire.Message) *[]lnwire.Message { return &m }

func revocation() any { return messages(new(lnwire.RevokeAndAck)) }

func (d *device) open() {
	d.Expect()
	d.serve()
	require.False(d, d.mustRead().Sealed())
}

func TestEachClassLeavesWhenItMay(t *testing.T) {
	for name, c := range map[string]struct {
		about            any
		sealed, whenOpen bool
	}{
		"a claim":               {group.Free{}, true, true},
		"a revocation":          {revocation(), false, true},
		"a paid invoice":        {&op.Invoice{Status: op.InvoicePaid}, false, true},
		"a failed payment":      {&op.Payment{Status: op.PaymentFailed}, false, false},
		"input signatures":      {messages(new(lnwire.CommitmentSigned), new(lnwire.TxSignatures)), false, false},
		"a close":               {messages(new(lnwire.ClosingSigned)), false, false},
		"a broadcast":           {wire.NewMsgTx(2), false, false},
		"what nobody has named": {nil, false, false},
	} {
		for _, opened := range []bool{false, true} {
			d := newBench(t, 1).enrolled()
			if opened {
				d.open()
			}
			left := d.emit(c.about)
			require.Equal(t, opened && c.whenOpen || !opened && c.sealed, *left, "%s, open: %t", name, opened)
			if !*left {
				require.Len(t, d.calls, 1, name)
				d.arrive()(false)
				d.Run()
				require.True(t, *left, "%s takes one round trip", name)
			}
		}
	}
}

func TestTheWindowHoldsEightOfEach(t *testing.T) {
	batch := func() any {
		return messages(&lnwire.StartBatch{Size: 2}, new(lnwire.CommitmentSigned), new(lnwire.CommitmentSigned))
	}
	for _, about := range []func() any{revocation, batch} {
		d := newBench(t, 1).enrolled()
		d.open()
		for range 8 {
			require.True(t, *d.emit(about()))
		}
		ninth, behind := d.emit(about()), d.emit(messages(new(lnwire.UpdateAddHTLC)))
		require.False(t, *ninth || *behind)
		d.serve()
		require.True(t, *ninth && *behind)
	}
}

func TestNothingRunsAheadOfASealInFlight(t *testing.T) {
	d := newBench(t, 1).enrolled()
	d.open()
	d.Advance(quietFor)
	require.False(t, d.calls[0].request.(*vault.Write).Open)
	left := d.emit(revocation())
	answer := d.arrive()
	require.True(t, d.mustRead().Sealed())
	require.False(t, *left)
	answer(false)
	d.serve()
	require.True(t, *left)
}

func TestASealWaitsForARecordThatAnEffectHasPassed(t *testing.T) {
	d := newBench(t, 1).enrolled()
	d.open()
	d.emit(nil)
	d.groups[shard].Submit(func(env group.Env) {
		env.Put([]byte("large"), make([]byte, 3*maxEntry))
		env.Emit(revocation(), func() {})
	})
	d.Run()
	d.Seal(true)
	for d.Run(); !d.now().MayStop; d.Run() {
		d.arrive()(false)
		if c := d.mustRead(); c.Sealed() {
			require.NotNil(t, c.Rows(shard).Get([]byte("large")))
		}
	}
	require.True(t, d.mustRead().Sealed())
}

func TestTheForegroundStaysOpenUntilANewDeviceAsks(t *testing.T) {
	d := newBench(t, 1).enrolled()
	d.groups[shard].Call(&op.SetForeground{Foreground: true})
	d.rest()
	require.False(t, d.mustRead().Sealed())
	d.AskedToSeal()
	d.serve()
	require.False(t, *d.emit(revocation()))
	d.serve()
	require.True(t, d.mustRead().Sealed())
}

func TestANewLinkWaitsForAFreshWrite(t *testing.T) {
	d := newBench(t, 1).enrolled()
	d.open()
	d.groups[shard].Submit(func(env group.Env) { env.Fence() })
	d.Run()
	left := d.emit(revocation())
	require.False(t, *left)
	d.serve()
	require.True(t, *left)
}

func TestAFencedStepReportsNoPaymentAheadOfTheVault(t *testing.T) {
	d, left := newBench(t, 1).enrolled(), false
	d.open()
	d.groups[shard].Submit(func(env group.Env) {
		env.Fence()
		env.Emit(&op.Invoice{Status: op.InvoicePaid}, func() { left = true })
	})
	d.Run()
	require.False(t, left)
	d.serve()
	require.True(t, left)
}

func TestAReadWaitsOnlyForBindingChanges(t *testing.T) {
	d := newBench(t, 1).enrolled()
	d.open()
	d.emit(revocation())
	require.NotNil(t, d.groups[shard].Ask(&op.GetTotals{}))
	d.emit(nil)
	call := d.groups[shard].Call(&op.GetTotals{})
	d.Run()
	require.Nil(t, call.Answer)
	d.serve()
	require.NotNil(t, call.Answer)
}

func TestADetachedPhoneOnlyReadsClaimsAndRepeats(t *testing.T) {
	d := newBench(t, 1).enrolled()
	known, unknown := wire.NewMsgTx(1), wire.NewMsgTx(2)
	d.emit(known)
	d.rest()
	d.emit(unknown)
	d.calls = nil
	d.restart()
	require.True(t, d.now().Protected)
	require.False(t, d.now().MayDial)
	require.True(t, *d.emit(group.Free{}), "a run may be over before the vault answers")
	require.NotNil(t, d.groups[shard].Ask(&op.GetTotals{}))
	change := d.groups[shard].Call(&op.Close{})
	d.Advance(Patience - time.Millisecond)
	require.Nil(t, change.Answer)
	d.Advance(time.Millisecond)
	require.Equal(t, op.Unavailable, change.Answer.(*op.Error).Code)
	require.Equal(t, op.Unavailable, d.groups[shard].Ask(&op.Keyed{Request: &op.Pay{}}).(*op.Refused).Error.Code)
	require.True(t, *d.emit(known))
	held := d.emit(unknown)
	require.False(t, *held)
	d.rest()
	require.True(t, *held)
}

func TestASuspensionIsNotTheVaultsSilence(t *testing.T) {
	d := newBench(t, 1).enrolled()
	d.emit(nil)
	d.calls = nil
	d.Skip(time.Hour)
	d.Run()
	require.Equal(t, Attached, d.now().State)
}

func TestASupersededDeviceClaimsOnlyThePaymentsThatItHasReported(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	paid := func(p ln.Preimage) any { return &op.Invoice{Hash: p.Hash(), Status: op.InvoicePaid} }
	claim := func(p ln.Preimage) any { return []*wire.TxIn{{Witness: wire.TxWitness{{1}, p[:], {2}}}} }
	reported, unreported := ln.Preimage{1}, ln.Preimage{2}
	d.emit(paid(reported))
	d.rest()
	require.False(t, *d.emit(paid(unreported)))
	d.calls = nil
	d.restart()
	require.True(t, *d.emit(claim(unreported)), "while it may still have the wallet, no claim waits")
	b.restore()
	d.rest()
	require.Equal(t, Superseded, d.now().State)
	require.True(t, *d.emit(claim(reported)))
	require.False(t, *d.emit(claim(unreported)), "its successor has that invoice as open")
}
