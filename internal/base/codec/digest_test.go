package codec

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type digestInner struct {
	Small bool
	Large uint64
	cache int
}

type digestOuter struct {
	digestInner
	Pair  [2]digestInner
	Text  string
	Bytes []byte
	List  []*digestInner
	At    time.Time
	Any   any
	Map   map[string]int
	Next  *digestOuter
}

func TestADigestFollowsEveryStoredField(t *testing.T) {
	var d Digester
	v := &digestOuter{}
	seen := map[uint64]bool{d.Digest(v): true}
	for i, change := range []func(){
		func() { v.Small = true },
		func() { v.Large = 1 << 63 },
		func() { v.Pair[1].Large++ },
		func() { v.Text = "a" },
		func() { v.Text = "b" },
		func() { v.Bytes = []byte{} },
		func() { v.Bytes = []byte{1} },
		func() { v.Bytes[0]++ },
		func() { v.List = []*digestInner{nil, nil} },
		func() { v.List[1] = &digestInner{} },
		func() { v.List[1].Small = true },
		func() { v.List[0], v.List[1] = v.List[1], nil },
		func() { v.At = time.Unix(1, 0) },
		func() { v.At = time.Unix(1, 1) },
		func() { v.Any = &digestInner{} },
		func() { v.Any.(*digestInner).Large++ },
		func() { v.Any = uint8(0) },
		func() { v.Any = int8(0) },
		func() { v.Map = map[string]int{"a": 1} },
		func() { v.Map["a"]++ },
		func() { v.Next = &digestOuter{} },
		func() { v.Next.Text = "a" },
	} {
		change()
		require.False(t, seen[d.Digest(v)], "change %d", i)
		seen[d.Digest(v)] = true
	}
	before := d.Digest(v)
	v.cache, v.Next, v.At = 7, new(*v.Next), v.At.UTC()
	require.Equal(t, before, d.Digest(v), "neither addresses nor unexported fields count")
}
