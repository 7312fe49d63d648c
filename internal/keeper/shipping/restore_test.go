package shipping

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/vault"
)

// scribble makes one random record in a group, and numbers the state that results. A few records are larger than an entry.
func scribble(b *bench, states map[string]map[string]string) func(group.Env) {
	return func(env group.Env) {
		for range 1 + b.Rand.IntN(4) {
			key, value := fmt.Append(nil, "k", b.Rand.IntN(60)), make([]byte, 1+b.Rand.IntN([]int{100, 100, 3000, 3000, 3000, maxEntry}[b.Rand.IntN(6)]))
			if _, _ = b.random.Read(value); b.Rand.IntN(3) == 0 {
				env.Delete(key)
			} else {
				env.Put(key, value)
			}
		}
		number := strconv.Itoa(len(states))
		env.Put([]byte("state"), []byte(number))
		states[number] = rowsOf(env)
	}
}

func TestTheVaultAlwaysHoldsAStateThatTheDiskHasHad(t *testing.T) {
	for seed := range uint64(12) {
		b, states, whole := newBench(t, seed), map[string]map[string]string{"": {}}, 0
		d, backup, follower := b.newDevice(NewClaim(b.random)), b.vault.Backup(), &Copy{Vault: b, Ring: b.ring}
		for range 1200 {
			switch draw := b.Rand.IntN(200); {
			case draw < 30:
				d.groups[b.Rand.IntN(groups)].Submit(scribble(b, states))
			case draw < 120:
				b.Turn()
			case draw < 140:
				b.Advance(writeWithin)
			case draw < 143:
				d.restart()
			case draw == 143 && b.Rand.IntN(3) == 0:
				b.vault.Restore(backup, false)
				follower.rows = nil
			case draw == 144:
				backup = b.vault.Backup()
			case len(d.calls) > 0:
				d.arrive()(b.Rand.IntN(10) == 0)
				err := follower.Look(t.Context(), false)
				if NoState(err) {
					continue
				}
				require.NoError(t, follower.Read(t.Context()), seed)
				whole++
				for _, c := range []*Copy{follower, b.mustRead()} {
					for index := range group.Index(groups) {
						rows := rowsOf(c.Rows(index))
						require.True(t, maps.Equal(states[rows["state"]], rows), "seed %d, entry %d", seed, c.head.Number)
					}
				}
			}
		}
		d.rest()
		b.Advance(pollEvery)
		d.rest()
		c := b.mustRead()
		require.True(t, c.Sealed() && whole > 0, seed)
		for index, g := range d.groups {
			require.True(t, maps.Equal(rowsOf(g.Env()), rowsOf(c.Rows(group.Index(index)))), seed)
			require.Empty(t, g.Keys(keyspace.VaultJournal), "the journal is trimmed")
		}
	}
}

func TestTheVaultKeepsAFewTimesTheStateThoughEveryRunIsShort(t *testing.T) {
	const rows, rowBytes = 400, 1000
	b := newBench(t, 1)
	d := b.enrolled()
	for run := range 20 * rows / 3 {
		d.restart()
		d.serve()
		for i := range 3 {
			d.groups[shard].Submit(func(env group.Env) { env.Put(fmt.Append(nil, (3*run+i)%rows), make([]byte, rowBytes)) })
		}
		d.Run()
		d.Seal(true)
		d.serve()
	}
	head, err := link.Ask[vault.Head](t.Context(), b, &vault.GetHead{})
	require.NoError(t, err)
	require.Less(t, head.Bytes, int64(5*rows*rowBytes))
}

// tamperer changes the entries that a vault gives.
type tamperer struct {
	*bench
	change func([]vault.Entry) []vault.Entry
}

func (v tamperer) Call(ctx context.Context, request any) (any, error) {
	answer, err := v.bench.Call(ctx, request)
	if page, ok := answer.(*vault.Entries); ok {
		page.Entries = v.change(page.Entries)
	}
	return answer, err
}

// FuzzEntries has a vault drop, repeat, swap and damage entries. A restore must fail, or give the true rows.
func FuzzEntries(f *testing.F) {
	for kind := range 6 {
		f.Add(uint8(kind), uint16(0), uint16(1))
		f.Add(uint8(kind), uint16(3), uint16(40))
	}
	f.Fuzz(func(t *testing.T, kind uint8, first, second uint16) {
		b := newBench(t, 1)
		d := b.enrolled()
		for range 4 {
			d.emit(nil)
			d.serve()
		}
		c := &Copy{Ring: b.ring, Vault: tamperer{b, func(entries []vault.Entry) []vault.Entry {
			i, j := int(first)%len(entries), int(second)%len(entries)
			switch e := &entries[i]; kind % 6 {
			case 0:
				return slices.Delete(entries, i, i+1)
			case 1:
				return slices.Insert(entries, i, entries[j])
			case 2:
				e.Body, entries[j].Body = entries[j].Body, e.Body
			case 3:
				e.Body[int(second)%len(e.Body)] ^= 1
			case 4:
				e.Body = e.Body[:int(second)%len(e.Body)]
			default:
				e.After.Hash = [32]byte{}
			}
			return entries
		}}}
		require.NoError(t, c.Look(t.Context(), false))
		if c.Read(t.Context()) == nil {
			require.Equal(t, rowsOf(d.groups[shard].Env()), rowsOf(c.Rows(shard)))
		} else {
			_, _, err := c.Claim(t.Context(), false, b.Now(), b.random)
			require.Error(t, err)
		}
	})
}

// A contained panic starts one group again, while the process and the other group go on.
func TestAGroupThatStartsAgainShipsEachRecordOnce(t *testing.T) {
	d := newBench(t, 1).enrolled()
	write := func(value string) func(group.Env) {
		return func(env group.Env) {
			env.Put([]byte("row"), []byte(value))
			env.Put([]byte(value), []byte(value))
			env.After(func() {})
		}
	}
	d.groups[shard].Submit(write("acknowledged"))
	d.serve()
	d.groups[shard].Submit(write("flushed"))
	d.Run()
	d.groups[shard].Step(write("abandoned"))
	d.groups[shard].Crash()
	d.groups[shard].Submit(write("later"))
	d.rest()
	require.Equal(t, Status{State: Attached, Protected: true, Sealed: true, MayStop: true, MayDial: true}, d.now())
	require.Equal(t, rowsOf(d.groups[shard].Env()), rowsOf(d.mustRead().Rows(shard)))
	require.Len(t, rowsOf(d.mustRead().Rows(shard)), 4)
}

// gated answers no Read until so many have come, and then cuts some of its pages short.
type gated struct {
	*bench
	reads *atomic.Int32
	full  chan struct{}
}

func (v gated) Call(ctx context.Context, request any) (any, error) {
	r, reads := request.(*vault.Read)
	if reads {
		if v.reads.Add(1) == ReadAhead {
			close(v.full)
		}
		<-v.full
		if r.From%2 == 0 {
			request = &vault.Read{From: r.From, Count: 1}
		}
	}
	return v.bench.Call(ctx, request)
}

func TestARestoreAsksForSeveralPagesAtOnce(t *testing.T) {
	b := newBench(t, 1)
	d := b.enrolled()
	for i := range ReadAhead * vault.MaxBody / maxEntry {
		d.groups[shard].Submit(func(env group.Env) {
			env.Put(fmt.Append(nil, "row", i), make([]byte, maxEntry))
			env.After(func() {})
		})
		d.serve()
	}
	c := &Copy{Ring: b.ring, Vault: gated{b, new(atomic.Int32), make(chan struct{})}}
	require.NoError(t, c.Look(t.Context(), false))
	require.NoError(t, c.Read(t.Context()))
	require.Equal(t, rowsOf(d.groups[shard].Env()), rowsOf(c.Rows(shard)))
}
