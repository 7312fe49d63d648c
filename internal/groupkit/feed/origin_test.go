package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
)

type numbered struct {
	memory
	index group.Index
}

func (n numbered) Self() group.Index { return n.index }

func TestEventsNameTheShardsThatTheyFollow(t *testing.T) {
	shard := func(index group.Index, events int) numbered {
		env := numbered{memory{records: map[string][]byte{}}, index}
		for range events {
			Open(env).Add(&op.Wake{})
		}
		return env
	}
	first, silent, last := shard(1, 3), shard(2, 0), shard(3, 2)
	Continue(silent, HandOver(first))
	Continue(last, HandOver(silent))

	f := Open(last)
	waiting := read(f, 2)
	f.Add(&op.Wake{})
	f.Add(&op.Wake{})
	before := (*read(f, 0)).(*op.Events)
	require.Equal(t, []int{2, 2, 0}, []int{len(before.Events), before.Left, len(before.Origins)}, "a batch ends where slots were adopted")
	for _, after := range []*any{waiting, read(f, 2)} {
		require.Equal(t, []op.EventOrigin{{Group: 1, Next: 3}, {Group: 2}}, (*after).(*op.Events).Origins)
	}
	require.Equal(t, []op.EventOrigin{{Group: 1, Next: 3}, {Group: 2}}, (*read(f, 3)).(*op.Events).Origins, "a reader that begins later follows them too")
}
