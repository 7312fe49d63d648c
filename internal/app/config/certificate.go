package config

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const (
	// rereadAfter bounds the file reads that callers can cause.
	rereadAfter = time.Second
	// renewWithin is how long the two files may disagree while a renewal writes them.
	renewWithin = 3 * time.Second
)

// Certificate is a server's. It follows its files, so that a renewal needs no restart.
type Certificate struct {
	readFiles func() (tls.Certificate, error)

	mu   sync.Mutex
	pair *tls.Certificate
	// read is when the files were last read, and good when they were last usable or first found not to be.
	read, good time.Time
	err        error
}

// Certificate reads the API's certificate and key. It returns nil if the settings name none.
func (d Dir) Certificate(settings API) (*Certificate, error) {
	if settings.TLSCert == "" {
		return nil, nil
	}
	return follow(func() (tls.Certificate, error) {
		pair, err := tls.LoadX509KeyPair(d.Path(settings.TLSCert), d.Path(settings.TLSKey))
		if err := cmp.Or(err, checkPrivate(d.Path(settings.TLSKey))); err != nil {
			return pair, fmt.Errorf("api.tls_cert and api.tls_key: %w", err)
		}
		return pair, nil
	})
}

// PublicCertificate reads that of a server which holds no secret of a node's.
func PublicCertificate(certPath, keyPath string) (*Certificate, error) {
	return follow(func() (tls.Certificate, error) { return tls.LoadX509KeyPair(certPath, keyPath) })
}

func follow(readFiles func() (tls.Certificate, error)) (*Certificate, error) {
	c := &Certificate{readFiles: readFiles}
	c.load()
	return c, c.err
}

// load keeps the last good pair if the files cannot be used.
func (c *Certificate) load() {
	pair, err := c.readFiles()
	if c.read = time.Now(); err == nil || c.err == nil {
		c.good = c.read
	}
	if c.err = err; err == nil {
		c.pair = &pair
	}
}

func (c *Certificate) current() *tls.Certificate {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Since(c.read) >= rereadAfter {
		c.load()
	}
	return c.pair
}

// Trouble says why the files have been unusable for longer than a renewal takes, or is nil.
func (c *Certificate) Trouble() error {
	if c == nil {
		return nil
	}
	c.current()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.read.Sub(c.good) < renewWithin {
		return nil
	}
	return c.err
}

// Watch logs each new Trouble until ctx ends.
func (c *Certificate) Watch(ctx context.Context, log *slog.Logger) {
	for logged, ticks := "", time.Tick(renewWithin); c != nil; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if err := c.Trouble(); err == nil {
			logged = ""
		} else if err.Error() != logged {
			logged = err.Error()
			log.Error("the certificate's files cannot be used, so the former one is served, and the next start would fail", "error", err)
		}
	}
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
