package shipping

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/keeper/vault"
	"harborlane.example/spliced/internal/keeper/vault/vaulttest"
)

func lowerMaxState(t *testing.T, bytes int64) {
	maxState = bytes
	t.Cleanup(func() { maxState = MaxState })
}

// The phone is lost at every moment, while it grows past what a restore holds, moves, and refills a vault that has gone back.
func TestAPhoneThatSaysProtectedOrMayStopCanBeRestored(t *testing.T) {
	lowerMaxState(t, 500<<10)
	seen := map[string]int{}
	for seed := range uint64(8) {
		b := newBench(t, seed)
		d, backup := b.newDevice(NewClaim(b.random)), b.vault.Backup()
		var confirmed [][]byte
		// unaware lasts from a rollback until the phone has heard of it, and hadState while the vault must give some state.
		unaware, hadState, wasCramped := false, false, false
		for step := range 900 {
			switch draw := b.Rand.IntN(200); {
			case draw < 25:
				key := fmt.Append(nil, "row", b.Rand.IntN(1+step/6))
				d.groups[shard].Submit(func(env group.Env) {
					env.Put(key, make([]byte, 12<<10))
					env.After(func() { confirmed = append(confirmed, key) })
				})
			case draw < 100:
				b.Turn()
			case draw < 120:
				b.Advance(writeWithin)
			case draw < 130:
				d.Seal(false)
			case draw < 132:
				d.restart()
			case draw < 135:
				backup = b.vault.Backup()
			case draw == 135 && !unaware:
				b.vault.Restore(backup, true)
				d.calls, unaware, hadState = nil, true, false
				d.restart()
			case draw == 136:
				b.vault, d.claim = vaulttest.New(b.Now), Claim{ID: NewClaim(b.random).ID, Ancestors: d.claim.Line()}
				d.calls, backup, unaware, hadState = nil, b.vault.Backup(), false, false
				d.restart()
			case len(d.calls) > 0:
				d.arrive()(b.Rand.IntN(10) == 0)
			}
			status := d.now()
			unaware = unaware && status.State != Attached
			c, err := b.read()
			require.False(t, hadState && NoState(err) && !wasCramped, "seed %d, step %d: a state has been deleted", seed, step)
			hadState, wasCramped = err == nil, c.head.cramped()
			if status.MayStop {
				require.False(t, NoState(err) || c.RolledBack(), "seed %d, step %d", seed, step)
			}
			switch {
			case status.Protected && !unaware:
				seen["protected"]++
				require.NoError(t, err, "seed %d, step %d", seed, step)
				require.False(t, c.RolledBack())
				for _, key := range confirmed {
					require.NotNil(t, c.Rows(shard).Get(key), "seed %d, step %d", seed, step)
				}
			case err == nil && c.head.Pass.Stale != nil:
				seen["refilling"]++
			case err != nil && !NoState(err):
				seen["too large"]++
			}
		}
	}
	require.Len(t, seen, 3, seen)
}

func TestARunDoesNotEndOnTheWordOfAVaultThatHasBeenRestoredSince(t *testing.T) {
	for _, final := range []bool{false, true} {
		b := newBench(t, 1)
		d := b.enrolled()
		backup := b.vault.Backup()
		d.fill("row", 10)
		d.rest()
		b.vault.Restore(backup, true)
		d.Seal(final)
		for d.Run(); !d.now().MayStop; d.Run() {
			d.arrive()(false)
		}
		require.True(t, b.mustRead().Sealed() && d.held(b.mustRead()))
	}
}

func TestARestoreHoldsEachRowOnceHoweverOftenTheEntriesHaveIt(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	for d.fill("row", 20); b.mustRead().Bytes < 3*20*groups*maxSlice/4; d.rest() {
		d.fill("row", 1)
	}
	lowerMaxState(t, b.mustRead().Bytes/2)
	require.True(t, d.held(b.mustRead()))
}

func TestAPhoneThatIsLostDuringARefillLeavesTheStateThatTheVaultWentBackTo(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	d.fill("row", 20)
	d.rest()
	backup, rows := b.vault.Backup(), rowsOf(d.groups[shard].Env())
	d.fill("lost", 1)
	d.rest()
	b.vault.Restore(backup, false)
	d.restart()
	for range 5 {
		d.Run()
		d.arrive()(false)
	}
	require.False(t, d.now().Protected)

	for restores := range uint32(2) { // The first successor is lost as well, before it has run.
		c := b.mustRead()
		require.True(t, c.RolledBack() && !c.Sealed())
		require.Equal(t, rows, rowsOf(c.Rows(shard)))
		_, lineage, err := c.Claim(t.Context(), true, b.Now(), b.random)
		require.NoError(t, err)
		require.Equal(t, restores+1, lineage.Rollbacks)
	}
	next, _ := b.restore()
	next.rest()
	require.True(t, next.now().Sealed && b.mustRead().Sealed())
	require.Equal(t, rows, rowsOf(b.mustRead().Rows(shard)))
}

func TestAnOldStateGivesWayToARefillThatNeedsItsRoom(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	d.fill("row", 20)
	d.rest()
	backup := b.vault.Backup()
	b.vault.Quota.Bytes = b.mustRead().Bytes + 3*maxEntry
	d.emit(nil)
	d.rest()
	b.vault.Restore(backup, true)
	d.restart()
	d.rest()
	require.True(t, d.now().Sealed && d.held(b.mustRead()))
}

func TestAWalletThatEnrolsIsNotSupersededByItsPredecessor(t *testing.T) {
	for _, toldSoByFormat9 := range []bool{false, true} {
		b := newBench(t, 1)
		lost := b.enrolled()
		d := b.newDevice(NewClaim(b.random))
		d.emit(nil)
		d.rest()
		if disks := d.disks(); toldSoByFormat9 {
			for _, disk := range disks {
				disk.Drop(keyspace.Vault)
				disk.Put(keyspace.VaultProgress, codec.Marshal(&progress{Claim: d.claim.ID, Superseded: true}))
			}
			d.restart(disks...)
			d.rest()
		}
		require.Equal(t, Detached, d.now().State)
		require.Contains(t, d.now().Alarm(), "Keep this wallet")

		fence := func() Claim {
			c := b.look()
			require.True(t, c.Occupied(d.claim))
			claim, err := c.Fence(t.Context(), d.claim.Line(), b.Now(), b.random)
			require.NoError(t, err)
			return claim
		}
		fence() // Its answer is lost.
		d.claim = fence()
		d.restart()
		d.rest()
		require.True(t, d.now().Sealed && d.held(b.mustRead()))
		lost.emit(nil)
		lost.rest()
		require.Equal(t, Superseded, lost.now().State)
	}
}

func TestAWalletThatEnrolsIsSupersededByItsSuccessor(t *testing.T) {
	b := newBench(t, 1)
	d := b.newDevice(NewClaim(b.random))
	for writes := false; !writes; { // Its first write arrives, and is never acknowledged.
		d.Advance(minRetry)
		_, writes = d.calls[0].request.(*vault.Write)
		d.arrive()(writes)
	}
	_, err := b.look().Fence(t.Context(), nil, b.Now(), b.random)
	require.NoError(t, err)
	d.rest()
	require.Equal(t, Superseded, d.now().State)
}

func TestTheLongestHeaderFits(t *testing.T) {
	const most = math.MaxUint32
	at := vault.Position{Number: most}
	h := header{After: at, Positions: [groups]position{{Seq: everyRecord}, {Seq: everyRecord}}, Lineage: Lineage{everyRecord, most, math.MaxInt32}, Written: most}
	h.Pass = pass{most, most, shard, make([]byte, maxCursor), most, most, most, most, &staleState{most, at, most}, most}
	for range maxAncestors {
		h.Ancestors = append(h.Ancestors, Ancestor{Through: everyRecord})
	}
	b := newBench(t, 1)
	require.LessOrEqual(t, len(newCrypt(b.ring).write(&h, nil, b.random).Header), vault.MaxHeader)
	require.GreaterOrEqual(t, len(h.Ancestors), 4)
}
