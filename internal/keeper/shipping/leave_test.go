package shipping

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// overfill has the vault take no further entry, while the device has some for it.
func (d *device) overfill() {
	const rows = 10
	d.fill("row", rows)
	d.rest()
	for plenty := d.vault.Quota.Bytes; d.now().State != Detached; d.rest() {
		if d.vault.Quota.Bytes = d.mustRead().head.bytes; d.vault.Quota.Bytes < 2*rows*groups*maxSlice/4 { // The rows must fit by themselves.
			d.vault.Quota.Bytes = plenty
		}
		d.fill("row", 1)
	}
}

func TestAFullWalletLeavesItsVaultAndCanEnrolThereAgain(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	twin := d.twin(d.disks())
	d.overfill()
	d.calls, d.leaves = nil, true
	d.restart()
	d.serve()
	require.Equal(t, Left, d.now().State)
	_, err := b.read()
	require.ErrorIs(t, err, ErrLeft)
	twin.rest()
	require.Equal(t, Superseded, twin.now().State)

	d.claim, d.leaves = Claim{ID: ClaimID{1}, Ancestors: d.claim.Line()}, false
	d.restart()
	d.rest()
	require.True(t, d.now().Sealed && d.held(b.mustRead()))
}

func TestAFullWalletIsRestored(t *testing.T) {
	b := newBench(t, 1)
	b.enrolled().overfill()
	b.restore()
}

func TestAVaultIsAbandonedWithTheStateOfAnyAncestor(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	require.ErrorIs(t, b.look().Abandon(t.Context(), NewClaim(b.random), b.Now(), b.random), ErrTaken)
	require.True(t, b.mustRead().Sealed())

	require.NoError(t, b.look().Abandon(t.Context(), Claim{ID: ClaimID{1}, Ancestors: d.claim.Line()}, b.Now(), b.random))
	_, err := b.read()
	require.ErrorIs(t, err, ErrLeft)
}

func TestADeviceThatKeepsWritingDoesNotKeepItsSuccessorOut(t *testing.T) {
	b := newBench(t, 1)
	old := b.enrolled()
	write := func() (left *bool) {
		left = old.emit(nil)
		old.serve()
		return left
	}
	c := b.mustRead()
	write()
	_, _, err := c.Claim(t.Context(), false, b.Now(), b.random)
	require.ErrorIs(t, err, ErrMoved)

	require.NoError(t, c.Hold(t.Context()))
	held := write()
	require.NoError(t, c.Read(t.Context()))
	write()
	_, _, err = c.Claim(t.Context(), false, b.Now(), b.random)
	require.NoError(t, err)
	old.rest()
	require.False(t, *held)
	require.Equal(t, Superseded, old.now().State)
}
