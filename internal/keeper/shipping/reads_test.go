package shipping

import (
	"fmt"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/keyspace"
)

// badDisk fails one read as a store does: rows seem absent, and the replica lets out nothing more of that group.
type badDisk struct {
	group.Env
	device *device
}

func (e badDisk) fails() bool {
	d := e.device
	if d.reads++; d.reads == d.badRead {
		d.groups[e.Self()].Stalled = true
	}
	return d.reads == d.badRead
}

func (e badDisk) Get(key []byte) []byte {
	if e.fails() {
		return nil
	}
	return e.Env.Get(key)
}

func (e badDisk) Scan(prefix, from []byte, visit func(key, value []byte) bool) {
	e.Env.Scan(prefix, from, func(key, value []byte) bool { return !e.fails() && visit(key, value) })
}

func (e badDisk) Ahead(effect func()) {
	if g := e.device.groups[e.Self()]; g == nil || !g.Stalled {
		e.Env.Ahead(effect)
	}
}

// fill gives each group rows for several slices, in a record each.
func (d *device) fill(name string, rows int) {
	for i := range rows {
		for _, g := range d.groups {
			g.Submit(func(env group.Env) { env.Put(fmt.Append(nil, name, i), make([]byte, maxSlice/4)) })
		}
		d.Run()
	}
}

// held reports whether a Copy has exactly the device's rows.
func (d *device) held(c *Copy) bool {
	return maps.Equal(rowsOf(d.groups[group.Control].Env()), rowsOf(c.Rows(group.Control))) &&
		maps.Equal(rowsOf(d.groups[shard].Env()), rowsOf(c.Rows(shard)))
}

func TestAReadThatFailsAnywhereInAnUploadLeavesNoHole(t *testing.T) {
	for name, begin := range map[string]func(*device){
		"a first upload": func(d *device) { d.claim = Claim{ID: ClaimID{1}, Ancestors: d.claim.Line()} },
		"a later pass":   func(d *device) { d.fill("later", 10) },
	} {
		for bad := 1; ; bad++ {
			b := newBench(t, uint64(bad))
			d := b.enrolled()
			d.fill("row", 10)
			d.rest()
			begin(d)
			d.calls, d.reads, d.badRead = nil, 0, bad
			d.restart()
			d.rest()
			if d.reads < bad {
				require.Greater(t, bad, 20, name)
				break
			}
			for _, g := range d.groups {
				g.Stop()
				g.Stalled = false
			}
			d.restart()
			d.rest()
			require.True(t, d.now().Sealed, "%s, read %d", name, bad)
			require.True(t, d.held(b.mustRead()), "%s, read %d", name, bad)
		}
	}
}

func TestAHoleThatFormat9HasLeftIsMendedBeforeTheWalletIsProtected(t *testing.T) {
	for _, betweenPasses := range []bool{false, true} {
		b := newBench(t, 1)
		d := b.enrolled()
		d.fill("row", 20)
		d.rest()
		for (b.mustRead().head.Pass.Began == 0) != betweenPasses || b.mustRead().head.Pass.Group != group.Control {
			d.emit(nil)
			d.rest()
		}
		c, disks := b.mustRead(), d.disks()
		old := c.head.header
		old.Pass = pass{Whole: old.Pass.Whole, Began: old.Pass.Began, Group: old.Pass.Group, From: old.Pass.From}
		require.NoError(t, c.append(t.Context(), old, b.random))
		for i, disk := range disks {
			p := codec.Stored[progress](d.groups[i].Committed(keyspace.VaultProgress))
			p.Checked = false
			disk.Put(keyspace.VaultProgress, codec.Marshal(p))
			disk.Put("a row that the pass has left out", []byte{1})
		}

		d.restart(disks...)
		for d.Run(); !d.now().Protected; d.Run() {
			require.NotEmpty(t, rowsOf(b.mustRead().Rows(shard)), "the old pass stays meanwhile")
			d.arrive()(false)
		}
		require.True(t, d.held(b.mustRead()))
	}
}
