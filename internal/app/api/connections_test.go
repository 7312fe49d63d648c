package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "harborlane.example/spliced/proto/spliced/v1"
)

// line is one HTTP/1.1 connection.
type line struct {
	net.Conn
	reader *bufio.Reader
}

func dial(t *testing.T, url string) line {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return line{conn, bufio.NewReader(conn)}
}

// status is 0 if the server has hung up.
func (l line) status(token string) int {
	fmt.Fprintf(l, "POST /spliced.v1.NodeService/GetInfo HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer %s\r\n"+
		"Content-Type: application/json\r\nContent-Length: 2\r\n\r\n{}", token)
	response, err := http.ReadResponse(l.reader, nil)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, response.Body)
	return response.StatusCode
}

func TestConnectionsAreBoundedAndStrangersGiveWay(t *testing.T) {
	url, _ := serve(t)
	// One of the places is held over HTTP/2, by a stream that must outlast the crowd.
	client := NewClient(url, token, nil)
	stream, err := client.SubscribeEvents(t.Context(), &pb.SubscribeEventsRequest{})
	require.NoError(t, err)
	defer stream.Close()
	require.True(t, stream.Receive())

	stranger := dial(t, url)
	require.Equal(t, http.StatusUnauthorized, stranger.status("wrong"))
	var last line
	for range MaxConnections - 1 {
		last = dial(t, url)
		require.Equal(t, http.StatusOK, last.status(token))
	}
	_, err = stranger.reader.ReadByte()
	require.Error(t, err, "the stranger made room for the last")
	_, err = dial(t, url).reader.ReadByte()
	require.Error(t, err, "one too many is closed at once")

	_, err = client.CreateInvoice(t.Context(), &pb.CreateInvoiceRequest{})
	require.NoError(t, err)
	require.True(t, stream.Receive(), stream.Err())

	// A place is free again once the server has noticed.
	last.Close()
	for dial(t, url).status(token) != http.StatusOK {
		time.Sleep(10 * time.Millisecond)
	}
}
