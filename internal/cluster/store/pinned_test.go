package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAPinnedGroupStaysAsItWas(t *testing.T) {
	g, _ := open(t, vfs.NewMem()).Group(1)
	require.NoError(t, g.Apply(record("a", "stored", "b", "stored", "c", "stored", "e", "stored")))
	checkpoint(t, g, "first")
	require.NoError(t, g.Apply(record("b", "frozen", "c", "frozen")))
	frozen := g.Freeze([]byte("second"))
	require.NoError(t, g.Apply(record("c", "", "d", "recent")))
	for range 10 {
		require.NoError(t, g.Apply(record("d", "recent")))
	}
	pinned := g.Pin()
	require.NoError(t, g.Apply(record("d", "a value that is soon overwritten", "d", "recent")))
	defer pinned.Close()

	require.NoError(t, frozen.Save())
	frozen.Release()
	require.NoError(t, g.Apply(record("a", "", "c", "later", "d", "later", "f", "later")))
	checkpoint(t, g, "third")

	for key, want := range map[string]string{"b": "frozen", "c": "", "d": "recent", "dd": "", "e": "stored", "f": ""} {
		require.Equal(t, want, string(pinned.Get([]byte(key))), key)
	}
	for _, c := range []struct{ prefix, from, want string }{{"", "", "abde"}, {"", "c", "de"}, {"d", "", "d"}, {"a", "", "a"}, {"c", "", ""}} {
		keys := ""
		pinned.Scan([]byte(c.prefix), []byte(c.from), func(key, value []byte) bool {
			keys += string(key)
			require.Equal(t, value, pinned.Get(key))
			return true
		})
		require.Equal(t, c.want, keys, c)
	}
	var pairs []string
	for _, r := range pieces(t, pinned.Read, 1) {
		require.NoError(t, EachWrite(r, func(key, value []byte) { pairs = append(pairs, string(key), string(value)) }))
	}
	require.Equal(t, []string{"a", "stored", "b", "frozen", "d", "recent", "e", "stored"}, pairs)
}
