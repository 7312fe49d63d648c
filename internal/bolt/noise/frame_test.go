package noise

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoBitOfAFrameCanChange(t *testing.T) {
	for _, size := range []int{0, 1, 16, 99, 1452} {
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
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			var wire bytes.Buffer
			c, _ := mirror(&wire)
			messages := [][]byte{make([]byte, size)}
			for b.Loop() {
				_ = c.WriteThrough(&wire, messages)
				if _, err := c.Next(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
