package shipping

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

// openShop has each invoice add a row, and each pruning delete the older half of them.
func (d *device) openShop() {
	first, next := 0, 0
	key := func(i int) []byte { return fmt.Append(nil, i*7919%10007, "invoice") }
	d.handle = func(env group.Env, request any) {
		switch request.(type) {
		case *op.AddInvoice:
			env.Put(key(next), make([]byte, 4000))
			next++
		case *op.Prune:
			for half := (first + next) / 2; first < half; first++ {
				env.Delete(key(first))
			}
		}
	}
}

// ask returns the answer to a request, once the vault has nothing more to do.
func (d *device) ask(request any) any {
	call := d.groups[shard].Call(request)
	d.rest()
	return call.Answer
}

func TestAFullWalletStaysAttachedAndAPruningMakesRoom(t *testing.T) {
	for _, atOnce := range []int{1, 10} {
		b := newBench(t, 1)
		b.vault.Quota.Bytes = 2 << 20
		d := b.enrolled()
		d.openShop()
		for range 3 {
			warned := false
			for !d.now().Full {
				for range atOnce {
					d.groups[shard].Call(&op.AddInvoice{})
				}
				d.serve()
				require.False(t, d.now().Failing)
				require.False(t, warned && d.now().Alarm() == "", "the alarm stays")
				warned = warned || d.now().NearQuota && !d.now().Full
			}
			require.True(t, warned)
			require.Greater(t, len(rowsOf(d.groups[shard].Env()))*4000, int(b.vault.Quota.Bytes)/8*3)
			require.Equal(t, ErrFull, d.ask(&op.AddInvoice{}))
			require.Equal(t, &op.Refused{Error: ErrFull}, d.ask(&op.Keyed{Request: &op.Pay{}}))
			require.Equal(t, &op.Done{}, d.ask(&op.Keyed{Request: &op.Withdraw{}}))

			for i := range 200 { // It goes on for as long as it must, with the blocks and its channels.
				d.groups[shard].Submit(func(env group.Env) { env.Put([]byte("channel"), make([]byte, 3000+i)) })
				d.emit(nil)
				d.serve()
				require.True(t, d.now().Protected && !d.now().Failing)
			}
			require.Equal(t, &op.Done{}, d.ask(&op.Prune{}))
			require.Empty(t, d.now().Alarm())
			require.True(t, d.held(b.mustRead()))
		}
	}
}

func TestAPruningEndsTheAlarmOfAWalletThatIsNotFull(t *testing.T) {
	b := newBench(t, 1)
	b.vault.Quota.Bytes = 2 << 20
	d := b.enrolled()
	d.openShop()
	for !d.now().NearQuota {
		d.ask(&op.AddInvoice{})
	}
	b.vault.Quota.Bytes = b.mustRead().head.Pass.Size * 39 / 10 // just past the alarm
	d.ask(&op.Prune{})
	require.Empty(t, d.now().Alarm())
}

func TestOnlyAPruningHasAWalletThatItsVaultRefusesStartAfresh(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	d.overfill()
	d.restart()
	d.rest()
	require.Contains(t, d.now().Alarm(), "prune")
	require.True(t, d.now().Protected)
	b.mustRead()

	call := d.groups[shard].Call(&op.Prune{})
	for range 100 {
		if d.Advance(maxRetry / 10); len(d.calls) > 0 {
			d.arrive()(false)
		}
		_, err := b.read()
		require.False(t, err != nil && d.now().Protected)
	}
	require.Equal(t, &op.Done{}, call.Answer)
	require.True(t, d.now().Sealed && d.held(b.mustRead()))
}

func TestAPassThatDoesNotFitNeverDetachesTheWallet(t *testing.T) {
	for _, ofFormat9 := range []bool{true, false} {
		b := newBench(t, 1)
		d := b.enrolled()
		d.fill("row", 40)
		d.rest()
		c := b.mustRead()
		b.vault.Quota.Bytes = c.head.bytes + 300<<10
		h := c.head.header
		if h.Pass.Pruned = c.head.Number; ofFormat9 {
			h.Pass = pass{Whole: h.Pass.Whole}
		}
		require.NoError(t, c.append(t.Context(), h, b.random))

		d.restart()
		d.rest()
		left := d.emit(nil)
		d.rest()
		status := d.now()
		require.True(t, *left && status.State == Attached && status.Sealed && status.Full, status)
		require.True(t, d.held(b.mustRead()))
		if !ofFormat9 {
			require.True(t, b.mustRead().head.stalled(), "a sound copy is given up only at a pruning")
			require.Equal(t, &op.Done{}, d.ask(&op.Prune{}))
			require.True(t, d.now().Sealed && d.held(b.mustRead()) && !b.mustRead().head.stalled())
		}
	}
}

func TestALoweredQuotaCostsNoState(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	d.overfill()
	b.vault.Quota.Bytes /= 4
	d.rest()
	require.Equal(t, op.Unavailable, d.ask(&op.Prune{}).(*op.Error).Code)
	b.mustRead()
}
