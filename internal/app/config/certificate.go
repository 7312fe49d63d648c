package config

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"sync"
	"time"
)

// rereadAfter bounds the file reads that callers can cause.
const rereadAfter = time.Second

// Certificate is the API's. It follows its files, so that a renewal needs no restart.
type Certificate struct {
	certPath, keyPath string

	mu   sync.Mutex
	pair *tls.Certificate
	read time.Time
}

// Certificate reads the API's certificate and key. It returns nil if the settings name none.
func (d Dir) Certificate(settings API) (*Certificate, error) {
	if settings.TLSCert == "" {
		return nil, nil
	}
	c := &Certificate{certPath: d.Path(settings.TLSCert), keyPath: d.Path(settings.TLSKey)}
	return c, c.load()
}

func (c *Certificate) load() error {
	c.read = time.Now()
	pair, err := tls.LoadX509KeyPair(c.certPath, c.keyPath)
	if err := cmp.Or(err, checkPrivate(c.keyPath)); err != nil {
		return fmt.Errorf("api.tls_cert and api.tls_key: %w", err)
	}
	c.pair = &pair
	return nil
}

func (c *Certificate) current() *tls.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.read) >= rereadAfter {
		_ = c.load() // A renewal writes two files, and the last good pair serves until both agree.
	}
	return c.pair
}

// Expiry is that of the certificate in use. It is zero for a nil Certificate.
func (c *Certificate) Expiry() time.Time {
	if c == nil {
		return time.Time{}
	}
	return c.current().Leaf.NotAfter
}

// TLS returns a server's settings, or nil for a nil Certificate.
func (c *Certificate) TLS() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.current(), nil },
		NextProtos:     []string{"h2", "http/1.1"},
	}
}
