package mesh

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
)

// bulkSize is the most that one system call moves. TLS alone makes a call for each record of 16 KiB.
const bulkSize = 256 << 10

// bulkReader lies under TLS, and reads many records at once.
type bulkReader struct {
	net.Conn
	buffered *bufio.Reader // nil until the other end has proved who it is
}

func (r *bulkReader) Read(p []byte) (int, error) {
	if r.buffered == nil {
		return r.Conn.Read(p)
	}
	return r.buffered.Read(p)
}

func (r *bulkReader) start() { r.buffered = bufio.NewReaderSize(r.Conn, bulkSize) }

// bulkWriter lies under TLS, and writes many records at once.
type bulkWriter struct {
	net.Conn
	mu       sync.Mutex // TLS also writes from its reader
	buffered *bufio.Writer
	holding  bool
}

func newBulkWriter(conn net.Conn) *bulkWriter {
	return &bulkWriter{Conn: conn, buffered: bufio.NewWriterSize(conn, bulkSize)}
}

func (w *bulkWriter) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.holding {
		return w.buffered.Write(p)
	}
	return w.Conn.Write(p)
}

// send writes data to conn, which lies on w.
func (w *bulkWriter) send(conn *tls.Conn, data []byte) error {
	w.mu.Lock()
	w.holding = true
	w.mu.Unlock()
	if _, err := conn.Write(data); err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.holding = false
	return w.buffered.Flush()
}
