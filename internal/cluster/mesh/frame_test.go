package mesh

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALongMessageIsReadWholeAndReportedOnItsWay(t *testing.T) {
	for _, size := range []int{longMessage, longMessage + 1, 2*longMessage + 17} {
		sent, strides := make([]byte, size), 0
		rand.Read(sent)
		frame := route{}.appendFrame(nil, sent)
		_, got, err := readFrame(bufio.NewReader(bytes.NewReader(frame)), func(route) { strides++ })
		require.NoError(t, err)
		require.True(t, bytes.Equal(sent, got))
		require.Equal(t, size, cap(got))
		require.Equal(t, size > longMessage, strides >= size/stride)

		_, _, err = readFrame(bufio.NewReader(bytes.NewReader(frame[:len(frame)-1])), func(route) {})
		require.Error(t, err)
	}
}
