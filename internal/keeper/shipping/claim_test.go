package shipping

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/format"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/vault"
)

// restore returns the successor, and what it has inherited.
func (b *bench) restore() (*device, Lineage) {
	c := b.mustRead()
	claim, lineage, err := c.Claim(b.ctx, false, b.Now(), b.random)
	require.NoError(b, err)
	d := b.newDevice(claim)
	b.Run()
	disks := d.disks()
	for i, disk := range disks {
		disk.Drop("")
		for key, value := range rowsOf(c.Rows(group.Index(i))) {
			disk.Put(key, []byte(value))
		}
	}
	d.calls = nil
	d.restart(disks...)
	return d, lineage
}

func (d *device) twin(disks []grouptest.Disk) *device {
	twin := d.newDevice(d.claim)
	twin.restart(disks...)
	return twin
}

func TestASupersededDeviceStaysSoAfterARollback(t *testing.T) {
	b := newBench(t, 1)
	old := b.enrolled()
	before := b.vault.Backup()
	next, lineage := b.restore()
	require.Zero(t, lineage.Imprint)
	next.rest()
	left, call := old.emit(nil), old.groups[shard].Call(&op.Close{})
	old.rest()
	require.False(t, *left)
	require.Equal(t, op.OutcomeUnknown, call.Answer.(*op.Error).Code)

	b.vault.Restore(before, false)
	old.restart()
	old.rest()
	require.Equal(t, Superseded, old.now().State)
	next.emit(nil)
	next.rest()
	require.True(t, next.now().Refilled && next.now().Sealed)
	require.Equal(t, rowsOf(next.groups[shard].Env()), rowsOf(b.mustRead().Rows(shard)))
}

func TestAClaimKeepsTheFlagAndIsMadeOnTheHeadThatWasRead(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	early := b.mustRead()
	d.open()
	_, _, err := early.Claim(t.Context(), false, b.Now(), b.random)
	require.ErrorIs(t, err, ErrMoved)

	next, lineage := b.restore()
	require.NotZero(t, lineage.Imprint)
	require.False(t, b.mustRead().Sealed())
	next.rest()
	require.True(t, b.mustRead().Sealed())
	b.vault.Restore(b.vault.Backup(), true)
	require.False(t, b.mustRead().Sealed(), "a declared rollback opens every head")
	_, lineage = b.restore()
	require.False(t, b.mustRead().Sealed())
	require.NotZero(t, lineage.Rollbacks, "no window bounds a rollback")
}

func TestOfTwoCopiesOfOneDirectoryOnlyOneGoesOn(t *testing.T) {
	for seed := range uint64(50) {
		b := newBench(t, seed)
		first := b.enrolled()
		first.restart()
		copies := []*device{first, first.twin(first.disks())}
		var left [2][]*bool
		for range 40 {
			i := b.Rand.IntN(2)
			if b.Run(); len(copies[i].calls) > 0 {
				copies[i].arrive()(b.Rand.IntN(8) == 0)
			}
			left[i] = append(left[i], copies[i].emit(revocation()))
			b.Advance(minRetry)
		}
		copies[0].rest()
		copies[1].rest()
		require.NotEqual(t, copies[0].now().State == Superseded, copies[1].now().State == Superseded, seed)
		require.NotEqual(t, *left[0][0], *left[1][0], seed)
	}
}

func TestANewWalletWithAUsedSeedTakesNothingOver(t *testing.T) {
	b := newBench(t, 1)
	first, second := b.enrolled(), b.newDevice(NewClaim(b.random))
	second.rest()
	require.Equal(t, Detached, second.now().State)
	require.Contains(t, second.now().Alarm(), ErrOccupied.Error())
	left := second.emit(revocation())
	second.rest()
	require.False(t, *left || second.now().MayDial)
	first.emit(nil)
	first.rest()
	require.Equal(t, Attached, first.now().State)
}

func TestAHeadThatIsOnlyReadAcknowledgesNothing(t *testing.T) {
	d := newBench(t, 1).enrolled()
	left := d.emit(nil)
	d.arrive()(true)
	d.Run()
	require.IsType(t, &vault.GetHead{}, d.calls[0].request)
	d.arrive()(false)
	d.Run()
	require.False(t, *left, "the vault may show a commit that its standby lacks")
	d.serve()
	require.True(t, *left)
}

func TestAForgedHeadCountsAsNoAnswer(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	head := b.mustRead().head.Position
	_, err := b.Call(t.Context(), &vault.Write{Entry: vault.Entry{After: head, Header: make([]byte, 100)}})
	require.NoError(t, err)
	d.emit(nil)
	d.rest()
	require.Equal(t, Detached, d.now().State)
	_, err = b.read()
	require.ErrorIs(t, err, ErrNotAuthentic)
}

func TestAHeadOfALaterFormatIsASuccessors(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	nonce := make([]byte, d.crypt.aead.NonceSize())
	later := d.crypt.aead.Seal(nonce, nonce, binary.BigEndian.AppendUint32(nil, uint32(format.Newest)+1), asHeader)
	_, err := b.Call(t.Context(), &vault.Write{Entry: vault.Entry{After: b.mustRead().head.Position, Header: later}})
	require.NoError(t, err)
	d.emit(nil)
	d.rest()
	require.Equal(t, Superseded, d.now().State)
}

func TestARestoredNodeBeginsNothingUntilItsHubIsHeardOrGone(t *testing.T) {
	b := newBench(t, 1)
	b.enrolled()
	next, _ := b.restore()
	call := next.groups[group.Control].Call(&op.Keyed{Request: &op.Withdraw{}})
	invoice := next.groups[shard].Call(&op.AddInvoice{})
	next.rest()
	require.Nil(t, call.Answer)
	require.Nil(t, invoice.Answer)
	require.True(t, next.heard[0].Restored)
	next.rest()
	require.Equal(t, errAwaitsHub, call.Answer.(*op.Refused).Error)
	next.HubIsGone()
	next.rest()
	next.restart()
	require.False(t, next.now().AwaitsHub)
}

func TestAPhoneThatIsAskedToSealClearsADeclaredRollback(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	b.vault.Restore(b.vault.Backup(), true)
	d.AskedToSeal()
	d.serve()
	require.True(t, b.mustRead().Sealed())
}

func TestAnAlarmComesWellBeforeTheQuotaStopsPayments(t *testing.T) {
	b := newBench(t, 1)
	b.vault.Quota.Bytes = 1 << 20
	d := b.enrolled()
	for i := 0; d.now().Alarm() == ""; i++ {
		d.groups[shard].Submit(func(env group.Env) { env.Put(fmt.Append(nil, i), make([]byte, 5000)) })
		d.rest()
	}
	require.Equal(t, Attached, d.now().State)
	require.Contains(t, d.now().Alarm(), "quota")
}

func TestNoCallHangsOnASupersededDevice(t *testing.T) {
	b := newBench(t, 1)
	old := b.enrolled()
	pay := func() *grouptest.Call { return old.groups[shard].Call(&op.Keyed{Request: &op.Pay{Key: underWay}}) }
	before := pay()
	old.rest()
	b.restore()
	old.emit(nil)
	old.rest()
	repeat := pay()
	b.Run()
	require.Equal(t, errMoved, before.Answer)
	require.Equal(t, errMoved, repeat.Answer)
}

func TestAForgetfulVaultReleasesNoCommitment(t *testing.T) {
	for _, declares := range []bool{true, false} {
		b := newBench(t, 1)
		d := b.enrolled()
		earlier := wire.NewMsgTx(1)
		d.emit(earlier)
		d.rest()
		before := b.vault.Backup()
		if !declares {
			d.emit(nil)
			d.rest()
		}
		left := d.emit(wire.NewMsgTx(2))
		b.vault.Restore(before, declares)
		d.rest()
		d.rest()
		require.True(t, d.now().Sealed)
		require.False(t, *left)
		require.True(t, d.heard[0].Forgetful)
		require.Equal(t, []chainhash.Hash{earlier.TxHash()}, d.heard[0].Acknowledged)
	}
}

func TestAWalletThatTheVaultHasForgottenIsNotProtected(t *testing.T) {
	b := newBench(t, 1)
	empty := b.vault.Backup()
	d := b.enrolled()
	b.vault.Restore(empty, true)
	d.cfg.Token = "expired"
	d.emit(nil)
	d.rest()
	require.False(t, d.now().Protected)
}
