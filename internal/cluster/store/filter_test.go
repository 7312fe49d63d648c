package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// addAbsent stores keys as a payer does: only after it has found each to be absent.
func addAbsent(t testing.TB, g *Group, from, until int) {
	for i := from; i < until; i++ {
		require.Nil(t, g.Get(fmt.Append(nil, i)))
		require.NoError(t, g.Apply(record(fmt.Sprint(i), "value")))
	}
}

func requireKeys(t *testing.T, g *Group, until int) {
	for i := range until {
		require.NotNil(t, g.Get(fmt.Append(nil, i)), "key %d", i)
	}
}

func TestTheFilterHidesNoKey(t *testing.T) {
	db := open(t, vfs.NewMem())
	var g *Group
	const step = 100
	for round := range 24 {
		if round%8 == 0 {
			g, _ = db.Group(1) // as after a restart
		}
		addAbsent(t, g, round*step, (round+1)*step)
		c, saved := g.Freeze(nil), make(chan error)
		go func() { saved <- c.Save() }()
		requireKeys(t, g, (round+1)*step)
		require.NoError(t, <-saved)
		c.Release()
		require.NotNil(t, g.filter)
		requireKeys(t, g, (round+1)*step)
	}
	spared := 0
	for i := range 1000 {
		if g.filter.lacks(fmt.Append(nil, -1-i)) {
			spared++
		}
	}
	require.Greater(t, spared, 950)
}

func TestAGroupThatSeldomMissesGetsNoFilter(t *testing.T) {
	g, _ := open(t, vfs.NewMem()).Group(1)
	for i := range 1000 {
		require.NoError(t, g.Apply(record(fmt.Sprint(i), "value")))
	}
	addAbsent(t, g, 1000, 1010)
	checkpoint(t, g, "")
	require.Nil(t, g.filter)
	require.Zero(t, g.misses.affordableKeys(), "nor is it scanned again")
	requireKeys(t, g, 1010)
}

func TestACopyVoidsTheFilter(t *testing.T) {
	g, _ := open(t, vfs.NewMem()).Group(1)
	addAbsent(t, g, 100, 200)
	checkpoint(t, g, "")
	late, r := g.Freeze(nil), g.Replace()
	require.NoError(t, late.Save())
	for i := range 100 {
		require.NoError(t, r.Write(record(fmt.Sprint(i), "value")))
	}
	require.NoError(t, g.Adopt(r, nil)())
	late.Release()
	requireKeys(t, g, 100)
}

func BenchmarkAbsentKey(b *testing.B) {
	g, _ := open(b, vfs.NewMem()).Group(1)
	for i := range 4 {
		addAbsent(b, g, i*25_000, (i+1)*25_000)
		checkpoint(b, g, "")
	}
	for _, g.filter = range []*filter{g.filter, nil} {
		b.Run(fmt.Sprint("filter=", g.filter != nil), func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				g.Get(fmt.Append(nil, i*7919%100_000, "x"))
			}
		})
	}
}
