package noise

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// byLibrary runs f as on a processor without lanes.
func byLibrary(f func()) {
	defer func(had bool) { hasLanes = had }(hasLanes)
	hasLanes = false
	f()
}

func TestLanesAgreeWithTheLibrary(t *testing.T) {
	source := rand.NewChaCha8([32]byte{1})
	var messages [][]byte
	for size := range 2 * (laneBody + 70) { // every size twice, past three key changes
		m := make([]byte, size/2)
		_, _ = source.Read(m)
		messages = append(messages, m)
	}
	stream := encrypt(t, messages...)
	read := func() {
		c, _ := mirror(bytes.NewReader(stream))
		for i, want := range messages {
			got, err := c.Read()
			require.NoError(t, err)
			require.True(t, bytes.Equal(want, got), "message %d", i)
		}
	}
	read()
	byLibrary(func() {
		require.True(t, bytes.Equal(stream, encrypt(t, messages...)))
		read()
	})
}

func TestNoBitOfAFrameCanChange(t *testing.T) {
	for _, size := range []int{0, 1, 16, 99, laneBody} {
		frame := encrypt(t, make([]byte, size))
		for bit := range 8 * len(frame) {
			damaged := bytes.Clone(frame)
			damaged[bit/8] ^= 1 << (bit % 8)
			c, _ := mirror(bytes.NewReader(damaged))
			message, err := c.Read()
			require.Error(t, err)
			require.Empty(t, message)
		}
	}
}

// BenchmarkFrame seals a frame and opens it.
func BenchmarkFrame(b *testing.B) {
	for _, size := range []int{6, 99, 200, 400} {
		run := func(b *testing.B) {
			var wire bytes.Buffer
			c, _ := mirror(&wire)
			messages := [][]byte{make([]byte, size)}
			for b.Loop() {
				_ = c.WriteThrough(&wire, messages)
				if _, err := c.Next(); err != nil {
					b.Fatal(err)
				}
			}
		}
		b.Run(fmt.Sprint("lanes/", size), run)
		byLibrary(func() { b.Run(fmt.Sprint("library/", size), run) })
	}
}
