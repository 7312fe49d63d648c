package mesh

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func readFrame(in *bufio.Reader, advance func(route)) (route, []byte, error) {
	return (&frameReader{in: in, advance: advance, crawls: new(crawls)}).next()
}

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

// slowReader gives 150 kB a second.
type slowReader struct{ io.Reader }

func (r slowReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	time.Sleep(time.Duration(n) * time.Second / 150_000)
	return n, err
}

// A leader's backlog comes in appends of 256 KiB. Reports of those would keep it in the lead for as long as it is behind.
func TestOnASlowLinkABacklogIsReportedOnlyForItsFirstMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for size, large := range map[int]bool{64 << 10: false, 257 << 10: false, 1 << 20: false, 1<<20 + 1: true, 3500 << 10: true, 5 << 20: true} {
			const run = 16
			backlog, links := bytes.Repeat(route{}.appendFrame(nil, make([]byte, size)), run+1), new(crawls)
			for from := range 2 { // The second leader is as slow as the first.
				reported := false
				frames := frameReader{in: bufio.NewReader(slowReader{bytes.NewReader(backlog)}), advance: func(route) { reported = true }, from: from, crawls: links}
				for i := range run + 1 {
					if reported = false; i == run {
						time.Sleep(calmTime)
					}
					_, got, err := frames.next()
					require.NoError(t, err)
					require.Len(t, got, size)
					require.Equal(t, large && from == 1 || i%run == 0, reported, "message %d of %d bytes from %d", i, size, from)
				}
			}
		}
	})
}

func TestAMessageThatDwarfsABacklogIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sent, reported := route{}.appendFrame(route{}.appendFrame(nil, make([]byte, 256<<10)), make([]byte, 2<<20)), false
		frames := frameReader{in: bufio.NewReader(slowReader{bytes.NewReader(sent)}), advance: func(route) { reported = true }, crawls: new(crawls)}
		for range 2 {
			reported = false
			_, _, err := frames.next()
			require.NoError(t, err)
			require.True(t, reported)
		}
	})
}
