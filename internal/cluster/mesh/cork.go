package mesh

import (
	"crypto/tls"
	"net"
	"sync"
)

const (
	tlsRecord = 16 << 10
	// corkedBytes holds a batch. A longer message leaves record by record, since the far end watches its progress.
	corkedBytes = 2 * batchBytes
)

// corkedConn lies under a tls.Conn, which would make a system call, and wake the far end, for each record.
type corkedConn struct {
	net.Conn
	// mu is needed because a tls.Conn's reader may write too.
	mu     sync.Mutex
	corked bool
	held   []byte
}

func (c *corkedConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.corked {
		return c.Conn.Write(p)
	}
	c.held = append(c.held, p...)
	return len(p), nil
}

// writeThrough writes to the tls.Conn above. After an error that must not be used again.
func (c *corkedConn) writeThrough(above *tls.Conn, data []byte) error {
	if len(data) <= tlsRecord || len(data) > corkedBytes {
		_, err := above.Write(data)
		return err
	}
	c.cork()
	if _, err := above.Write(data); err != nil {
		return err
	}
	return c.uncork()
}

func (c *corkedConn) cork() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.corked = true
}

func (c *corkedConn) uncork() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, err := c.Conn.Write(c.held)
	c.corked, c.held = false, c.held[:0]
	return err
}
