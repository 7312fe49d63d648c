package api

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

type recording struct {
	net.Conn
	io.Reader
}

func (r recording) Read(p []byte) (int, error) { return r.Reader.Read(p) }

func doorTo(input io.Reader) *door {
	d := newDoor(&pacedConn{intake: &intake{}, closed: make(chan struct{})}, nil)
	d.Conn = recording{Reader: input}
	return d
}

func TestTheDoorAdmitsOneRequestForEachThatIsPlaced(t *testing.T) {
	request := []byte{0, 0, 3, headersFrame, 5, 0, 0, 0, 1, 0x82, 0x86, 0x85}
	// The first frame is data, which only looks like a request.
	start := append([]byte(http2Preface+"\x00\x00\x0c\x00\x00\x00\x00\x00\x01"), request...)
	sent := append(start, bytes.Repeat(request, 250)...)
	for _, input := range []io.Reader{bytes.NewReader(sent), iotest.OneByteReader(bytes.NewReader(sent))} {
		synctest.Test(t, func(t *testing.T) {
			d := doorTo(input)
			var got bytes.Buffer
			go io.Copy(struct{ io.Writer }{&got}, d) //nolint:errcheck // What it copied is checked.
			for placed := range 10 {
				synctest.Wait()
				require.Equal(t, placed+maxUnplaced, (got.Len()-len(start))/len(request))
				arrive(d)(false)
			}
			arrive(d)(true)
			synctest.Wait()
			require.Equal(t, sent, got.Bytes(), "a token opens it")
		})
	}
}

// Whatever comes, the door passes it on unchanged, or gives up on requests that are never placed.
func FuzzDoor(f *testing.F) {
	f.Add([]byte("GET /healthz HTTP/1.1\r\nHost: hub\r\n\r\n"))
	f.Add([]byte(http2Preface + string(bytes.Repeat([]byte{0, 0, 0, headersFrame, 0, 0, 0, 0, 1}, 3))))
	f.Fuzz(func(t *testing.T, sent []byte) {
		synctest.Test(t, func(t *testing.T) {
			d := doorTo(bytes.NewReader(sent))
			got, err := io.ReadAll(d)
			require.True(t, bytes.HasPrefix(sent, got))
			require.Equal(t, err == nil, len(got) == len(sent))
			require.True(t, err == nil || len(d.unplaced) == maxUnplaced)
		})
	})
}
